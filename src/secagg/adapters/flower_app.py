"""A Flower `ClientApp` as a trainer. Requires the extra `flower`.

The app receives the message that Flower's `FedAvg` sends, so its mods and its lifespan run too.
"""

import hashlib
import time
from collections.abc import Callable, Mapping
from typing import Any

from flwr.app import Array, ArrayRecord, ConfigRecord, Context, Message, Metadata, RecordDict
from flwr.client import ClientApp
from numpy.typing import NDArray

from secagg.adapters.flower_state import CallState
from secagg.adapters.flower_values import (
    Arrays,
    ConfigSource,
    convert_metrics,
    convert_to_arrays,
    convert_trained_arrays,
    convert_trained_list,
    create_round_config,
)
from secagg.errors import ConfigurationError
from secagg.site.trainer_state import FLOWER_STATE_NAME, StateFile
from secagg.site.training import InvalidResultError, TrainContext, Trainer, TrainResult

UserConfig = Mapping[str, bool | float | int | str]

_RUN_ID = 1
_SERVER_NODE_ID = 1
_MESSAGE_TTL_SECONDS = 365 * 86400  # The site enforces the deadline.
_SAMPLE_COUNT_KEY = "num-examples"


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
    state_file = StateFile(FLOWER_STATE_NAME)

    def train(model: dict[str, NDArray[Any]], context: TrainContext) -> TrainResult:
        base = convert_to_arrays(model)
        state = CallState(state_file, context.data_directory)
        app_context = Context(
            run_id=_RUN_ID,
            node_id=int.from_bytes(hashlib.sha256(context.site_id.encode()).digest()[:7]),
            node_config=dict(node_config),
            state=state.records,
            run_config={**run_config, **context.config},
        )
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
        state.save_result(app_context.state, trained)
        return TrainResult(trained, sample_count, convert_metrics(metrics))

    return train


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
