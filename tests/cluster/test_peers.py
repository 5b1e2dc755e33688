"""Polls of a supervisor whose connections take longer to open than a poll may take."""

import asyncio

from secagg.cluster import peers
from secagg.cluster.peer_messages import Report, ReportRequest
from secagg.identity.tls import create_peer_client_context, create_peer_server_context
from tests.support.replica_group import create_replicas


def test_slow_handshake_delays_only_the_first_polls(tmp_path, monkeypatch):
    class SlowConnector(peers.LifoConnector):
        async def _create_connection(self, *arguments):
            await asyncio.sleep(1.2 * peers.REPORT_TIMEOUT_SECONDS)
            return await super()._create_connection(*arguments)

    async def create_report(request):
        return Report(name="replica-1")

    async def count_failed_polls(own, peer):
        client = peers.PeerClient(own.config, create_peer_client_context(own))
        context = create_peer_server_context(peer)
        async with peers.serve_peers(peer.config, context, create_report):
            failed_count = 0
            while failed_count < 20 and not await client.request_all(
                ["replica-1"], ReportRequest(), Report, peers.REPORT_TIMEOUT_SECONDS
            ):
                failed_count += 1
            await client.close()
        return failed_count

    monkeypatch.setattr(peers, "LifoConnector", SlowConnector)
    with create_replicas(tmp_path) as (own, peer, _):
        assert 0 < asyncio.run(count_failed_polls(own.directory, peer.directory)) < 20
