"""A Flower app's `Context.state` in the site's state file.

NaN in a part of an array, or any non-finite value in a new or resized one, may be cached records
with missing values, so it is saved. If it was a divergence, an earlier generation has the values.
"""

import logging
from typing import cast

from flwr.app import RecordDict
from flwr.common import serde
from flwr.proto import recorddict_pb2

from secagg.adapters.divergence import ValueCounts, count_array_values, require_no_divergence
from secagg.adapters.flower_values import Arrays
from secagg.site.processes.trainer_host import require_finite_model
from secagg.site.trainer_state import StateFile
from secagg.site.training import TrainContext

logger = logging.getLogger(__name__)

_FALLBACK_KEY = "secagg.fallback"
"""Release 0.3.0 stored the state before a call that added non-finite values under this key."""
_FALLBACK_FILE_NAME = "flower-state.fallback.bin"


class CallState:
    """`records` is the state that one call starts from."""

    def __init__(self, file: StateFile, context: TrainContext) -> None:
        self._file = file
        self._context = context
        self._saved_data = file.read_state(context) or b""
        self.records = _parse_state(self._saved_data)
        if (fallback := self.records.config_records.get(_FALLBACK_KEY)) is not None:
            data = cast(bytes, fallback["state"])
            StateFile(_FALLBACK_FILE_NAME).write_state(context.data_directory, data)
            logger.warning(
                "Context.state gained NaN or infinity in the last successful call; if calls fail, "
                "stop the site and replace flower-state.bin with the earlier state in %s",
                _FALLBACK_FILE_NAME,
            )
            del self.records[_FALLBACK_KEY]
        self._value_counts = _count_values(self.records)

    def save_result(self, records: RecordDict, trained: Arrays) -> None:
        if (data := _serialize_state(records)) == self._saved_data:
            return
        require_finite_model(trained)
        before = self._value_counts
        for name, new in _count_values(records).items():
            old = before.get(name, ValueCounts())
            is_diverged = new.nan_count == new.size or new.infinity_count > old.infinity_count
            if old.size == new.size and is_diverged:
                require_no_divergence(before, {name: new})
        self._file.write_state(self._context, data)


def count_saved_values(data: bytes) -> dict[str, ValueCounts]:
    return _count_values(_parse_state(data))


def _parse_state(data: bytes) -> RecordDict:
    return serde.recorddict_from_proto(recorddict_pb2.RecordDict.FromString(data))


def _serialize_state(state: RecordDict) -> bytes:
    return bytes(serde.recorddict_to_proto(state).SerializeToString())


def _count_values(state: RecordDict) -> dict[str, ValueCounts]:
    counts = {}
    for record_key, record in state.array_records.items():
        for key, array in record.items():
            if array.stype == "numpy.ndarray" and (values := array.numpy()).dtype.kind in "fc":
                counts[f"{record_key}.{key}"] = count_array_values(values)
    return counts
