"""A Flower app's `Context.state` in the site's state file.

NaN in a part of an array, or any non-finite value in a new or resized one, may be a diverged layer
or cached records with missing values. So the file also retains the state before such a call, until
a later call has succeeded.

An app may read a diverged row only many calls later. So the values that NaN replaced are retained
for as long as that NaN is. They return only if calls fail without them, succeed with them, and
then do both again, because the end of an unrelated outage also looks like a success.
"""

import logging
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any, cast

import numpy as np
from flwr.app import Array, ArrayRecord, ConfigRecord, RecordDict
from flwr.common import serde
from flwr.proto import recorddict_pb2
from numpy.typing import NDArray

from secagg.adapters.flower_values import Arrays
from secagg.adapters.local_state import (
    StateFile,
    ValueCounts,
    count_array_values,
    require_finite_model,
    require_no_divergence,
)
from secagg.site.training import InvalidResultError

logger = logging.getLogger(__name__)

_FALLBACK_KEY = "secagg.fallback"
_FALLBACK_PERIOD = 3
"""While calls fail, each third one starts from the earlier state or the replaced values."""
_UNDONE_FILE_NAME = "flower-state.undone.bin"


class CallState:
    """`records` is the state that one call starts from."""

    def __init__(self, file: StateFile, directory: Path | None) -> None:
        self._file, self._directory = file, directory
        self._saved_data = self._initial_data = file.read_state(directory) or b""
        self._undone_data: bytes | None = None
        self.records = _parse_state(self._saved_data)
        self._replaced_data, self._uses_replaced_values = b"", False
        self._fallback = self.records.config_records.get(_FALLBACK_KEY, ConfigRecord())
        if fallback := self._fallback:
            fallback["call_count"] = call_count = cast(int, fallback["call_count"]) + 1
            file.write_state(directory, _serialize_state(self.records))
            del self.records[_FALLBACK_KEY]
            self._initial_data = _serialize_state(self.records)
            self._replaced_data = cast(bytes, fallback.get("replaced_values", b""))
            if call_count % _FALLBACK_PERIOD == 0:
                self._undone_data = self._initial_data
                if "state" in fallback and (call_count % 2 or not self._replaced_data):
                    self.records = _parse_state(cast(bytes, fallback["state"]))
                else:
                    self._uses_replaced_values = True
                    _fill_nan_values(self.records, _parse_state(self._replaced_data))
                self._initial_data = _serialize_state(self.records)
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
        if self._uses_replaced_values and "has_succeeded" not in self._fallback:
            self._schedule_confirmation()
            raise InvalidResultError(
                "the call succeeded with the values that NaN replaced in Context.state; "
                "they are restored if the next call fails without them"
            )
        fallback = ConfigRecord()
        if any(item.nan_count for item in after.values()):
            earlier = _parse_state(self._initial_data)
            _fill_nan_values(earlier, _parse_state(self._replaced_data))
            if replaced := _fill_nan_values(_parse_state(data), earlier):
                fallback["replaced_values"] = _serialize_state(replaced)
        # Otherwise an older NaN could make the site undo and repeat one call indefinitely.
        if needs_fallback and not (self._undone_data and self._replaced_data and fallback):
            fallback["state"] = self._initial_data
        if fallback:
            fallback["call_count"] = 0
            data = _serialize_state(RecordDict({**records, _FALLBACK_KEY: fallback}))
        if self._undone_data is not None:
            StateFile(_UNDONE_FILE_NAME).write_state(self._directory, self._undone_data)
            logger.warning(
                "undid NaN or infinity in Context.state; the state with those values is in %s",
                _UNDONE_FILE_NAME,
            )
        self._file.write_state(self._directory, data)

    def _schedule_confirmation(self) -> None:
        """The next call gets the saved state, and the one after it the replaced values."""
        assert self._undone_data is not None
        self._fallback["call_count"] = cast(int, self._fallback["call_count"]) - 2
        self._fallback["has_succeeded"] = True
        records = _parse_state(self._undone_data)
        records[_FALLBACK_KEY] = self._fallback
        self._file.write_state(self._directory, _serialize_state(records))


def _fill_nan_values(state: RecordDict, source: RecordDict) -> RecordDict:
    """Replace NaN in `state` from arrays of equal name and shape. Return the changed arrays."""
    changed = RecordDict()
    sources = {(record_key, key): item for record_key, key, item in _iterate_float_arrays(source)}
    for record_key, key, values in list(_iterate_float_arrays(state)):
        earlier = sources.get((record_key, key))
        if earlier is None or earlier.shape != values.shape:
            continue
        if (is_filled := np.isnan(values) & ~np.isnan(earlier)).any():
            array = Array(np.where(is_filled, earlier, values).astype(values.dtype))
            state.array_records[record_key][key] = array
            cast(ArrayRecord, changed.setdefault(record_key, ArrayRecord()))[key] = array
    return changed


def _parse_state(data: bytes) -> RecordDict:
    return serde.recorddict_from_proto(recorddict_pb2.RecordDict.FromString(data))


def _serialize_state(state: RecordDict) -> bytes:
    return bytes(serde.recorddict_to_proto(state).SerializeToString())


def _list_non_finite_names(value_counts: Mapping[str, ValueCounts]) -> set[str]:
    return {name for name, item in value_counts.items() if item.nan_count or item.infinity_count}


def _count_values(state: RecordDict) -> dict[str, ValueCounts]:
    return {
        f"{record_key}.{key}": count_array_values(values)
        for record_key, key, values in _iterate_float_arrays(state)
    }


def _iterate_float_arrays(state: RecordDict) -> Iterator[tuple[str, str, NDArray[Any]]]:
    for record_key, record in state.array_records.items():
        for key, array in record.items():
            if array.stype == "numpy.ndarray" and (values := array.numpy()).dtype.kind in "fc":
                yield record_key, key, values
