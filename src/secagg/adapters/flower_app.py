"""A Flower `ClientApp` as a trainer. Requires the extra `flower`.

The app receives the message that Flower's `FedAvg` sends, so its mods and its lifespan run too.
"""

import hashlib
import time
from collections.abc import Callable, Mapping
from typing import Any, cast

from flwr.app import Array, ArrayRecord, ConfigRecord, Context, Message, Metadata, RecordDict
from flwr.client import ClientApp
from flwr.common import serde
from flwr.proto import recorddict_pb2
from numpy.typing import NDArray

from secagg.adapters.flower_values import (
    Arrays,
    ConfigSource,
    convert_metrics,
    convert_to_arrays,
    convert_trained_arrays,
    convert_trained_list,
    create_round_config,
)
from secagg.adapters.local_state import (
    StateFile,
    ValueCounts,
    count_array_values,
    require_finite_model,
    require_no_divergence,
)
from secagg.errors import ConfigurationError
from secagg.site.training import InvalidResultError, TrainContext, Trainer, TrainResult

UserConfig = Mapping[str, bool | float | int | str]

_RUN_ID = 1
_SERVER_NODE_ID = 1
_MESSAGE_TTL_SECONDS = 365 * 86400  # The site enforces the deadline.
_SAMPLE_COUNT_KEY = "num-examples"
_FALLBACK_KEY = "secagg.fallback"
"""In the file only: the state before the last call, if that call added NaN or infinity."""


def create_app_trainer(
    app_or_client_fn: Callable[..., Any],
    config: ConfigSource,
    run_config: UserConfig,
    node_config: UserConfig,
) -> Trainer:
    app = (
        app_or_client_fn
        if isinstance(app_or_client_fn, ClientApp)
        else ClientApp(client_fn=app_or_client_fn)
    )
    uses_client_fn = app._call is not None  # Flower has no public accessor.
    state_file = StateFile("flower-state.bin")

    def train(model: dict[str, NDArray[Any]], context: TrainContext) -> TrainResult:
        base = convert_to_arrays(model)
        saved_state = state_file.read_state(context.data_directory) or b""
        app_context = Context(
            run_id=_RUN_ID,
            node_id=int.from_bytes(hashlib.sha256(context.site_id.encode()).digest()[:7]),
            node_config=dict(node_config),
            state=serde.recorddict_from_proto(recorddict_pb2.RecordDict.FromString(saved_state)),
            run_config={**run_config, **context.config},
        )
        fallback = app_context.state.config_records.pop(_FALLBACK_KEY, None)
        initial_state = saved_state if fallback is None else _serialize_state(app_context.state)
        value_counts = _count_values(app_context.state)
        content = _create_content(base, config, context, uses_client_fn)
        reply = app(_create_message(content, app_context.node_id, context), app_context)
        if not isinstance(reply, Message):
            raise InvalidResultError(f"the app returned {type(reply).__name__}, expected a Message")
        if reply.has_error():
            raise RuntimeError(f"the app replied with an error: {reply.error.reason}")
        read_reply = _read_fit_reply if uses_client_fn else _read_train_reply
        record, sample_count, metrics = read_reply(reply.content)
        if uses_client_fn:
            trained = convert_trained_list(record.to_numpy_ndarrays(), base)
        else:
            trained = convert_trained_arrays(
                {key: array.numpy() for key, array in record.items()}, base
            )
        if (state := _serialize_state(app_context.state)) != saved_state:
            try:
                require_finite_model(trained)
            except InvalidResultError:
                if fallback is not None:
                    state_file.write_state(context.data_directory, cast(bytes, fallback["state"]))
                raise
            new_counts = _count_values(app_context.state)
            overwritten_counts = {
                name: counts
                for name, counts in new_counts.items()
                if counts.size == value_counts.get(name, ValueCounts()).size
            }
            require_no_divergence(value_counts, overwritten_counts)
            # A new or resized array may be a diverged layer, or cached records with NaN for missing
            # values. The result of the next call tells them apart.
            if _list_non_finite_names(new_counts) - _list_non_finite_names(value_counts):
                app_context.state[_FALLBACK_KEY] = ConfigRecord({"state": initial_state})
                state = _serialize_state(app_context.state)
            state_file.write_state(context.data_directory, state)
        return TrainResult(trained, sample_count, convert_metrics(metrics))

    return train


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


def create_array_record(arrays: Arrays) -> ArrayRecord:
    record = ArrayRecord()
    for key, array in arrays.items():
        if array.dtype.kind == "V":
            raise ConfigurationError(f"array {key!r} has dtype {array.dtype}, which Flower lacks")
        record[key] = Array(array)
    return record


def _create_content(
    base: Arrays, config: ConfigSource, context: TrainContext, uses_client_fn: bool
) -> RecordDict:
    if uses_client_fn:
        arrays_key, config_key = "fitins.parameters", "fitins.config"
        round_keys = ["server_round", "current_round"]
    else:
        arrays_key, config_key, round_keys = "arrays", "config", ["server-round"]
    content = RecordDict()
    content[arrays_key] = create_array_record(base)
    content[config_key] = ConfigRecord({**create_round_config(round_keys, config, context)})
    return content


def _create_message(content: RecordDict, node_id: int, context: TrainContext) -> Message:
    metadata = Metadata(
        run_id=_RUN_ID,
        message_id=f"version-{context.version}",
        src_node_id=_SERVER_NODE_ID,
        dst_node_id=node_id,
        reply_to_message_id="",
        group_id=str(context.version + 1),
        created_at=time.time(),
        ttl=_MESSAGE_TTL_SECONDS,
        message_type="train",
    )
    # The public overloads need the task identity of a running ServerApp.
    arguments: dict[str, Any] = {"content": content, "metadata": metadata}
    return Message(**arguments)


def _read_fit_reply(content: RecordDict) -> tuple[ArrayRecord, Any, Mapping[str, Any]]:
    status = content.config_records["fitres.status"]
    if status["code"] != 0:
        raise RuntimeError(f"fit returned status {status['code']!r}: {status['message']!r}")
    return (
        content.array_records["fitres.parameters"],
        content.metric_records["fitres.num_examples"]["num_examples"],
        content.config_records["fitres.metrics"],
    )


def _read_train_reply(content: RecordDict) -> tuple[ArrayRecord, Any, Mapping[str, Any]]:
    if len(content.array_records) != 1 or len(content.metric_records) != 1:
        raise InvalidResultError(
            f"the reply has the ArrayRecords {list(content.array_records)} and the MetricRecords "
            f"{list(content.metric_records)}, expected one of each"
        )
    (record,), (metric_record,) = content.array_records.values(), content.metric_records.values()
    metrics = dict(metric_record)
    if _SAMPLE_COUNT_KEY not in metrics:
        raise InvalidResultError(f"the reply's MetricRecord lacks {_SAMPLE_COUNT_KEY!r}")
    return record, metrics.pop(_SAMPLE_COUNT_KEY), metrics
