"""The monitoring port of a node whose directory is unreadable."""

import asyncio

import aiohttp

from secagg.cluster.status import StatusWriter, SupervisorState
from secagg.coordinator.supervisor.monitoring import serve_monitoring
from tests.support.federations import create_small_federation
from tests.support.polling import wait_until


def test_unreadable_directory_omits_only_its_own_gauges(tmp_path, caplog):
    [node] = create_small_federation(tmp_path / "federation").node_directories
    address, status = node.config.monitoring, StatusWriter(node)
    status.set_status(SupervisorState.WAITING)
    caplog.set_level("INFO")

    async def fetch_page(path):
        async with aiohttp.request("GET", f"http://127.0.0.1:{address.port}{path}") as response:
            return response.status, await response.text()

    async def fetch_pages():
        server = asyncio.create_task(serve_monitoring(node, address, status))
        await wait_until(lambda: "serving /metrics" in caplog.text)
        node.path.rename(tmp_path / "unmounted")
        pages = await fetch_page("/metrics"), await fetch_page("/readyz")
        server.cancel()
        return pages

    (status_code, metrics), readiness = asyncio.run(fetch_pages())

    assert status_code == 200 and 'secagg_supervisor_state{state="waiting"} 1' in metrics
    assert "disk_free_bytes" not in metrics and "certificate_expiry" not in metrics
    assert readiness == (503, "not ready: the supervisor is waiting\n")
