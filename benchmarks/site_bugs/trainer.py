"""The trainer of every site. A file in its data directory requests a bug for the next call."""

import argparse
import ctypes
import json
import multiprocessing
import os
import signal
import threading
import time
import zlib
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from secagg import TrainContext, TrainResult

Arrays = dict[str, NDArray[Any]]

BUG_REQUEST_NAME = "bug"
CALL_LOG_NAME = "calls.jsonl"
TRAINING_SECONDS = 0.1
GIL_SECONDS = 5
"""More than twice the liveness timeout of a short round."""


@dataclass(frozen=True)
class Bug:
    apply: Callable[[TrainResult, Path], TrainResult]
    """Called with the correct result and the trainer's data directory."""
    outcomes: tuple[str, ...]
    """The permitted ones: `COUNTED`, or the reason with which `status` names the site."""


COUNTED = "counted"
_executor = ProcessPoolExecutor(1, multiprocessing.get_context("fork"))


def create_model() -> Arrays:
    """`transitions` has a constant row that dwarfs its updates, as in a CRF layer."""
    generator = np.random.default_rng(0)
    transitions = generator.standard_normal((6, 6), np.float32)
    transitions[0] = -1e12
    return {"transitions": transitions, "weight": generator.standard_normal(200, np.float32)}


def compute_result(base: Arrays, site_id: str, version: int) -> TrainResult:
    """Return what a site without a bug returns."""
    generator = np.random.default_rng([site_seed := zlib.crc32(site_id.encode()), version])
    model = {
        name: base[name]
        + np.float32(0.004) * generator.standard_normal(base[name].shape, np.float32)
        for name in sorted(base)
    }
    return TrainResult(model, 2000 + site_seed % 50_000, {"loss": 1.0})


def compute_model_digest(model: Arrays) -> str:
    return blake3(b"".join(model[name].tobytes() for name in sorted(model))).hexdigest()


def _add_side_effect(
    action: Callable[[Path], object],
) -> Callable[[TrainResult, Path], TrainResult]:
    def apply(result: TrainResult, directory: Path) -> TrainResult:
        action(directory)
        return result

    return apply


def _replace_weight(transform: Callable[[Any], Any]) -> Callable[[TrainResult, Path], TrainResult]:
    return lambda result, _: replace(
        result, model={**result.model, "weight": transform(result.model["weight"])}
    )


def _overwrite_result(result: TrainResult, _: Path) -> TrainResult:
    threading.Timer(0.02, result.model["weight"].fill, [np.nan]).start()
    return result


def _damage_cached_model(directory: Path, *, should_truncate: bool) -> None:
    [path] = directory.parent.glob("model/*.safetensors")
    data = bytearray(path.read_bytes())
    data[-1] ^= 0x40
    with path.open("r+b") as file:
        file.write(data)
        file.truncate(0 if should_truncate else len(data))


def _change_process_state(_: Path) -> None:
    signal.signal(signal.SIGUSR1, lambda *_: None)
    os.chdir("/")
    argparse.ArgumentParser().parse_args()


BUGS = {
    "overwritten_result": Bug(_overwrite_result, (COUNTED, "training_failed")),
    "nan": Bug(_replace_weight(lambda weight: weight * np.nan), ("training_failed",)),
    "largest_float": Bug(_replace_weight(lambda weight: weight + 3.4e38), ("outlier",)),
    "divergence": Bug(_replace_weight(lambda weight: weight * 1e30), ("outlier",)),
    "time_as_count": Bug(
        lambda result, _: replace(result, sample_count=1_800_000_000), ("outlier",)
    ),
    "held_gil": Bug(_add_side_effect(lambda _: ctypes.PyDLL(None).sleep(GIL_SECONDS)), (COUNTED,)),
    "hang": Bug(_add_side_effect(lambda _: threading.Event().wait()), ("training_timed_out",)),
    "segmentation_fault": Bug(
        _add_side_effect(lambda _: ctypes.string_at(0)), ("trainer_crashed",)
    ),
    "forked_worker": Bug(_add_side_effect(lambda _: _executor.submit(abs, 1).result()), (COUNTED,)),
    "process_state": Bug(_add_side_effect(_change_process_state), (COUNTED,)),
    "unused_metrics": Bug(
        lambda result, _: replace(result, metrics={"recall": [0.5], "auc": None}), (COUNTED,)
    ),
    "float32_count": Bug(
        lambda result, _: replace(result, sample_count=np.float32(result.sample_count)), (COUNTED,)
    ),
    "flipped_cache_bit": Bug(
        _add_side_effect(lambda path: _damage_cached_model(path, should_truncate=False)), (COUNTED,)
    ),
    "truncated_cache": Bug(
        _add_side_effect(lambda path: _damage_cached_model(path, should_truncate=True)), (COUNTED,)
    ),
}


def train(model: Arrays, context: TrainContext) -> TrainResult:
    directory, bug_name = context.data_directory, None
    assert directory is not None
    if (request_path := directory / BUG_REQUEST_NAME).exists():
        bug_name = request_path.read_text()
        request_path.unlink()
    call = {"version": context.version, "base_digest": compute_model_digest(model), "bug": bug_name}
    with (directory / CALL_LOG_NAME).open("a") as file:
        file.write(json.dumps(call) + "\n")
    time.sleep(TRAINING_SECONDS)
    result = compute_result(model, context.site_id, context.version)
    return BUGS[bug_name].apply(result, directory) if bug_name else result
