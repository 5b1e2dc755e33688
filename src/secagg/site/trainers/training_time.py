"""How long the site's trainer last ran. Nodes delay a download only as far as this allows."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from secagg.concurrency import get_monotonic_time
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.update import Update
from secagg.site.training import TrainContext, UpdateProducer

_FILE_NAME = "training-milliseconds"
_MAX_MILLISECONDS = 10**9


class TrainingTime:
    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / _FILE_NAME
        self.milliseconds = 0
        """0 if the site has never trained, or has lost the file."""
        with contextlib.suppress(OSError, ValueError):
            self.milliseconds = min(max(int(self._path.read_text()), 0), _MAX_MILLISECONDS)

    def measure_calls(self, produce_update: UpdateProducer) -> UpdateProducer:
        async def produce_measured_update(model: Model, context: TrainContext) -> Update:
            with self.measure_call():
                return await produce_update(model, context)

        return produce_measured_update

    @contextlib.contextmanager
    def measure_call(self) -> Iterator[None]:
        """A call that fails or is cancelled can only raise the time."""
        started_at, is_complete = get_monotonic_time(), False
        try:
            yield
            is_complete = True
        finally:
            milliseconds = 1 + int(1000 * (get_monotonic_time() - started_at))
            if is_complete or milliseconds > self.milliseconds:
                self.milliseconds = min(milliseconds, _MAX_MILLISECONDS)
                with contextlib.suppress(OSError):
                    self._path.write_text(str(self.milliseconds))
