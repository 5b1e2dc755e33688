"""The consensus store, as etcd behaves behind the `Store` interface.

A request needs a path from the local member to a leader that reaches a majority. A transaction
outlives its sender, and may apply although its sender got a timeout.
"""

import asyncio

from secagg.errors import UnavailableError
from secagg.storage.store import ConflictError, Record, validate_value

_REQUEST_TIMEOUT_SECONDS = 3.0
_RETRY_SECONDS = 0.1
_MIN_ELECTION_SECONDS = 0.5


class StoreCluster:
    def __init__(self, network, machines, on_commit):
        """`on_commit` gets the sender's machine and the value of each applied transaction."""
        self._network, self._scheduler, self._machines = network, network.scheduler, machines
        self._on_commit = on_commit
        self.lost_reply_rate, self.conflict_count = 0.0, 0
        self._records, self._revision = {}, 0
        self._leader, self._elected_at = machines[0], 0.0

    def _is_connected(self, first, second):
        now = self._scheduler.now
        are_running = all(item.is_up and item.paused_until <= now for item in (first, second))
        return are_running and self._network.is_reachable(first, second)

    def _list_voters(self, candidate):
        """Return the members that `candidate` reaches, or none if they are not a majority."""
        voters = [item for item in self._machines if self._is_connected(candidate, item)]
        return voters if 2 * len(voters) > len(self._machines) else []

    def has_quorum(self, machine):
        generator, now = self._scheduler.generator, self._scheduler.now
        if not self._list_voters(self._leader):
            if not (candidates := list(filter(self._list_voters, self._machines))):
                return False
            self._leader = generator.choice(candidates)
            self.start_election()
        return self._elected_at <= now and self._is_connected(machine, self._leader)

    def start_election(self):
        seconds = _MIN_ELECTION_SECONDS * (1 + self._scheduler.generator.random())
        self._elected_at = self._scheduler.now + seconds

    def _get_sync_seconds(self, machine):
        disk = machine.disk
        return max(0.0, disk.stalled_until - self._scheduler.now) + disk.fsync_seconds

    def _draw_round_trip(self, machine):
        latency = 2 * (machine.latency + self._leader.latency)
        return latency * (1 + self._scheduler.generator.random())

    async def request(self, machine, operation, *, is_write):
        """Return the result of `operation`, which runs once a majority has accepted it."""
        loop, scheduler = asyncio.get_running_loop(), self._scheduler
        reply, end_time = loop.create_future(), scheduler.now + _REQUEST_TIMEOUT_SECONDS

        def propose():
            if self.has_quorum(machine):
                voters = self._list_voters(self._leader)
                waits = sorted(map(self._get_sync_seconds, voters))
                seconds = waits[len(self._machines) // 2] * is_write
                scheduler.call_later(self._draw_round_trip(machine) + seconds, apply)
            elif machine.is_up and scheduler.now < end_time:
                scheduler.call_later(_RETRY_SECONDS, propose)

        def apply():
            result = operation()
            if scheduler.generator.random() >= self.lost_reply_rate * is_write:
                seconds = (
                    self._draw_round_trip(machine) + self._get_sync_seconds(machine) * is_write
                )
                scheduler.call_later(seconds, loop.call_soon, send_reply, result)

        def send_reply(result):
            if not reply.done():
                reply.set_result(result)

        propose()
        try:
            async with asyncio.timeout(_REQUEST_TIMEOUT_SECONDS):
                return await reply
        except TimeoutError:
            raise UnavailableError("the store did not answer") from None

    def get_record(self, key):
        return self._records.get(key)

    def is_current(self, key, revision):
        return (self._records[key].revision if key in self._records else 0) == revision

    def apply_transaction(self, machine, key, expected_revision, value):
        """Return the new revision, or None after a conflict."""
        if not self.is_current(key, expected_revision):
            self.conflict_count += 1
            return None
        self._revision += 1
        self._records[key] = Record(value, self._revision)
        self._on_commit(machine, value)
        return self._revision


class MemberStore:
    """Implements `Store` on the member of one machine."""

    def __init__(self, cluster, machine):
        self._cluster, self._machine = cluster, machine

    async def get(self, key):
        return await self._cluster.request(
            self._machine, lambda: self._cluster.get_record(key), is_write=False
        )

    async def compare_and_swap(self, key, expected_revision, value):
        validate_value(value)
        arguments = (self._machine, key, expected_revision, value)
        revision = await self._cluster.request(
            self._machine, lambda: self._cluster.apply_transaction(*arguments), is_write=True
        )
        if revision is None:
            raise ConflictError(key, expected_revision)
        return revision

    async def close(self):
        pass
