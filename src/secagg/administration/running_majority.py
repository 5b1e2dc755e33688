"""Whether the other replicas are a quorum, before the key of a running replica is revoked."""

import asyncio
import contextlib
from collections.abc import Collection

from secagg.administration.client import ClusterClient
from secagg.administration.credentials import require_running_majority
from secagg.administration.failover import RETRY_DELAY_SECONDS, request_all
from secagg.concurrency import run_until_first_returns
from secagg.errors import SecaggError, UnavailableError
from secagg.protocol.messages import Endpoint
from secagg.protocol.operations import NodeStatus


async def check_running_majority(client: ClusterClient, revoked_names: Collection[str]) -> None:
    """Raise `ConfigurationError` if a revoked replica runs and too few of the others vote.

    A link to the leader does not show a vote, because a node's processes outlive its etcd member.
    """
    endpoints = client.directory.config.endpoints
    if len(endpoints) == 1 or all(item.name not in revoked_names for item in endpoints):
        return
    voter_names, running_names, has_majority = set[str](), set[str](), asyncio.Event()

    async def poll_replica(endpoint: Endpoint) -> None:
        while endpoint.name not in voter_names:
            with contextlib.suppress(SecaggError):
                if endpoint.name in revoked_names:
                    await client.get_replica_head(endpoint)
                    running_names.add(endpoint.name)
                    return
                await client.confirm_vote(endpoint)
                voter_names.add(endpoint.name)
                if 2 * len(voter_names) > len(endpoints):
                    has_majority.set()
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def read_leader_links() -> None:
        """This machine may have no route to a replica that runs."""
        with contextlib.suppress(UnavailableError):
            nodes = (await client.get_status()).nodes
            running_names.update(node.name for node in nodes if node.is_connected)

    async def poll_cluster() -> None:
        await asyncio.gather(
            request_all(endpoints, poll_replica, client.timeout_seconds), read_leader_links()
        )

    async def wait_for_majority() -> None:
        await has_majority.wait()

    await run_until_first_returns(poll_cluster(), wait_for_majority())
    counted_names = voter_names | running_names.intersection(revoked_names)
    require_running_majority(
        (
            NodeStatus(name=name, is_replica=True, is_connected=name in counted_names, site_count=0)
            for name in (endpoint.name for endpoint in endpoints)
        ),
        revoked_names,
    )
