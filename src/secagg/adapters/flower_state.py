"""A Flower app's `Context.state` in the site's state file.

NaN in a part of an array, or any non-finite value in a new or resized one, may be a diverged layer
or cached records with missing values. So the file also retains the state before such a call, until
a later call has succeeded.
"""

import logging
from collections.abc import Mapping
from pathlib import Path
from typing import cast

from flwr.app import ConfigRecord, RecordDict
from flwr.common import serde
from flwr.proto import recorddict_pb2

from secagg.adapters.flower_values import Arrays
from secagg.adapters.local_state import (
    StateFile,
    ValueCounts,
    count_array_values,
    require_finite_model,
    require_no_divergence,
)

logger = logging.getLogger(__name__)

_FALLBACK_KEY = "secagg.fallback"
_FALLBACK_PERIOD = 3
"""While calls fail, each third one starts from the earlier state."""
_UNDONE_FILE_NAME = "flower-state.undone.bin"


class CallState:
    """`records` is the state that one call starts from."""

    def __init__(self, file: StateFile, directory: Path | None) -> None:
        self._file, self._directory = file, directory
        self._saved_data = self._initial_data = file.read_state(directory) or b""
        self._undone_data: bytes | None = None
        self.records = _parse_state(self._saved_data)
        if (fallback := self.records.config_records.get(_FALLBACK_KEY)) is not None:
            fallback["call_count"] = call_count = cast(int, fallback["call_count"]) + 1
            file.write_state(directory, _serialize_state(self.records))
            del self.records[_FALLBACK_KEY]
            self._initial_data = _serialize_state(self.records)
            if call_count % _FALLBACK_PERIOD == 0:
                self._undone_data = self._initial_data
                self._initial_data = cast(bytes, fallback["state"])
                self.records = _parse_state(self._initial_data)
        self._value_counts = _count_values(self.records)

    def save_result(self, records: RecordDict, trained: Arrays) -> None:
        if (data := _serialize_state(records)) == self._saved_data:
            return
        require_finite_model(trained)
        before, after = self._value_counts, _count_values(records)
        needs_fallback = bool(_list_non_finite_names(after) - _list_non_finite_names(before))
        for name, new in after.items():
            if (old := before.get(name, ValueCounts())).size == new.size:
                if new.nan_count == new.size or new.infinity_count > old.infinity_count:
                    require_no_divergence(before, {name: new})
                needs_fallback |= new.nan_count > old.nan_count
        if needs_fallback:
            fallback = ConfigRecord({"state": self._initial_data, "call_count": 0})
            data = _serialize_state(RecordDict({**records, _FALLBACK_KEY: fallback}))
        if self._undone_data is not None:
            StateFile(_UNDONE_FILE_NAME).write_state(self._directory, self._undone_data)
            logger.warning(
                "undid the call that put NaN or infinity into Context.state; its state is in %s",
                _UNDONE_FILE_NAME,
            )
        self._file.write_state(self._directory, data)


def _parse_state(data: bytes) -> RecordDict:
    return serde.recorddict_from_proto(recorddict_pb2.RecordDict.FromString(data))


def _serialize_state(state: RecordDict) -> bytes:
    return bytes(serde.recorddict_to_proto(state).SerializeToString())


def _list_non_finite_names(value_counts: Mapping[str, ValueCounts]) -> set[str]:
    return {name for name, item in value_counts.items() if item.nan_count or item.infinity_count}


def _count_values(state: RecordDict) -> dict[str, ValueCounts]:
    counts = {}
    for record_key, record in state.array_records.items():
        for key, array in record.items():
            if array.stype == "numpy.ndarray" and (values := array.numpy()).dtype.kind in "fc":
                counts[f"{record_key}.{key}"] = count_array_values(values)
    return counts
