"""Election. A replica that hears no healthy leader claims the next epoch with a compare-and-swap.

No lease or clock is involved: the claim changes the revision that every commit of the previous
leader compares, so that leader can never write again. A state read from the store may be
unreleased, so it decides only who claims, and is never broadcast.
"""

import asyncio
import dataclasses
import logging
from typing import NoReturn

from aiohttp import web
from msgspec.structs import replace

from secagg.concurrency import (
    repeat_forever,
    retry_until_available,
    run_until_first_raises,
    run_until_first_returns,
    sleep_aligned,
    wait_until_cancelled,
)
from secagg.coordinator.http import MAX_COMMAND_BYTES, create_response, parse_integer, read_body
from secagg.coordinator.leader.aggregators import AggregatorRegistry
from secagg.coordinator.leader.diagnosis import list_organization_problems
from secagg.coordinator.leader.driver import Driver
from secagg.coordinator.leader.links import LinkHub
from secagg.coordinator.leader.lost_tables import load_view_or_abort
from secagg.coordinator.leader.state_store import StateRecord, commit_proposal
from secagg.coordinator.leader.status import build_status
from secagg.coordinator.ledger.replica import LedgerReplica
from secagg.coordinator.ledger.tail import SupersededError, Tail, read_tail
from secagg.coordinator.ledger.writer import LedgerWriter
from secagg.coordinator.link_heartbeats import MAX_MISSED_TICKS
from secagg.coordinator.link_messages import LINK_PATH
from secagg.coordinator.services import NodeServices
from secagg.errors import UnavailableError
from secagg.protocol.health import Degradations, Judge, NodeSample
from secagg.protocol.operations import AuditPage, AuditRecord, OperatorCommand
from secagg.protocol.rounds.state import Checkpoint, get_audit_key
from secagg.protocol.rounds.transitions import claim_leadership
from secagg.protocol.wire import decode
from secagg.storage.store import Store
from secagg.transport.websocket import Watchdog

logger = logging.getLogger(__name__)

_AUDIT_PAGE_SIZE = 100
_FAILED_CLAIM_DELAY_SECONDS = 1.0
_MAX_SEQUENCE_NUMBER = 2**62
_CATCH_UP_WAIT_SECONDS = 1.0
_READS_PER_TIMEOUT = 4


class Leadership:
    def __init__(self, services: NodeServices, store: Store, ledger: LedgerReplica) -> None:
        self._ledger = ledger
        self._services, self._store, self._follower = services, store, services.follower
        self._hub = LinkHub(self._follower, services.config.name if services.is_read_only else None)
        self._judge = Judge([replica.name for replica in services.config.replicas])
        self._aggregators = AggregatorRegistry(services, self._hub)
        self._driver: Driver | None = None
        self._suspected_epoch = 0

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get(LINK_PATH, self._hub.handle_link),
            web.get("/v1/status", self.send_status),
            web.get("/v1/vote", self.confirm_vote),
            web.get("/v1/audit", self.send_audit_records),
            web.post("/v1/commands", self.execute_command),
            web.post("/v1/checkpoints", self.commit_checkpoint),
        ]

    async def send_audit_records(self, request: web.Request) -> web.Response:
        """No later leader exists after the read, so a page omits no confirmed command."""
        start = parse_integer(request, "start", default=0, maximum=_MAX_SEQUENCE_NUMBER)
        await self._verify_epoch(self._get_driver())
        lost_keys: list[str] = []
        records = await self._ledger.list_records(
            get_audit_key(start),
            get_audit_key(_MAX_SEQUENCE_NUMBER),
            _AUDIT_PAGE_SIZE,
            lost_keys=lost_keys,
        )
        commands = tuple(decode(value, AuditRecord) for _, value in records)
        return create_response(AuditPage(commands, tuple(lost_keys)))

    async def _verify_epoch(self, driver: Driver) -> None:
        state = StateRecord((await self._read_tail()).entry.state).state
        if state.epoch > driver.leader.view.state.epoch:
            raise UnavailableError(f"{state.leader} leads in epoch {state.epoch}")

    async def _read_tail(self) -> Tail:
        if self._services.is_read_only:
            raise UnavailableError("this replica waits for a quorum")
        return await read_tail(self._store, self._ledger)

    async def confirm_vote(self, request: web.Request) -> web.Response:
        """A learner, a stopped member and a member without a quorum serve no linearizable read."""
        if self._services.config.name not in (await self._read_tail()).entry.voters:
            raise UnavailableError("this replica is not a member of the ledger yet")
        return create_response(None)

    def _get_driver(self) -> Driver:
        if self._driver is None:
            raise UnavailableError("this replica is not the leader")
        return self._driver

    async def send_status(self, request: web.Request) -> web.Response:
        driver, now = self._get_driver(), self._follower.clock.get_time()
        status = build_status(
            driver.leader, self._hub, self._services.peers, self._aggregators.list_names(), now
        )
        problems = (
            *status.problems,
            *list_organization_problems(driver.leader.view.roster, driver.failing_organizations),
        )
        return create_response(
            replace(status, problems=problems, command_token=driver.command_token)
        )

    async def execute_command(self, request: web.Request) -> web.Response:
        command = decode(await read_body(request, MAX_COMMAND_BYTES), OperatorCommand)
        await self._get_driver().execute_command(
            command, request.query["operator"], request.query["key"]
        )
        return create_response(None)

    async def commit_checkpoint(self, request: web.Request) -> web.Response:
        checkpoint = decode(await read_body(request, MAX_COMMAND_BYTES), Checkpoint)
        await self._get_driver().commit_checkpoint(checkpoint)
        return create_response(None)

    async def run(self) -> NoReturn:
        await run_until_first_raises(
            self._tick_forever(),
            self._announce_followed_epoch(),
            self._log_degradations(),
            repeat_forever(self._claim_and_lead, 0.02),
        )

    async def _tick_forever(self) -> NoReturn:
        """The judge's time counts ticks, so that a stall of this process confirms nothing."""
        follower, hub, judge_time = self._follower, self._hub, 0.0
        while True:
            await sleep_aligned(follower.tick_seconds)
            judge_time += follower.tick_seconds
            # An aggregator that has no link to this replica is known only from the leader.
            absent = {node.name: NodeSample() for node in self._services.peers.linked_nodes}
            self._judge.update(absent | hub.collect_samples(), follower.workload, judge_time)
            hub.suspected_names = self._judge.suspected_names
            hub.set_verdicts(self._judge.verdicts)
            hub.tick()

    async def _log_degradations(self) -> NoReturn:
        peers = self._services.peers
        logged: Degradations = {}
        while True:
            for name in sorted(logged.keys() - peers.degradations.keys()):
                logger.info("%s no longer counts as lost", name)
            for name, cause in peers.degradations.items():
                if cause != logged.get(name):
                    logger.warning("%s counts as lost, because %s", name, cause)
            logged = peers.degradations
            await self._follower.changed.wait()

    def _has_healthy_leader(self) -> bool:
        peers = self._services.peers
        return self._follower.has_leader and peers.leader_name not in peers.degradations

    async def _announce_followed_epoch(self) -> NoReturn:
        while True:
            self._hub.set_followed_epoch(self._follower.epoch if self._follower.has_leader else 0)
            self._hub.set_silent_names(frozenset(self._follower.silent_names))
            await self._follower.changed.wait()

    async def _claim_and_lead(self) -> None:
        follower, name = self._follower, self._services.config.name
        await follower.changed.wait_until(lambda: not self._has_healthy_leader())
        if (encoded_state := follower.encoded_state or self._get_released_state()) is not None:
            self._hub.set_state(encoded_state)
        if self._services.is_read_only:
            await wait_until_cancelled()
        if follower.degradation:
            return
        tail = await self._read_tail()
        record = StateRecord(tail.entry.state)
        # No leader links to a revoked replica, so it learns that here.
        await self._services.credentials.revocations.add_entries(record.state.signed_revocations)
        if not await self._wait_for_chain(tail) or self._has_healthy_leader():
            return
        if follower.degradation:
            return
        if not follower.reaches_majority:
            return  # After a pause, the links that report a live leader must first reconnect.
        state = record.state
        is_degraded = state.leader in self._services.peers.degradations
        if not is_degraded and follower.is_followed_by_majority(state.leader, state.epoch):
            return  # Only this replica's link failed. A claim would make the two alternate.
        is_unheard = state.epoch > max(follower.epoch, self._suspected_epoch)
        is_unheard &= tail.revision > 0  # Otherwise that leader ended with its generation.
        if is_unheard and not is_degraded and state.leader not in ("", name):
            # No message has arrived from that leader yet, so it gets one full timeout.
            timeout_seconds = MAX_MISSED_TICKS * follower.tick_seconds
            if not await follower.changed.wait_until(self._has_healthy_leader, timeout_seconds):
                self._suspected_epoch = state.epoch
            return
        follower.clock.advance_to(state.updated_at)
        writer = LedgerWriter(self._ledger, self._store, self._services.peers, tail)
        try:
            await run_until_first_returns(
                self._lead(record, writer),
                writer.run(),
                self._watch_quorum(),
                self._raise_on_later_epoch(state.epoch + 1),
            )
        except (SupersededError, UnavailableError) as error:
            logger.log(logging.INFO if self._driver else logging.DEBUG, "not leading: %s", error)
        finally:
            self._driver = None
            self._hub.set_epoch(0)

    def _get_released_state(self) -> bytes | None:
        """This state lets the node's workers serve published versions without a quorum.

        A recovery may have discarded an earlier generation's state, so a replica that has joined a
        later generation waits for its leader instead.
        """
        entry = self._ledger.released
        if entry and (self._services.is_read_only or self._ledger.is_in_generation(entry)):
            return StateRecord(entry.state).encoded
        return None

    async def _wait_for_chain(self, tail: Tail) -> bool:
        """A replica that is still copying the ledger leaves the claim to the others."""
        self._ledger.offer_entry(tail.entry)
        return await self._ledger.changed.wait_until(
            lambda: self._ledger.has_chain(tail.entry), _CATCH_UP_WAIT_SECONDS
        )

    async def _lead(self, record: StateRecord, writer: LedgerWriter) -> None:
        await writer.complete_tail()
        if self._has_healthy_leader():
            return  # The tail was that leader's claim.
        proposal = claim_leadership(record.state, self._services.config.name)
        proposal = dataclasses.replace(proposal, records=record.upgrade_records)
        now = self._follower.clock.get_time()
        record = await commit_proposal(writer, proposal, now)
        logger.info("leading in epoch %d", record.state.epoch)
        previous_hints = self._follower.hints
        self._hub.set_state(record.encoded)
        self._hub.set_epoch(record.state.epoch)
        try:
            record, view = await load_view_or_abort(
                self._services, writer, record, self._follower.view
            )
        except UnavailableError as error:
            logger.warning("cannot lead without the roster and the base model: %s", error)
            self._hub.set_epoch(0)
            await asyncio.sleep(_FAILED_CLAIM_DELAY_SECONDS)
            raise
        self._hub.set_state(record.encoded)
        await self._aggregators.load_records(writer)
        self._driver = Driver(self._services, writer, self._hub, view, previous_hints)
        del view  # It holds a model, which would stay in memory for the whole epoch.
        await run_until_first_raises(self._driver.run(), self._aggregators.run(writer))

    async def _raise_on_later_epoch(self, epoch: int) -> None:
        follower = self._follower
        await follower.changed.wait_until(lambda: follower.epoch > epoch)
        raise SupersededError(f"another replica leads in epoch {follower.epoch}")

    async def _watch_quorum(self) -> None:
        """Step down when cut off or superseded, so that sites move to the real leader."""
        follower = self._follower
        watchdog = Watchdog("the consensus store")

        async def read_epoch() -> None:
            epoch = self._driver.leader.view.state.epoch if self._driver else None
            state = StateRecord((await self._read_tail()).entry.state).state
            watchdog.reset(get_interval_seconds())
            if epoch is not None and state.epoch > epoch:
                raise SupersededError(f"{state.leader} leads in epoch {state.epoch}")

        def get_timeout_seconds() -> float:
            # A saturated machine or network delays reads by seconds; a long round can wait.
            state, min_seconds = follower.state, 2 * MAX_MISSED_TICKS * follower.tick_seconds
            return max(min_seconds, state.current_settings.liveness_timeout_seconds if state else 0)

        def get_interval_ticks() -> int:
            return round(get_timeout_seconds() / _READS_PER_TIMEOUT / follower.tick_seconds)

        def get_interval_seconds() -> float:
            return get_interval_ticks() * follower.tick_seconds

        def get_max_missed_ticks() -> int:
            return int(get_timeout_seconds() / follower.tick_seconds) - get_interval_ticks() + 1

        async def read_epoch_forever() -> NoReturn:
            while True:
                await retry_until_available(read_epoch, 2 * follower.tick_seconds)
                await sleep_aligned(get_interval_seconds())

        await run_until_first_returns(
            read_epoch_forever(),
            watchdog.run(lambda: self._follower.tick_seconds, get_max_missed_ticks),
        )
