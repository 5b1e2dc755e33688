"""A degraded replica loses its sites and both leaderships, is named, and returns once it heals."""

import asyncio
import contextlib

from secagg.administration.monitoring.report import collect_report
from secagg.cluster.etcd_process import create_local_gateway_context, get_local_gateway_url
from secagg.errors import UnavailableError
from secagg.storage.etcd_gateway import EtcdGateway
from tests.support.fault_scripts import check_script, wait_for_training
from tests.support.monitoring import fetch_page


def get_node(status, name):
    return next(node for node in status.nodes if node.name == name)


async def find_etcd_leader(control):
    while True:
        for name, node in control.cluster.nodes.items():
            url, context = get_local_gateway_url(node.config), create_local_gateway_context(node)
            gateway = EtcdGateway(url, context)
            async with contextlib.AsyncExitStack() as stack:
                stack.push_async_callback(gateway.close)
                stack.enter_context(contextlib.suppress(UnavailableError))
                if (status := await gateway.get_status()).leader == status.member_id:
                    return name
        await asyncio.sleep(0.1)


def test_leader_with_a_slow_disk_is_named_and_gets_its_sites_back(tmp_path):
    async def script(control):
        await control.publish_until(1)
        await control.wait_for_recovery()
        name = await control.get_leader_name()
        node = control.cluster.nodes[name]
        await control.train_until(2)
        await wait_for_training(control)
        with control.record_fault(name, is_degradation=True):
            control.cluster.set_fsync_delay(name, 2)
            await control.wait_for_status(
                "the leadership and the sites to move",
                lambda status: status.leader != name and get_node(status, name).site_count == 0,
            )
            await control.publish_until(3)
            report = await collect_report(control.client, control.cluster.federation_directory)
            assert any(
                item.startswith(f"{name} counts as lost, because") for item in report.warnings
            )
            status_code, text = await asyncio.to_thread(fetch_page, node, "/readyz")
            assert status_code == 503
            assert f"{name} is unavailable: it counts as lost, because" in text
            control.cluster.set_fsync_delay(name, 0)
        await control.wait_for_status(
            "the sites to return", lambda status: get_node(status, name).site_count > 0
        )
        await control.publish_until(4)

    check_script(tmp_path, script, 4, train_seconds=1)


def test_etcd_leader_that_drops_large_packets_resigns(tmp_path):
    async def script(control):
        await control.publish_until(1)
        await control.wait_for_recovery()
        await control.train_until(3)
        await wait_for_training(control)
        name = await find_etcd_leader(control)
        with control.record_fault(name, is_degradation=True):
            control.cluster.drop_large_packets(name)
            await control.wait_for_version(3)
            await control.wait_for_status(
                "the verdict", lambda status: get_node(status, name).degradation
            )

    check_script(tmp_path, script, 3, train_seconds=1)
