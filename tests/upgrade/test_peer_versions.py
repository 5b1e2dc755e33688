import asyncio
import functools
import json
from unittest import mock

import aiohttp
import pytest

from secagg.administration.queries.client import ClusterClient
from secagg.errors import FormatVersionError
from secagg.protocol import wire
from secagg.protocol.wire import decode, decode_message, encode
from secagg.transport.client import NodeClient
from tests.support.commands import run_command
from tests.support.federations import create_small_federation
from tests.support.mock_replica import MockReplica, run_operation
from tests.support.replica_group import wait_until


@pytest.mark.parametrize(
    ("format_version", "expected_host"),
    [*((version, "replica-1") for version in (1, 2, 3, 4)), (6, "this machine")],
)
def test_message_of_another_version_names_the_host_to_upgrade(format_version, expected_host):
    with pytest.raises(FormatVersionError, match=f"upgrade secagg on {expected_host}"):
        decode_message(encode(7, format_version), int, "replica-1")


def test_stored_document_of_version_1_decodes():
    assert decode(encode(7, 1), int) == decode_message(encode(7), int, "replica-1") == 7


@pytest.mark.parametrize("operation", [ClusterClient.get_status, ClusterClient.get_head])
def test_command_refuses_a_node_of_version_1(tmp_path, operation):
    federation = create_small_federation(tmp_path)
    replica = MockReplica(federation.node_directories[0])

    with (
        mock.patch.object(wire, "encode", functools.partial(encode, format_version=1)),
        pytest.raises(FormatVersionError, match="format_version=1"),
    ):
        run_operation(federation, [replica], operation)


def test_site_of_version_1_gets_a_document_that_it_refuses(extract_federation):
    """Release 0.1.0 answers any later document with the advice to upgrade."""

    async def exchange_first_frames(directory):
        async with NodeClient(directory) as client:
            websocket = await client.connect_websocket(
                client.endpoints[0], "/v1/session", timeout_seconds=60, max_message_bytes=2**20
            )
            await websocket.send_bytes(encode({"type": "Report"}, 1))
            return [frame async for frame in websocket]

    with extract_federation(1) as deployment:
        deployment.get_status()
        frames = asyncio.run(exchange_first_frames(deployment.get_site_directory("site-1")))

        assert (frames[0].type, frames[0].data[0]) == (aiohttp.WSMsgType.BINARY, 5)
        wait_until(
            lambda: "upgrade secagg on site-1" in deployment.cluster.read_logs(), "the node warns"
        )
        wait_until(lambda: deployment.get_status().site_software, "the leader learns of the site")
        lines = run_command("status", deployment.path).stdout.splitlines()
        assert ["unknown", "1", "site-1"] in map(str.split, lines)
        report = json.loads(run_command("status", deployment.path, "--json").stdout)
        assert report["site_software"] == [
            {"software_version": None, "site_count": 1, "is_behind": True, "site_ids": ["site-1"]}
        ]
