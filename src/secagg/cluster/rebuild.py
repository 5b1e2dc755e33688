"""The coordinator of a rebuild, which starts a new etcd cluster from the participants' ledgers.

Any replica may coordinate. Two coordinators can make each other fail, but the nonces of
`participant.py` let at most one of them launch.
"""

import asyncio
import logging
import secrets
from collections.abc import Awaitable, Callable, Collection, Coroutine, Mapping
from typing import Any, NoReturn, TypeVar, cast

from msgspec.structs import replace

from secagg.cluster import rebuild_rules
from secagg.cluster.etcd_process import get_peer_url
from secagg.cluster.peer_messages import (
    AnyRequest,
    ConfirmRequest,
    LaunchRequest,
    Offer,
    OfferRequest,
    Report,
    ReportRequest,
)
from secagg.cluster.peers import (
    DISK_TIMEOUT_SECONDS,
    REPORT_TIMEOUT_SECONDS,
    PeerClient,
    extend_timeout,
)
from secagg.cluster.rebuild_rules import LOSS_REMEDY, RANDOM_ID_BYTES, RebuildPlan
from secagg.cluster.replica_disk import ReplicaDisk
from secagg.cluster.reports import ReportExchange
from secagg.concurrency import run_until_first_returns
from secagg.configuration import NodeConfig
from secagg.errors import UnavailableError
from secagg.storage.ledger.entry import Entry, create_start_entry
from secagg.storage.ledger.index import MissingEntryError

logger = logging.getLogger(__name__)

_WATCH_INTERVAL_SECONDS = 1.0
_MAX_MISSED_REPORT_COUNT = 3

ReplyT = TypeVar("ReplyT")


class RebuildCoordinator:
    """Leads one rebuild at a time, from the participants' offers to the launch of etcd.

    `attempt_rebuild` selects the entry from which the new generation continues by the rules of
    `rebuild_rules.py`. It may fail at any step, and the caller then tries again.
    """

    def __init__(
        self,
        config: NodeConfig,
        disk: ReplicaDisk,
        peers: PeerClient,
        exchange: ReportExchange,
        handle_request: Callable[[AnyRequest], Awaitable[object]],
    ) -> None:
        """`handle_request` serves the requests of this replica to itself."""
        self._config = config
        self._replica_names = [replica.name for replica in config.replicas]
        self._disk = disk
        self._peers = peers
        self._exchange = exchange
        self._handle_request = handle_request

    async def attempt_rebuild(
        self, *, is_forced: bool = False, stalled_plan: RebuildPlan | None = None
    ) -> bool:
        """Rebuild with the replicas of the last reports, or raise `UnavailableError`.

        Return False if the rebuild has become unnecessary. With the forecast of a stall, running
        members of etcd do not make it so, unless they can release an entry or have rebuilt since.
        """
        exchange = self._exchange
        start_ids = frozenset(item.start.id for item in exchange.reports.values() if item.start)
        summaries = await exchange.collect_summaries()
        if len(summaries) >= exchange.majority_size and self._disk.token.name_quorum(summaries):
            summaries = await exchange.collect_summaries()
        inputs = await exchange.add_relayed_replicas(summaries)
        summaries = inputs.summaries
        start_ids |= {item.start.id for item in inputs.relayed_reports.values() if item.start}
        if isinstance(forecast := rebuild_rules.plan_rebuild(self._replica_names, summaries), str):
            raise UnavailableError(forecast)
        names = rebuild_rules.select_participants(self._replica_names, summaries, forecast)
        reachable_names = set(exchange.reports)
        if exchange.is_coordinating:  # By another task of this supervisor.
            return False
        exchange.is_coordinating = True
        try:
            peers = self._peers.create_relayed_client(inputs.relay_names)
            await exchange.collect_reports(reachable_names)
            relayed_reports = await _fetch_relayed_reports(peers)
            reports = [*exchange.list_peer_reports(), *relayed_reports.values()]
            if any(report.is_coordinating for report in reports):
                raise UnavailableError("another replica rebuilds the cluster")
            if stalled_plan is not None:
                is_same_stall = forecast.generation == stalled_plan.generation
                is_needed = is_same_stall and not exchange.can_any_release()
            else:
                is_joinable = not is_forced and exchange.find_running_generation()
                is_needed = exchange.start is None and not is_joinable
            # Offers are concurrent, so its refusal would come after others had stopped.
            if not is_forced and any(report.can_release for report in relayed_reports.values()):
                return False
            if is_needed:
                request = OfferRequest(self._config.address, is_forced, start_ids)
                # Every participant reaches this replica, but may not reach the others.
                ranks = {name: (name != self._config.name, name not in names) for name in summaries}
                source_names = tuple(sorted(sorted(summaries), key=ranks.__getitem__))
                steps = self._run_steps(peers, request, names, source_names)
                await run_until_first_returns(steps, self._watch_replicas(peers, names))
            return is_needed
        finally:
            exchange.is_coordinating = False

    async def _watch_replicas(self, peers: PeerClient, names: set[str]) -> NoReturn:
        """A step may copy a whole ledger, so its own timeout is too long to notice a pause."""
        missed_count = 0
        while missed_count < _MAX_MISSED_REPORT_COUNT:
            await asyncio.sleep(_WATCH_INTERVAL_SECONDS)
            reports = await self._exchange.collect_reports(names - peers.relay_names.keys())
            absent_names = names - reports.keys() - (await _fetch_relayed_reports(peers)).keys()
            missed_count = missed_count + 1 if absent_names else 0
        raise UnavailableError(f"{', '.join(sorted(absent_names))} left the rebuild")

    async def _send_request(
        self, peers: PeerClient, name: str, request: AnyRequest, reply_type: type[ReplyT]
    ) -> ReplyT:
        timeout_seconds = extend_timeout(DISK_TIMEOUT_SECONDS, self._exchange.reports)
        if name != self._config.name:
            return await peers.send_request(name, request, reply_type, timeout_seconds)
        async with asyncio.timeout(timeout_seconds):
            return cast(ReplyT, await self._handle_request(request))

    async def _run_steps(
        self,
        peers: PeerClient,
        request: OfferRequest,
        names: set[str],
        source_names: tuple[str, ...],
    ) -> None:
        """`names` participate, and any of `source_names` may supply an entry."""
        other_names = sorted(names - {self._config.name})
        offers = await _gather_replies(
            {name: self._send_request(peers, name, request, Offer) for name in other_names}
        )
        if self._config.name in names:  # Its core keeps running if a peer in a quorum refuses.
            offers[self._config.name] = await self._send_request(
                peers, self._config.name, request, Offer
            )
        plan = rebuild_rules.plan_rebuild(
            self._replica_names,
            {name: offer.summary for name, offer in offers.items()},
        )
        if isinstance(plan, str):
            raise UnavailableError(plan)

        def request_confirmation(name: str) -> Coroutine[Any, Any, None]:
            relay_names = dict(peers.relay_names) if name == self._config.name else {}
            if name in peers.relay_names:
                relay_names[self._config.name] = peers.relay_names[name]
            request = ConfirmRequest(offers[name].nonce, start.encoded, source_names, relay_names)
            return self._send_request(peers, name, request, type(None))

        try:
            start = await self._create_start(peers, plan, source_names)
            if self._config.name in names:  # It reaches all, so its copy then serves the others.
                await request_confirmation(self._config.name)
        except MissingEntryError as error:
            raise UnavailableError(
                f"{error} on {', '.join(sorted(source_names))}. Start the other replicas, or "
                "copy it from a "
                f"backup with `secagg coordinator copy-files`. If no copy exists: {LOSS_REMEDY}"
            ) from None
        await _gather_replies({name: request_confirmation(name) for name in other_names})
        if plan.warning:
            logger.warning("the cluster continues without a recovery, because %s", plan.warning)
        logger.info(
            "starting generation %d on %s from the entry %s",
            plan.generation,
            ", ".join(plan.members),
            plan.head.id,
        )
        peer_urls = {name: get_peer_url(offers[name].address) for name in plan.members}
        launch = LaunchRequest(start.id, peer_urls)
        await _gather_replies(
            {name: self._send_request(peers, name, launch, type(None)) for name in plan.members}
        )

    async def _create_start(
        self, peers: PeerClient, plan: RebuildPlan, names: Collection[str]
    ) -> Entry:
        head = await asyncio.to_thread(self._disk.ledger.read_entry, plan.head.id)
        head = head or (await peers.fetch_chain_page(names, plan.head.id))[0]
        random_bytes = secrets.token_bytes(RANDOM_ID_BYTES)
        start = create_start_entry(head, plan.generation, plan.members, random_bytes)
        # The first ID tells apart two clusters that were started from one configuration.
        recovery_ids = plan.recovery_ids or (rebuild_rules.create_recovery_id(0, random_bytes),)
        return replace(start, recovery_ids=recovery_ids)


async def _fetch_relayed_reports(peers: PeerClient) -> dict[str, Report]:
    timeout_seconds = 2 * REPORT_TIMEOUT_SECONDS
    return await peers.request_all(peers.relay_names, ReportRequest(), Report, timeout_seconds)


async def _gather_replies(requests: Mapping[str, Awaitable[ReplyT]]) -> dict[str, ReplyT]:
    """Raise a failure only after all requests have ended, so that none outlives its step."""
    outcomes = await asyncio.gather(*requests.values(), return_exceptions=True)
    for outcome in outcomes:
        if isinstance(outcome, BaseException):
            raise outcome
    return dict(zip(requests, cast(list[ReplyT], outcomes), strict=True))
