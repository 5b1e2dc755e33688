"""Whether the other replicas are a quorum, before the key of a running replica is revoked."""

import asyncio
import contextlib
from collections.abc import Collection
from dataclasses import dataclass, field

from secagg.administration.authority.credentials import require_running_majority
from secagg.administration.authority.record import AuthorityState
from secagg.administration.queries.client import ClusterClient
from secagg.administration.queries.failover import RETRY_DELAY_SECONDS, request_all
from secagg.concurrency import run_until_first_returns
from secagg.errors import ConfigurationError, SecaggError, UnavailableError
from secagg.protocol.messages import Endpoint
from secagg.protocol.operations import ClusterStatus, NodeStatus
from secagg.transport.client import ServerError


@dataclass
class _ReplicaPoll:
    replica_names: list[str]
    running_names: set[str] = field(default_factory=set)
    voter_names: set[str] = field(default_factory=set)
    revoked_voter_names: set[str] = field(default_factory=set)
    """The voters whose key the authority's record has revoked."""

    def require_majority(self, revoked_names: Collection[str]) -> None:
        counted_names = self.voter_names | self.running_names.intersection(revoked_names)
        nodes = [
            NodeStatus(name=name, is_replica=True, is_connected=name in counted_names, site_count=0)
            for name in self.replica_names
        ]
        require_running_majority(nodes, revoked_names)

    def permits_revocation(self, names: Collection[str]) -> bool:
        try:
            self.require_majority(names)
        except ConfigurationError:
            return False
        return True


async def _poll_replicas(
    client: ClusterClient, state: AuthorityState, revoked_names: Collection[str] = ()
) -> _ReplicaPoll:
    """Return early once a majority votes that neither `state` nor `revoked_names` revokes.

    A link to the leader does not show a vote, because a node's processes outlive its etcd member.
    """
    endpoints = client.directory.config.endpoints
    poll, has_majority = _ReplicaPoll([item.name for item in endpoints]), asyncio.Event()

    async def poll_process(endpoint: Endpoint) -> None:
        while endpoint.name not in poll.running_names:
            with contextlib.suppress(SecaggError):
                # A replica that restarted its workers without a quorum answers, but has no head.
                with contextlib.suppress(ServerError):
                    await client.get_replica_head(endpoint)
                poll.running_names.add(endpoint.name)
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def poll_vote(endpoint: Endpoint) -> None:
        while endpoint.name not in (*poll.voter_names, *revoked_names):
            with contextlib.suppress(SecaggError):
                if state.is_revoked(await client.confirm_vote(endpoint)):
                    poll.revoked_voter_names.add(endpoint.name)
                poll.voter_names.add(endpoint.name)
                if 2 * len(poll.voter_names - poll.revoked_voter_names) > len(endpoints):
                    has_majority.set()
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def read_leader_links() -> None:
        """This machine may have no route to a replica that runs."""
        with contextlib.suppress(UnavailableError):
            nodes = (await client.get_status()).nodes
            poll.running_names.update(node.name for node in nodes if node.is_connected)

    async def poll_cluster() -> None:
        await asyncio.gather(
            request_all(endpoints, poll_process, client.timeout_seconds),
            request_all(endpoints, poll_vote, client.timeout_seconds),
            read_leader_links(),
        )

    async def wait_for_majority() -> None:
        await has_majority.wait()

    await run_until_first_returns(poll_cluster(), wait_for_majority())
    return poll


def _can_end_quorum(client: ClusterClient, names: Collection[str]) -> bool:
    endpoints = client.directory.config.endpoints
    return len(endpoints) > 1 and any(item.name in names for item in endpoints)


async def check_running_majority(
    client: ClusterClient, state: AuthorityState, revoked_names: Collection[str]
) -> None:
    """Raise `ConfigurationError` if a revoked replica runs and too few of the others vote.

    The unsent revocations in `state` are sent with the new ones, so they end votes too. If none
    of `revoked_names` runs, they are instead deferred until a successor votes.
    """
    if not _can_end_quorum(client, revoked_names):
        return
    poll = await _poll_replicas(client, state, revoked_names)
    poll.require_majority(revoked_names)
    if poll.permits_revocation([*poll.revoked_voter_names, *revoked_names]):
        return
    if poll.running_names.intersection(revoked_names):
        raise ConfigurationError(
            f"this command would also send the earlier revocation of "
            f"{', '.join(sorted(poll.revoked_voter_names))}, which would leave no majority, and no "
            "successor could join. Nothing was changed; run `secagg authority sync`, and wait "
            "until the earlier successor follows"
        )


async def list_deferred_replicas(
    client: ClusterClient,
    status: ClusterStatus,
    state: AuthorityState,
    exempt_names: Collection[str] = (),
) -> list[str]:
    """Return the replicas whose unsent revocation would end the quorum after the earlier ones.

    The revocations of `exempt_names` are sent in any case.
    """
    entries = zip(state.signed_revocations, state.revocations, strict=True)
    unsent = (item for entry, item in entries if entry not in status.signed_revocations)
    names = [item.name for item in unsent if item.role == "node" and item.name not in exempt_names]
    if not _can_end_quorum(client, names):
        return []
    poll = await _poll_replicas(client, state)
    successor_names = poll.voter_names - poll.revoked_voter_names
    sent_names, deferred_names = [*exempt_names, *poll.revoked_voter_names.difference(names)], []
    for name in dict.fromkeys(names):
        if name in successor_names:
            continue
        if poll.permits_revocation([*sent_names, name]):
            sent_names.append(name)
        else:
            deferred_names.append(name)
    return deferred_names


def describe_deferral(names: Collection[str]) -> str:
    return (
        f"the revocation of {', '.join(names)}, because no majority of the other replicas "
        "confirms its vote. Start them or their successors and run `secagg authority sync`, whose "
        "--allow-stall skips this check"
    )
