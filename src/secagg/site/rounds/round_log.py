"""A few log lines for each round. They hold public values and timings, nothing of the update."""

import contextlib
import logging
import time

from secagg.concurrency import get_monotonic_time
from secagg.errors import ProtocolError
from secagg.protocol.descriptor import Descriptor
from secagg.protocol.manifest import Manifest
from secagg.protocol.messages import (
    KeysRequest,
    NodeMessage,
    SiteMessage,
    Status,
    UploadRequest,
    UploadState,
    Withdrawal,
    WithdrawalReason,
)
from secagg.protocol.operations import Exclusion
from secagg.protocol.settings import Settings
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.update import Update
from secagg.protocol.wire import compute_digest, decode
from secagg.site.observer import SiteObserver
from secagg.site.training import TrainContext, UpdateProducer

logger = logging.getLogger(__name__)


class RoundLog(SiteObserver):
    """Logs the progress of each round for the site's owner.

    Pass this object as the observer of a `SiteAgent`, and its `produce_update` as the producer.
    """

    def __init__(self, produce_update: UpdateProducer) -> None:
        self._produce_update = produce_update
        self.round_seconds = Settings().round_seconds
        self._node_name: str | None = None
        self._logged_node_names: set[str] = set()
        """Since the last new version, so that a site that cycles through the nodes logs little."""
        self._head_version = -1
        self._attempt = -1
        self._run: bytes | None = None
        """The run whose outcome is not logged yet."""
        self._stored_run: bytes | None = None
        self._has_plan = False
        """Whether the site has received the upload request of `_run`."""
        self._base_version = -1
        self._trained_version: int | None = None

    async def produce_update(self, model: Model, context: TrainContext) -> Update:
        started_at, self._trained_version = get_monotonic_time(), None
        update = await self._produce_update(model, context)
        self._trained_version = context.version
        logger.info(
            "trained on version %d in %.1f s, %.0f s before the trainer's deadline",
            context.version,
            get_monotonic_time() - started_at,
            context.deadline - time.time(),
        )
        return update

    def on_connected(self, node_name: str) -> None:
        if node_name != self._node_name and node_name not in self._logged_node_names:
            self._node_name = node_name
            self._logged_node_names.add(node_name)
            logger.info("connected to %s", node_name)

    def on_received(self, message: NodeMessage) -> None:
        if isinstance(message, Status):
            self._log_status(message)
        elif isinstance(message, UploadRequest) and message.run == self._run:
            self._has_plan = True
        elif isinstance(message, KeysRequest):
            with contextlib.suppress(ProtocolError):  # The run handler reports it.
                self._log_sampling(message, decode(message.descriptor, Descriptor))

    def on_sent(self, message: SiteMessage) -> None:
        if isinstance(message, Withdrawal) and message.run == self._run:
            logger.log(
                logging.INFO if message.reason is WithdrawalReason.CLOSED else logging.WARNING,
                "attempt %d: withdrew with reason=%s",
                self._attempt,
                message.reason.value,
            )
            self._run = None

    def on_upload_received(self, run: bytes, upload_digest: bytes, node_name: str) -> None:
        if run == self._run:
            logger.info("attempt %d: %s received the masked upload", self._attempt, node_name)

    def _log_sampling(self, request: KeysRequest, descriptor: Descriptor) -> None:
        if descriptor.attempt != self._attempt:
            self._attempt, self._base_version = descriptor.attempt, descriptor.base_version
            self._has_plan = False
            logger.info(
                "attempt %d: sampled on version %d, report due in %.0f s, upload in %.0f s",
                descriptor.attempt,
                descriptor.base_version,
                request.report_seconds_left,
                request.seconds_left,
            )
        self._run = compute_digest(request.descriptor)

    def _log_status(self, status: Status) -> None:
        self.round_seconds = status.round_seconds
        is_current = status.run is not None and status.run == self._run
        if is_current and status.upload_state in (UploadState.STORED, UploadState.COMMITTED):
            is_committed = status.upload_state is UploadState.COMMITTED
            if self._stored_run != status.run:
                self._stored_run = status.run
                note = "" if is_committed else "; it is committed after the last site has trained"
                logger.info("attempt %d: upload stored%s", self._attempt, note)
            if is_committed:
                logger.info("attempt %d: upload committed", self._attempt)
                self._run = None
        elif is_current and status.upload_state is UploadState.CLOSED:
            self._log_exclusion(status.exclusion)
            self._run = None

    def _log_exclusion(self, exclusion: Exclusion | None) -> None:
        """Without a committed reason, the leader has predicted that the site will be late."""
        if exclusion not in (None, Exclusion.MISSED_DEADLINE, Exclusion.LINK_TOO_SLOW):
            logger.warning("attempt %d: left out with reason=%s", self._attempt, exclusion)
            return
        if self._has_plan:
            stage = "during the upload"
        elif self._trained_version == self._base_version:
            stage = "before the upload"
        else:
            stage = "without a trained update"
        logger.warning(
            "attempt %d: cut off %s; `secagg site check` shows the cause", self._attempt, stage
        )

    def on_version_verified(self, manifest: Manifest, manifest_digest: bytes) -> None:
        """The guard now holds this version, so the site never reports an earlier one."""
        if manifest.version > self._head_version:
            self._head_version = manifest.version
            self._logged_node_names.clear()
            logger.info("the newest version is %d", manifest.version)
