"""Whether the other replicas are a quorum, before the key of a running replica is revoked."""

import asyncio
import contextlib
from collections.abc import Collection

from secagg.administration.authority import AuthorityState
from secagg.administration.client import ClusterClient
from secagg.administration.credentials import require_running_majority
from secagg.administration.failover import RETRY_DELAY_SECONDS, request_all
from secagg.concurrency import run_until_first_returns
from secagg.errors import ConfigurationError, SecaggError, UnavailableError
from secagg.identity.revocations import load_revocations
from secagg.protocol.messages import Endpoint
from secagg.protocol.operations import NodeStatus


async def _list_unsent_names(client: ClusterClient, state: AuthorityState) -> set[str]:
    """Return the nodes with a recorded revocation that no status of the cluster has contained."""

    def list_names() -> set[str]:
        known_entries = load_revocations(client.directory).entries
        entries = zip(state.signed_revocations, state.revocations, strict=True)
        return {
            revocation.name
            for entry, revocation in entries
            if revocation.role == "node" and entry not in known_entries
        }

    if list_names():
        with contextlib.suppress(UnavailableError):
            await client.get_status()  # It stores the cluster's revocations in the directory.
    return list_names()


async def check_running_majority(
    client: ClusterClient, state: AuthorityState, revoked_names: Collection[str]
) -> None:
    """Raise `ConfigurationError` if a revoked replica runs and too few of the others vote.

    A link to the leader does not show a vote, because a node's processes outlive its etcd member.
    The unsent revocations in `state` are sent with the new ones, so they end votes too.
    """
    endpoints = client.directory.config.endpoints
    if len(endpoints) == 1 or all(item.name not in revoked_names for item in endpoints):
        return
    unsent_names = await _list_unsent_names(client, state) - set(revoked_names)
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
                if 2 * len(voter_names - unsent_names) > len(endpoints):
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
    nodes = [
        NodeStatus(name=name, is_replica=True, is_connected=name in counted_names, site_count=0)
        for name in (endpoint.name for endpoint in endpoints)
    ]
    require_running_majority(nodes, revoked_names)
    if unsent_voters := sorted(unsent_names & voter_names):
        try:
            require_running_majority(nodes, [*unsent_voters, *revoked_names])
        except ConfigurationError:
            raise ConfigurationError(
                f"this command would also send the earlier revocation of "
                f"{', '.join(unsent_voters)}, which would leave no majority, and no successor "
                "could join. Nothing was changed; run `secagg authority sync`, and wait until "
                "the earlier successor follows"
            ) from None
