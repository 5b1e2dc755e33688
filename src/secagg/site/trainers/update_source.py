"""Trains once for each base and configuration: the attempts of a round share the result.

A version records its configuration, so an update is never reused under another one. Only the
authority can change it. A coordinator therefore cannot make a site replace a result that it has
uploaded, unless that result changed nothing.
"""

import asyncio
import functools
import logging
import time
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

from secagg.errors import SecaggError
from secagg.protocol.manifest import Manifest
from secagg.protocol.membership import TrainerConfig
from secagg.protocol.messages import KeysRequest, WithdrawalReason
from secagg.protocol.privacy.quantization import PublicUpdate
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.update import Update
from secagg.protocol.wire import encode
from secagg.site.models.downloads import Downloader
from secagg.site.models.frozen_cache import ModelWithFrozenPart
from secagg.site.models.frozen_download import FrozenDownloader
from secagg.site.models.model_cache import ModelCache
from secagg.site.network.job_connection import JobConnection
from secagg.site.network.link import Link
from secagg.site.trainers.trainer_deadline import TrainerDeadline
from secagg.site.training import (
    CallVerdicts,
    TrainContext,
    TrainerError,
    UpdateProducer,
    get_verdicts,
)
from secagg.storage.files import create_directory

logger = logging.getLogger(__name__)

TrainingResult = tuple[Model, Update] | WithdrawalReason
"""The cause of a failure is logged."""


class UpdateSource:
    """Provides one job's update for each run, by fetching the base model and calling the trainer.

    `start_training` reuses the result of an earlier attempt on the same base and configuration, so
    a retry does not train again.
    """

    def __init__(
        self,
        site_id: str,
        trainer_directory: Path,
        connection: JobConnection,
        downloader: Downloader,
        models: ModelCache,
        produce_update: UpdateProducer,
        link: Link,
        frozen: FrozenDownloader,
    ) -> None:
        self._frozen = frozen
        self._site_id, self._connection, self._downloader = site_id, connection, downloader
        self._trainer_directory = trainer_directory
        self._link, self.trainer_deadline = link, TrainerDeadline(link)
        self._sample_size = self._disk_error_count = 0
        self._models, self._produce_update = models, produce_update
        self._task: asyncio.Task[TrainingResult] | None = None
        self._train: Callable[[], Coroutine[Any, Any, TrainingResult]] | None = None
        """Calls the trainer with the inputs of the task."""
        self._task_attempt = 0
        """The attempt in which the task was started."""
        self._version = -1
        self._attempt = 0
        self._upload_deadline = self._report_deadline = 0.0
        """Of the latest attempt, in Unix seconds."""
        self._inputs = b""
        """The encoded base and configuration of the task."""
        self._sent_inputs: bytes | None = None
        self._is_rejected = False

    def start_training(
        self,
        base: Manifest,
        config: TrainerConfig,
        attempt: int,
        request: KeysRequest,
        sample_size: int,
        *,
        is_private: bool = False,
    ) -> asyncio.Task[TrainingResult]:
        task = self._task
        self._upload_deadline = time.time() + request.seconds_left
        self._report_deadline = time.time() + request.report_seconds_left
        self._sample_size = sample_size
        has_failed = self._is_rejected or (
            task is not None and task.done() and isinstance(task.result(), WithdrawalReason)
        )
        inputs = encode((base.version, base.model.digest, config, is_private))
        if task is None or inputs != self._inputs or (has_failed and attempt != self._attempt):
            self.discard_update()
            self._is_rejected = False
            self._train = functools.partial(self._train_on_base, base, config, is_private)
            task, self._task_attempt = asyncio.create_task(self._train()), attempt
        self._task, self._version, self._attempt = task, base.version, attempt
        self._inputs = inputs
        return task

    def record_disk_error(self) -> None:
        """The site could not store a version. After repeated errors, no run waits for it."""
        self._disk_error_count += 1
        self._connection.changed.notify()

    def mark_update_sent(self) -> None:
        self._sent_inputs = self._inputs
        self._is_rejected = False  # A later run of the attempt may have had other limits.

    def _get_verdicts(self) -> CallVerdicts | None:
        task = self._task
        if task is None or not task.done() or task.cancelled() or task.exception():
            return None
        return (
            None
            if isinstance(result := task.result(), WithdrawalReason)
            else get_verdicts(result[1])
        )

    async def accept_update(self) -> None:
        """Commit the call's saved state, because the site may vanish and still be counted."""
        if verdicts := self._get_verdicts():
            await verdicts.accept_call()

    def reject_update(self) -> None:
        """Train again in the next attempt, unless a sum on this base may hold the update.

        Two sums over one survivor set would otherwise give the difference of the two updates.
        """
        self._is_rejected = self._sent_inputs != self._inputs
        if verdicts := self._get_verdicts():
            verdicts.reject_call(is_retained=not self._is_rejected)

    def retrain_if_unchanged(self) -> asyncio.Task[TrainingResult] | None:
        """Replace an earlier attempt's result that changed nothing, and return the new task.

        The trainer may have data by now. Otherwise every retry of an attempt in which too few
        sites changed the model would abort.
        """
        task, train = self._task, self._train
        if task is None or train is None or not task.done() or self._task_attempt == self._attempt:
            return None
        result = task.result()
        if isinstance(result, WithdrawalReason) or any(result[1].magnitudes):
            return None
        self._sent_inputs = None
        self._task, self._task_attempt = asyncio.create_task(train()), self._attempt
        return self._task

    def discard_update(self, *, before_version: int | None = None) -> None:
        if self._task is not None and (before_version is None or self._version < before_version):
            if verdicts := self._get_verdicts():
                verdicts.release_call()
            self._task.cancel()
            self._task = None

    async def _train_on_base(
        self, base: Manifest, config: TrainerConfig, is_private: bool
    ) -> TrainingResult:
        """A call that outlasts its attempt and then fails does not cost the retry too."""
        while True:
            attempt, result = self._attempt, await self._call_trainer(base, config, is_private)
            if attempt == self._attempt or not isinstance(result, WithdrawalReason):
                return result

    async def _call_trainer(
        self, base: Manifest, config: TrainerConfig, is_private: bool
    ) -> TrainingResult:
        self._disk_error_count = 0
        if base.frozen is not None and not await self._frozen.wait_for_part(base.frozen):
            return WithdrawalReason.FROZEN_PART_PENDING
        frozen_part = self._frozen.held_part if base.frozen else None
        await self._link.wait_for_upload_probes()
        await self._connection.changed.wait_until(
            lambda: self._downloader.held_digest == base.model.digest or self._disk_error_count > 1
        )
        if self._downloader.held_digest != base.model.digest:
            logger.error(
                "site %s stays out of the sum: it cannot store version %d",
                self._site_id,
                base.version,
            )
            return WithdrawalReason.REFUSED_REQUEST
        model = self._models.get_model()
        now = time.time()
        deadline = self._report_deadline
        if status := self._connection.status:
            integer_count = sum(tensor.size for tensor in model.tensors if tensor.is_integer)
            deadline = now + self.trainer_deadline.plan_training_seconds(
                self._upload_deadline - now,
                self._sample_size,
                status,
                integer_count / max(model.parameter_count, 1),
                report_seconds_left=self._report_deadline - now,
            )
        context = TrainContext(
            self._site_id,
            base.version,
            deadline,
            self._trainer_directory,
            dict(config),
            is_base_signed=base.signed_base is not None,
        )
        try:
            create_directory(self._trainer_directory)
            whole_model = ModelWithFrozenPart(model.data, frozen_part) if frozen_part else model
            return model, await self._produce_update(whole_model, context)
        except Exception as error:
            reason = (
                error.reason
                if isinstance(error, TrainerError)
                else WithdrawalReason.TRAINING_FAILED
            )
            # A crafted model could make a trainer fail on chosen records, and a withdrawal would
            # report that bit at no cost to the budget.
            hides_failure = is_private and reason is not WithdrawalReason.TRAINING_TIMED_OUT
            logger.error(
                "site %s %s on version %d: %s",
                self._site_id,
                "contributes only noise" if hides_failure else "stays out of the sum",
                base.version,
                error,
                exc_info=error.__cause__ or (None if isinstance(error, SecaggError) else error),
            )
            return (model, PublicUpdate(len(model.tensors))) if hides_failure else reason
