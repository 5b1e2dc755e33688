"""The rates of a site's link. Transfers measure them, and probes do so while they are stale.

A sampled or announced site probes a direction whose rate is missing or has expired, and its uplink
after a missed upload, so it returns once its link recovers. Probes back off at random, so that
those of a whole sample do not measure the node's link. An idle site without a recent model probes
its downlink, and fetches the head if that is slow, because a whole model can take longer than the
round after an announcement.

A slow node lowers the rates that its sites measure. So a site that joins an attempt with a slow
uplink probes it again, unless its last uploads agree.

A transfer that falls far below the previous rate continues on a new connection. It changes its node
if the rest would be slow at the rate of either connection, and on a fast link again if it would be
late. An abandoned connection does not lower the rate, and neither does a node that the leader has
found slow. A node that announces a full link lowers it only to twice the transfer's rate.

The jobs of a site share one estimate for each direction. One transfer at a time measures it, and
counts the bytes of all jobs.
"""

import asyncio
import contextlib
import math
import random
from collections import deque
from collections.abc import Callable, Coroutine, Iterator
from typing import Any, NoReturn

from secagg.concurrency import (
    get_monotonic_time,
    run_until_first_raises,
    run_until_first_returns,
    sleep_excluding_stalls,
    wait_until_cancelled,
)
from secagg.errors import ProtocolError, UnavailableError
from secagg.protocol.messages import Endpoint, Status, UploadState
from secagg.protocol.rounds.pacing import (
    MIN_QUEUED_BYTES,
    RATE_VARIATION,
    SLOW_FRACTION,
    get_transfer_seconds,
    is_slow,
)
from secagg.protocol.rounds.rates import (
    MIN_MEASURED_BYTES,
    SAMPLE_SECONDS,
    STALL_SECONDS,
    RateEstimator,
)
from secagg.protocol.settings import Settings
from secagg.site.network.connection import get_request_timeout
from secagg.site.network.job_connection import JobConnection
from secagg.site.network.link_queue import LinkQueue, QueuedTransfer
from secagg.site.network.probes import (
    PROBE_COUNT,
    get_probe_sizes,
    iterate_probes,
    measure_seconds,
    send_download_probe,
    send_upload_probe,
)
from secagg.site.observer import SiteObserver
from secagg.site.window_clock import WindowClock
from secagg.transport.client import CHUNK_BYTES
from secagg.transport.errors import RequestError

_EXPIRY_ROUND_COUNT = 8
_UPLOAD_MARGIN = 1.25
"""The trainer's deadline leaves this multiple of the upload's predicted duration."""
_MAX_UPLINK_LATENCY_FACTOR = 1.5
"""By how much subtracting the latency may raise the rate of a slow probe. A site whose uplink is
overstated by `RATE_VARIATION` gets no narrow upload, and the round then waits for it."""
_MAX_MOVE_COUNT = 3
"""For one transfer. With three nodes, the last move returns to the first."""
_RATE_TOLERANCE = 1.25
"""A measurement confirms a rate unless it is higher by this factor."""
_CONFIRMING_PROBE_COUNT = 2
_SPARE_TIMEOUT_COUNT = 2
"""Liveness timeouts before the deadline: one for a failover, and one for the commit."""
_BUFFERED_BYTES = 4 * CHUNK_BYTES
_LAG_INTERVAL_SECONDS = 0.1
_STALL_CHUNK_COUNT = 4
_STALL_HEARTBEAT_COUNT = 2
"""A transfer blocks no other once it has been idle for both of these. Nodes read in batches."""


def _get_window_seconds(status: Status) -> float:
    return Settings(round_seconds=status.round_seconds).upload_window_seconds


def _is_selected(status: Status | None) -> bool:
    return status is not None and (status.run is not None or status.is_in_next_sample)


@contextlib.contextmanager
def _measure_loop_lag(add_delay: Callable[[float], None]) -> Iterator[None]:
    """Report how late a periodic timer runs. It never runs during a short transfer."""
    loop = asyncio.get_running_loop()
    timer: asyncio.TimerHandle

    def record_lag() -> None:
        nonlocal timer
        add_delay(max(0.0, loop.time() - timer.when()))
        timer = loop.call_later(_LAG_INTERVAL_SECONDS, record_lag)

    timer = loop.call_later(SAMPLE_SECONDS, record_lag)
    try:
        yield
    finally:
        timer.cancel()


class DirectionState:
    """What all jobs of a site know about its uplink or its downlink."""

    def __init__(self, rate_cap: int | None) -> None:
        self.rate_cap = rate_cap or math.inf
        """The owner's limit. Buffers let a short measurement exceed it."""
        self.estimator = RateEstimator()
        self.queue = LinkQueue(lambda: self.estimator.peak_rate)
        self.needs_probes = True
        self.rate_to_verify = 0
        """The probes end early if they confirm this rate."""
        self.transfer_rates: deque[int] = deque(maxlen=3)
        """Of the last complete transfers."""
        self.probe_lock = asyncio.Lock()
        self.prober: Direction | None = None
        """The last holder of `probe_lock`."""
        self.measurer: Direction | None = None
        """The job whose transfer uses `estimator`."""
        self.byte_count = 0
        """Of all transfers. A probe during which it grows did not have the whole link."""
        self.admitted_uploads: list[tuple[int, Callable[[], int]]] = []
        """The size and bytes left of each uncommitted one that the current node has admitted."""
        self.slow_node_sample: tuple[float, int] | None = None
        """The time and `byte_count` since which those uploads' rate on a slow node is measured."""


class LinkState:
    def __init__(self, rate_cap: int | None = None, clock: WindowClock | None = None) -> None:
        self.download = DirectionState(rate_cap)
        self.upload = DirectionState(rate_cap)
        self.clock = clock or WindowClock()
        self.links: list[Link] = []
        """One for each job."""


class Direction:
    """Measures the uplink or the downlink for one job, and orders its transfers with other jobs'.

    The caller wraps each transfer in `run_transfer`, and reports its progress with `add_bytes`.
    `probe_when_stale` measures the link between transfers.
    """

    def __init__(
        self,
        connection: JobConnection,
        send_probe: Callable[[Endpoint, int], Coroutine[Any, Any, None]],
        state: DirectionState,
        get_deadline: Callable[[], float],
        get_competing_size: Callable[[], float] = lambda: 0,
        is_needed_by_other_job: Callable[[], bool] = lambda: False,
        *,
        is_buffered: bool,
    ) -> None:
        self.estimator = state.estimator
        self._state = state
        self._transfer = QueuedTransfer(
            get_deadline,
            self._get_stall_seconds,
            is_speculative=lambda: not _is_selected(connection.status),
        )
        self._background = QueuedTransfer(
            lambda: math.inf, self._get_stall_seconds, is_background=True
        )
        self._get_competing_size = get_competing_size
        self._is_needed_by_other_job = is_needed_by_other_job
        self._connection, self._send_probe, self._is_buffered = connection, send_probe, is_buffered
        self._interrupted_at_node: Endpoint | None = None
        self._was_replaced = False
        self._has_kept_node = False
        """The slow connection's replacement goes to the same node, and may still leave it."""
        self._move_count = 0
        """How often the current transfer has left a slow path."""
        self._get_bytes_left: Callable[[], int] | None = None
        """Of this job's admitted upload."""

    @property
    def needs_probes(self) -> bool:
        return self._state.needs_probes

    @property
    def rate(self) -> int:
        return int(min(self.estimator.rate, self._state.rate_cap))

    @property
    def max_rate(self) -> float:
        return min(self.estimator.max_rate, self._state.rate_cap)

    def get_peak_rate(self, status: Status) -> int:
        """A link that was observed for less than a slow transfer may not have shown its best."""
        is_known = self.estimator.observed_seconds >= SLOW_FRACTION * _get_window_seconds(status)
        assumed_rate = 0 if is_known else int(RATE_VARIATION * self.rate)
        return int(min(max(self.estimator.peak_rate, assumed_rate), self._state.rate_cap))

    def expire_rate(self, status: Status) -> None:
        age_seconds = get_monotonic_time() - self.estimator.measured_at
        if self.rate and age_seconds > _EXPIRY_ROUND_COUNT * status.round_seconds:
            self.estimator.clear()
            self.request_probes()

    def request_probes(self, rate_to_verify: int = 0) -> None:
        self._state.needs_probes, self._state.rate_to_verify = True, rate_to_verify
        self._connection.changed.notify()

    def verify_rate(self, status: Status) -> None:
        """Probe again unless transfers agree on the rate, or recent probes have measured it."""
        rates, estimator = self._state.transfer_rates, self.estimator
        if rates:
            is_reliable = len(rates) > 1 and max(rates) <= _RATE_TOLERANCE * rates[-1]
        else:
            age_seconds = get_monotonic_time() - estimator.measured_at
            is_reliable = age_seconds < SLOW_FRACTION * _get_window_seconds(status)
        if estimator.rate and not (is_reliable or self.needs_probes):
            self.request_probes(estimator.rate)

    async def end_probes(self, transfer_size: int) -> None:
        """Let the probe in flight finish before a transfer that is large enough to replace it.

        Another job's probe may never finish, for example if no node has that job's model.
        """
        state = self._state
        if transfer_size >= MIN_MEASURED_BYTES:
            with contextlib.suppress(TimeoutError):
                timeout_seconds = None if state.prober is self else STALL_SECONDS
                async with asyncio.timeout(timeout_seconds), state.probe_lock:
                    pass
            state.needs_probes = False

    def _get_stall_seconds(self) -> float:
        status = self._connection.status
        if status is None or not self.rate:
            return STALL_SECONDS
        heartbeat_seconds = Settings(round_seconds=status.round_seconds).heartbeat_seconds
        return max(
            _STALL_HEARTBEAT_COUNT * heartbeat_seconds, _STALL_CHUNK_COUNT * CHUNK_BYTES / self.rate
        )

    def get_effective_rate(self, size: int) -> int:
        """Return the rate that includes the wait for other jobs, so that a node paces for it."""
        competing_size = self._get_competing_size()
        return int(self.rate * size / (size + competing_size)) if competing_size else self.rate

    @property
    def has_spare_time(self) -> bool:
        """Whether optional bytes can make neither this job nor another miss its deadline."""
        if (status := self._connection.status) is None or self._is_needed_by_other_job():
            return False
        timeout_seconds = Settings(round_seconds=status.round_seconds).liveness_timeout_seconds
        seconds_left = self._transfer.get_deadline() - get_monotonic_time()
        buffer_seconds = get_transfer_seconds((_BUFFERED_BYTES, self.rate))
        return seconds_left > _SPARE_TIMEOUT_COUNT * timeout_seconds + buffer_seconds

    @property
    def has_admitted_upload(self) -> bool:
        """Whether a change of nodes would discard bytes that any job has sent."""
        return bool(self._state.admitted_uploads)

    @contextlib.contextmanager
    def record_admission(self, size: int, get_bytes_left: Callable[[], int]) -> Iterator[None]:
        self._state.admitted_uploads.append(upload := (size, get_bytes_left))
        self._get_bytes_left = get_bytes_left
        try:
            yield
        finally:
            self._state.admitted_uploads.remove(upload)
            self._state.slow_node_sample = self._get_bytes_left = None

    def count_unsent_bytes(self, size: int) -> int:
        """Return how much of this job's pending upload of `size` bytes still needs the link."""
        return min(size, self._get_bytes_left()) if self._get_bytes_left else size

    def should_move_uploads(self, *, is_mirrored: bool) -> bool:
        """Whether the admitted uploads end sooner on another node than on this slow one.

        That node copies their prefixes. Without a mirror it may fail to, so the gain must pay for a
        repetition. A mirror is not certain either, so no upload moves while it gets its rate.
        """
        state, now = self._state, get_monotonic_time()
        bytes_left = sum(get_bytes_left() for _, get_bytes_left in state.admitted_uploads)
        if bytes_left <= _BUFFERED_BYTES:
            return False
        sampled_at, byte_count = state.slow_node_sample or (now, state.byte_count)
        state.slow_node_sample = (sampled_at, byte_count)
        if now < sampled_at + self._get_stall_seconds():
            return False
        rate = (state.byte_count - byte_count) / (now - sampled_at)
        if _RATE_TOLERANCE * (rate + CHUNK_BYTES / (now - sampled_at)) >= self.rate:
            return False
        return is_mirrored or bytes_left * self.rate > rate * sum(
            size for size, _ in state.admitted_uploads
        )

    async def wait_for_turn(self, size: int, *, is_background: bool = False) -> None:
        transfer = self._background if is_background else self._transfer
        await self._state.queue.wait_for_turn(transfer, size)

    def add_bytes(self, byte_count: int, *, is_background: bool = False) -> None:
        (self._background if is_background else self._transfer).add_bytes(byte_count)
        self._state.byte_count += byte_count
        if self._state.measurer is not None:
            self.estimator.add_bytes(
                byte_count, get_monotonic_time(), is_node_link_full=self._is_node_link_full
            )
            self._discount_slow_node()

    @property
    def _is_node_link_full(self) -> bool:
        status = self._connection.status
        return status is not None and status.is_node_link_full is True

    def _discount_slow_node(self) -> None:
        """A transfer with a slow node gives only a lower bound of the link's rate."""
        if self._connection.is_node_slow:
            self.estimator.add_local_delay(math.inf)
            self.estimator.discard_transfer()

    def add_local_delay(self, seconds: float) -> None:
        if self._state.measurer is self:
            self.estimator.add_local_delay(seconds)

    async def run_background_transfer(self, size: int, transfer: Coroutine[Any, Any, None]) -> None:
        """Like `run_transfer`, but it does not measure the link."""
        queue = self._state.queue
        with contextlib.closing(transfer), queue.occupy_link(self._background, size):
            await run_until_first_returns(transfer, queue.raise_when_preempted(self._background))

    async def run_transfer(
        self, endpoint: Endpoint, size: int, transfer: Coroutine[Any, Any, None]
    ) -> None:
        """Measure `transfer`, which calls `add_bytes` for `size` bytes.

        Raises PreemptedError if another job's transfer comes first.

        Raises UnavailableError if its connection is far slower than the link, as when BBR infers a
        policer from losses. `Connection.call` then repeats the request. That next connection is
        kept, because a second slow one shows the link's own rate, unless both went to one node and
        the remaining bytes would be slow there, or they would be late.
        """
        state = self._state
        with contextlib.closing(transfer), state.queue.occupy_link(self._transfer, size):
            if not self._claim_estimator():
                return await run_until_first_returns(
                    transfer, state.queue.raise_when_preempted(self._transfer)
                )
            try:
                await self._measure_transfer(endpoint, size, transfer)
            finally:
                if state.measurer is self:
                    state.measurer = None

    def _claim_estimator(self) -> bool:
        """A transfer takes over from a stalled one, and a large one from any."""
        state, now = self._state, get_monotonic_time()
        if (other := state.measurer) is not None:
            if other._transfer.is_stalled(now):
                self.estimator.discard_transfer()
            elif self._transfer.is_exempt or self._transfer.is_stalled(now):
                return False
        state.measurer = self
        return True

    async def _measure_transfer(
        self, endpoint: Endpoint, size: int, transfer: Coroutine[Any, Any, None]
    ) -> None:
        state = self._state
        may_change_node = self._has_kept_node and self._interrupted_at_node == endpoint
        if self._interrupted_at_node not in (None, endpoint):
            self.estimator.discard_transfer()
        is_replacement = self._was_replaced
        self._move_count = self._move_count if is_replacement else 0
        min_rate = 0.0 if is_replacement else self._get_min_rate(size)
        self._interrupted_at_node, self._was_replaced, self._has_kept_node = endpoint, False, False
        self.estimator.start_transfer(
            get_monotonic_time(),
            is_buffered=self._is_buffered,
            sustained_seconds=self._get_sustained_seconds(),
        )
        watchers = [state.queue.raise_when_preempted(self._transfer)]
        if min_rate:
            watchers.append(self._raise_when_slower(size, min_rate, has_rate=self.rate > 0))
        elif self.rate and (may_change_node or self._may_move_again(size)):
            watchers.append(self._leave_slow_path(size, self.rate))
        try:
            with _measure_loop_lag(self.add_local_delay):
                await run_until_first_returns(transfer, *watchers)
        except asyncio.CancelledError:
            if is_replacement and state.measurer is self:
                self.estimator.abandon_transfer(CHUNK_BYTES, get_monotonic_time())
                self._discount_slow_node()
            raise
        if state.measurer is self:
            self.estimator.finish_transfer(get_monotonic_time())
            self._discount_slow_node()
            state.transfer_rates.append(self.estimator.rate)
        self._interrupted_at_node = None

    def _may_move_again(self, size: int) -> bool:
        """The site's own link may have caused the last move, and the new path may be slower."""
        status = self._connection.status
        is_fast = status is not None and not is_slow(_get_window_seconds(status), (size, self.rate))
        return is_fast and 0 < self._move_count < _MAX_MOVE_COUNT

    def _get_min_rate(self, size: int) -> float:
        """A process's first large download is compared with the window, since it has no probes."""
        status = self._connection.status
        if self.rate or self._is_buffered or status is None or size < MIN_QUEUED_BYTES:
            return self.rate / RATE_VARIATION
        return size / _get_window_seconds(status)

    def _get_sustained_seconds(self) -> float:
        """On a slow link, at least one of the two directions takes this long."""
        status = self._connection.status
        return SLOW_FRACTION * _get_window_seconds(status) / 2 if status else math.inf

    async def _raise_when_slower(self, size: int, min_rate: float, *, has_rate: bool) -> NoReturn:
        elapsed_seconds, timeout_seconds = 0.0, STALL_SECONDS
        while elapsed_seconds < timeout_seconds:
            await sleep_excluding_stalls(timeout_seconds - elapsed_seconds)
            if self._state.measurer is not self:
                await wait_until_cancelled()
            elapsed_seconds = timeout_seconds
            timeout_seconds = self.estimator.byte_count / min_rate
        self._was_replaced = True
        self.estimator.discard_transfer()
        status, rate = self._connection.status, (1 + self.estimator.byte_count) / elapsed_seconds
        # The node may be the cause, but leaving it can lose the bytes that it has staged.
        if has_rate and status and is_slow(_get_window_seconds(status), (size, rate)):
            self._move_to_next_node()
        else:
            self._has_kept_node = has_rate
        raise UnavailableError(f"the transfer is incomplete after {elapsed_seconds:.1f} s")

    async def _leave_slow_path(self, size: int, link_rate: int) -> NoReturn:
        """Watch a replacement. Its predecessor's mean rate hid how far the path has collapsed."""
        await sleep_excluding_stalls(SAMPLE_SECONDS)  # The socket's buffers fill meanwhile.
        start_count, slow_seconds = self.estimator.byte_count, 0.0
        while True:
            await sleep_excluding_stalls(STALL_SECONDS)
            if self._state.measurer is not self:
                await wait_until_cancelled()
            byte_count, slow_seconds = self.estimator.byte_count, slow_seconds + STALL_SECONDS
            # An upper bound, because a chunk counts only once it is complete.
            rate = (byte_count - start_count + CHUNK_BYTES) / slow_seconds
            if RATE_VARIATION * rate >= link_rate:
                start_count, slow_seconds = byte_count, 0.0
            elif self._is_slow_or_late(size - byte_count, rate, link_rate):
                break
        self._was_replaced = True
        self.estimator.discard_transfer()
        self._move_to_next_node()
        raise UnavailableError(
            f"the transfer is incomplete after {slow_seconds:.1f} s below {rate:.0f} bytes/s"
        )

    def _move_to_next_node(self) -> None:
        self._move_count += 1
        self._connection.move_to_next_node()

    def _is_slow_or_late(self, bytes_left: int, rate: float, link_rate: int) -> bool:
        """A missed deadline counts only if `link_rate` meets it. After a move, only that counts."""
        status = None if self._move_count else self._connection.status
        if status is not None and is_slow(_get_window_seconds(status), (bytes_left, rate)):
            return True
        seconds_left = self._transfer.get_deadline() - get_monotonic_time()
        return bytes_left / link_rate < seconds_left < bytes_left / rate

    async def probe_when_stale(self, get_size: Callable[[Status], int]) -> NoReturn:
        """`get_size` returns the size of the site's next transfer, or 0 if none is expected."""
        connection = self._connection
        while True:
            status = connection.status
            if status is None or not self.needs_probes or get_size(status) < MIN_MEASURED_BYTES:
                await connection.changed.wait()
                continue
            size, settings = get_size(status), Settings(round_seconds=status.round_seconds)
            # Nobody waits for an idle site, and all of them may start at once.
            delay_seconds = random.uniform(0, SLOW_FRACTION * settings.upload_window_seconds)
            await connection.changed.wait_until(
                lambda: _is_selected(connection.status), delay_seconds
            )
            with contextlib.suppress(RequestError, ProtocolError):
                await self._send_probes(size, settings)
            self._state.needs_probes = False
            connection.changed.notify()

    async def _send_probes(self, transfer_size: int, settings: Settings) -> None:
        """A link that looks slow is probed again at intervals, until a transfer measures it."""
        sizes = get_probe_sizes(transfer_size, is_upload=self._is_buffered)
        probes = iterate_probes(self._time_probe, *sizes)
        # Inconclusive probes must not undo what a transfer has proven.
        known_max_rate = self.estimator.max_rate
        byte_count = self._state.byte_count
        for probe_count in range(1, PROBE_COUNT + 1):
            async with self._state.probe_lock:
                self._state.prober = self
                if not self.needs_probes or self._state.queue.is_busy:
                    return
                rate, proven_rate, max_rate, is_preliminary, marginal_rate = await anext(probes)
                if self._state.byte_count != byte_count or self._connection.is_node_slow:
                    max_rate = math.inf
                # Each direction has half of the time, and the link may become slower.
                is_fast = not is_slow(
                    settings.upload_window_seconds / 2 / RATE_VARIATION,
                    (transfer_size, proven_rate),
                )
                if self._is_buffered and is_slow(
                    settings.upload_window_seconds, (transfer_size, proven_rate)
                ):
                    rate = min(rate, _MAX_UPLINK_LATENCY_FACTOR * proven_rate)
                    # A small difference between two durations is unreliable, hence the floor.
                    rate = min(rate, max(marginal_rate, proven_rate / RATE_VARIATION))
                # The leader acts on the first reported rate, so that one must be reliable.
                is_due = self.rate > 0 or 2 * probe_count >= PROBE_COUNT
                if rate <= _RATE_TOLERANCE * self._state.rate_to_verify:
                    if probe_count >= _CONFIRMING_PROBE_COUNT:
                        return
                elif is_fast or (is_due and not (is_preliminary and self._is_buffered)):
                    self.estimator.add_lower_bound(rate, get_monotonic_time())
                    self.estimator.set_upper_bound(min(max_rate, known_max_rate))
            if self.rate:
                self._connection.changed.notify()
                await self._connection.send_report()
            if is_fast or probe_count == PROBE_COUNT:
                return
            # A sample's simultaneous probes can fill a node's link, so they back off at random.
            delay_seconds = random.uniform(0, 2 * probe_count * settings.heartbeat_seconds)
            await self._connection.changed.wait_until(self._is_rate_awaited, delay_seconds)

    def _is_rate_awaited(self) -> bool:
        status = self._connection.status
        return not self.rate and status is not None and status.run is not None

    async def _time_probe(self, size: int) -> float:
        return await self._connection.call(
            lambda endpoint: measure_seconds(self._send_probe(endpoint, size))
        )


class Link:
    """Combines the two `Direction` objects with which one job uses the site's link.

    It supplies the rates of the job's reports to the leader, and estimates how much of a round the
    upload needs.
    """

    def __init__(
        self, connection: JobConnection, observer: SiteObserver, state: LinkState | None = None
    ) -> None:
        """The jobs of a site pass one `state`, so that any transfer measures the link for all."""
        self._connection, self._observer = connection, observer
        state = state or LinkState()
        self.clock = state.clock
        self._links = state.links
        self._links.append(self)
        self._run = b""
        self._deadline = math.inf
        """The upload deadline of `_run`, in monotonic time."""
        self.download = Direction(
            connection,
            self._send_download_probe,
            state.download,
            self._get_deadline,
            is_buffered=False,
        )
        self.upload = Direction(
            connection,
            self._send_upload_probe,
            state.upload,
            self._get_deadline,
            self.get_competing_upload_size,
            self._has_other_pending_upload,
            is_buffered=True,
        )
        connection.has_admitted_upload = lambda: self.upload.has_admitted_upload
        connection.has_slow_link = lambda: self.is_slow
        connection.gains_by_move = self._gains_by_move

    def _gains_by_move(self) -> bool:
        """A round waits for a slow link, so no transfer on it is interrupted for balance alone."""
        is_node_slow = self._connection.is_node_slow
        if self.upload.has_admitted_upload:
            return is_node_slow and self.upload.should_move_uploads(is_mirrored=self.is_slow)
        return is_node_slow or (self._get_pending_upload_size() > 0 and not self.is_slow)

    def set_deadline(self, run: bytes, seconds_left: float) -> None:
        if run != self._run and self.is_slow and (status := self._connection.status):
            self.upload.verify_rate(status)
        self._run = run
        self._deadline = get_monotonic_time() + seconds_left

    def _get_deadline(self) -> float:
        status = self._connection.status
        if status is None or status.run is None:
            return math.inf
        if status.run != self._run:  # The site is about to join it.
            return get_monotonic_time() + _get_window_seconds(status)
        return self._deadline

    def _get_pending_upload_size(self) -> int:
        """Return the size of the upload that this job's open attempt will put into the queue."""
        status = self._connection.status
        if status is None or status.run is None or status.upload_state is not UploadState.PENDING:
            return 0
        is_queued = status.exclusion is None and status.upload_bytes >= MIN_QUEUED_BYTES
        return status.upload_bytes if is_queued else 0

    def _has_other_pending_upload(self) -> bool:
        return any(link._get_pending_upload_size() for link in self._links if link is not self)

    def get_competing_upload_size(self) -> int:
        """Return the bytes of other jobs that precede this job's upload if all start last."""
        if len(self._links) == 1 or not (own_size := self._get_pending_upload_size()):
            return 0
        size, deadline = own_size, self._get_deadline()
        for link in sorted(self._links, key=Link._get_deadline, reverse=True):
            start_time = deadline - _UPLOAD_MARGIN * get_transfer_seconds((size, self.upload.rate))
            if link is not self and start_time < link._get_deadline() <= deadline:
                size += link.upload.count_unsent_bytes(link._get_pending_upload_size())
        return size - own_size

    @property
    def is_slow(self) -> bool:
        return self._is_slow_at(self.download.rate, self.upload.rate)

    @property
    def has_slow_downlink(self) -> bool:
        return self._is_slow_at(self.download.rate, 0)

    def _is_slow_at(self, download_rate: float, upload_rate: float) -> bool:
        status = self._connection.status
        return status is not None and is_slow(
            _get_window_seconds(status),
            (status.model_bytes, download_rate),
            (status.upload_bytes, upload_rate),
        )

    def get_upload_reserve_seconds(self) -> float:
        """Return the time that masking, sending and committing the upload may take."""
        if (status := self._connection.status) is None:
            return 0.0
        size = status.upload_bytes + self.get_competing_upload_size()
        seconds = get_transfer_seconds((size, self.upload.rate))
        commit_seconds = Settings(round_seconds=status.round_seconds).liveness_timeout_seconds / 2
        return _UPLOAD_MARGIN * seconds + commit_seconds

    def get_report_fields(self) -> dict[str, Any]:
        if (status := self._connection.status) is None:
            return {}
        self.download.expire_rate(status)
        self.upload.expire_rate(status)
        return {
            "competing_upload_bytes": self.get_competing_upload_size(),
            "download_rate": self.download.rate,
            "upload_rate": self.upload.rate,
            "peak_download_rate": self.download.get_peak_rate(status),
            "peak_upload_rate": self.upload.get_peak_rate(status),
            "may_have_fast_link": not self._is_slow_at(
                self.download.max_rate, self.upload.max_rate
            ),
        }

    @property
    def is_upload_rate_pending(self) -> bool:
        status = self._connection.status
        is_measurable = status is not None and status.upload_bytes >= MIN_MEASURED_BYTES
        return is_measurable and self.upload.needs_probes and not self.upload.rate

    async def wait_for_upload_probes(self) -> None:
        if status := self._connection.status:
            await self._connection.changed.wait_until(
                lambda: not self.is_upload_rate_pending,
                Settings(round_seconds=status.round_seconds).probe_seconds,
            )

    async def wait_for_upload_rate(self) -> None:
        """Report the rate from which the leader chooses the upload's width."""
        await self.wait_for_upload_probes()
        await self._connection.send_report()

    async def probe_before_transfers(self, is_refresh_due: Callable[[Status], bool]) -> NoReturn:
        """A site that is sampled without an announcement downloads at once, and needs no probe."""
        await run_until_first_raises(
            self.download.probe_when_stale(
                lambda status: (
                    status.model_bytes
                    if self.clock.is_open
                    and (
                        status.is_in_next_sample or (status.run is None and is_refresh_due(status))
                    )
                    else 0
                )
            ),
            self.upload.probe_when_stale(
                lambda status: (
                    status.upload_bytes if self.clock.is_open and _is_selected(status) else 0
                )
            ),
        )

    async def _send_download_probe(self, endpoint: Endpoint, size: int) -> None:
        version = self._connection.status.head_version if self._connection.status else 0
        timeout_seconds = get_request_timeout(self._connection.status)
        await send_download_probe(self._connection.client, endpoint, version, size, timeout_seconds)
        self._observer.on_transferred(downloaded_bytes=size)

    async def _send_upload_probe(self, endpoint: Endpoint, size: int) -> None:
        timeout_seconds = get_request_timeout(self._connection.status, size)
        await send_upload_probe(self._connection.client, endpoint, size, timeout_seconds)
        self._observer.on_transferred(uploaded_bytes=size)
