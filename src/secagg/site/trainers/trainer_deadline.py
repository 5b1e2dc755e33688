"""How long a trainer may run so that its upload arrives, even if all trainers return at once.

Two delays compete, and the longer one is reserved: the transfer on the site's own link, and the
queue of the whole sample at the nodes, which no measured rate includes. The leader's time for
reports caps the result. It is short only if no other site can upload before this one has reported.
"""

import math

from secagg.protocol.messages import Status
from secagg.protocol.rounds.pacing import get_transfer_seconds
from secagg.protocol.settings import Settings
from secagg.protocol.vector.encoding import estimate_upload_size
from secagg.site.network.link import Link

_ASSUMED_INGEST_RATE = 12_500_000
"""Bytes a second of all nodes together, unless they have measured a longer queue."""
_UNMEASURED_INGEST_RATE = _ASSUMED_INGEST_RATE / 10
"""Before the first uploads nobody knows better. A short first training costs less than a site."""
_MAX_ASSUMED_QUEUE_FRACTION = 1 / 2
"""Of the upload window. The nodes need about as long again to serve the downloads."""
_QUEUE_MARGIN = 1.25
_RESERVE_GROWTH = 2.0
"""After an upload that left less than that margin. Only the end of a queue notices its length."""
_MIN_TRAINING_FRACTION = 1 / 8
"""Of the slack. A trainer whose deadline has passed would be averaged untrained."""
_RESERVE_DECAY = 0.98
"""For each upload. A site that returns early sees no queue, although the others need it to."""
_NARROW_FRACTION = estimate_upload_size(2**20, is_narrow=True) / estimate_upload_size(
    2**20, is_narrow=False
)


def _estimate_queue_seconds(sample_size: int, status: Status, settings: Settings) -> float:
    total_bytes = sample_size * status.upload_bytes
    if status.queue_seconds is None:
        return total_bytes / _UNMEASURED_INGEST_RATE
    max_assumed_seconds = _MAX_ASSUMED_QUEUE_FRACTION * settings.upload_window_seconds
    return max(status.queue_seconds, min(total_bytes / _ASSUMED_INGEST_RATE, max_assumed_seconds))


class TrainerDeadline:
    def __init__(self, link: Link) -> None:
        self._link = link
        self._reserve_seconds = self._transfer_reserve_seconds = 0.0
        """Of the latest call."""
        self._queue_reserve_seconds = 0.0

    def plan_training_seconds(
        self,
        seconds_left: float,
        sample_size: int,
        status: Status,
        integer_fraction: float = 0.0,
        *,
        report_seconds_left: float = math.inf,
    ) -> float:
        """`seconds_left` is the time until the upload deadline.

        `integer_fraction` is the share of the parameters that are integers, and never narrowed.
        """
        link, settings = self._link, Settings(round_seconds=status.round_seconds)
        assumed_seconds = settings.liveness_timeout_seconds / 2 + _estimate_queue_seconds(
            sample_size, status, settings
        )
        queue_seconds = max(assumed_seconds, self._queue_reserve_seconds)
        if link.is_upload_rate_pending:  # Only a slow link takes this long for its probes.
            queue_seconds = seconds_left
        transfer_seconds = self._transfer_reserve_seconds = link.get_upload_reserve_seconds()
        slack_seconds = seconds_left - get_transfer_seconds(
            (
                self._estimate_upload_size(status, integer_fraction)
                + link.get_competing_upload_size(),
                link.upload.rate,
            )
        )
        training_seconds = min(
            max(seconds_left - transfer_seconds, slack_seconds / 2),
            max(seconds_left - queue_seconds, _MIN_TRAINING_FRACTION * slack_seconds),
        )
        # After the report deadline, a report counts only while the leader lacks reporters. A
        # trainer whose deadline has passed would then be averaged untrained.
        if report_seconds_left > 0:
            delivery_seconds = settings.liveness_timeout_seconds / 2
            max_seconds = max(report_seconds_left - delivery_seconds, report_seconds_left / 2)
            training_seconds = min(training_seconds, max_seconds)
        self._reserve_seconds = seconds_left - training_seconds
        return training_seconds

    def _estimate_upload_size(self, status: Status, integer_fraction: float) -> float:
        """The leader narrows the upload of a slow link, but may not have said so yet."""
        if not self._link.is_slow:
            return status.upload_bytes
        narrow_size = status.upload_bytes * _NARROW_FRACTION
        return narrow_size + integer_fraction * (status.upload_bytes - narrow_size)

    def record_upload(self, elapsed_seconds: float) -> None:
        """`elapsed_seconds` ends when a node held the upload, or when the site was cut off."""
        was_queued = elapsed_seconds > self._transfer_reserve_seconds
        if was_queued and _QUEUE_MARGIN * elapsed_seconds > self._reserve_seconds:
            # A call that began late had less than the learned reserve.
            self._queue_reserve_seconds = max(
                self._queue_reserve_seconds, _RESERVE_GROWTH * self._reserve_seconds
            )
        else:
            self._queue_reserve_seconds *= _RESERVE_DECAY
