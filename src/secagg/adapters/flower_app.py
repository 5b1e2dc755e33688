"""A Flower `ClientApp` as a trainer or an evaluator. Requires the extra `flower`.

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
    Config,
    ConfigSource,
    convert_metrics,
    convert_to_arrays,
    convert_trained_arrays,
    convert_trained_list,
    create_evaluation_config,
    create_round_config,
    weight_metrics,
)
from secagg.errors import ConfigurationError
from secagg.site.trainer_state import FLOWER_STATE_NAME, StateFile
from secagg.site.training import InvalidResultError, TrainContext, Trainer, TrainResult

UserConfig = Mapping[str, bool | float | int | str]

_RUN_ID = 1
_SERVER_NODE_ID = 1
_MESSAGE_TTL_SECONDS = 365 * 86400  # The site enforces the deadline.
_SAMPLE_COUNT_KEY = "num-examples"


class _AppCaller:
    def __init__(
        self, app_or_client_fn: Callable[..., Any], run_config: UserConfig, node_config: UserConfig
    ) -> None:
        self._app = (
            app_or_client_fn
            if isinstance(app_or_client_fn, ClientApp)
            else ClientApp(client_fn=app_or_client_fn)
        )
        self._run_config = run_config
        self._node_config = node_config
        self.uses_client_fn = self._app._call is not None  # Flower has no public accessor.
        self.round_keys = (
            ["server_round", "current_round"] if self.uses_client_fn else ["server-round"]
        )

    def call_app(
        self,
        message_type: str,
        arrays: Arrays,
        config: Config,
        state: RecordDict,
        context: TrainContext,
    ) -> tuple[RecordDict, RecordDict]:
        """Return the reply's content, and the app's state after the call."""
        app_context = Context(
            run_id=_RUN_ID,
            node_id=int.from_bytes(hashlib.sha256(context.site_id.encode()).digest()[:7]),
            node_config=dict(self._node_config),
            state=state,
            run_config={**self._run_config, **context.config},
        )
        prefix = "fitins" if message_type == "train" else "evaluateins"
        content = RecordDict()
        arrays_key = f"{prefix}.parameters" if self.uses_client_fn else "arrays"
        content[arrays_key] = create_array_record(arrays)
        content[f"{prefix}.config" if self.uses_client_fn else "config"] = ConfigRecord({**config})
        message = _create_message(message_type, content, app_context.node_id, context)
        reply = self._app(message, app_context)
        if not isinstance(reply, Message):
            raise InvalidResultError(f"the app returned {type(reply).__name__}, expected a Message")
        if reply.has_error():
            raise RuntimeError(f"the app replied with an error: {reply.error.reason}")
        return reply.content, app_context.state


def create_app_trainer(
    app_or_client_fn: Callable[..., Any],
    config: ConfigSource,
    run_config: UserConfig,
    node_config: UserConfig,
) -> Trainer:
    caller = _AppCaller(app_or_client_fn, run_config, node_config)
    uses_client_fn = caller.uses_client_fn
    state_file = StateFile(FLOWER_STATE_NAME)

    def train(model: dict[str, NDArray[Any]], context: TrainContext) -> TrainResult:
        base = convert_to_arrays(model)
        state = CallState(state_file, context)
        values = create_round_config(caller.round_keys, config, context)
        content, new_state = caller.call_app("train", base, values, state.records, context)
        read_reply = _read_fit_reply if uses_client_fn else _read_train_reply
        record, sample_count, metrics = read_reply(content)
        if uses_client_fn:
            trained = convert_trained_list(record.to_numpy_ndarrays(), base)
        else:
            trained = convert_trained_arrays(
                {key: array.numpy() for key, array in record.items()}, base
            )
        state.save_result(new_state, trained)
        return TrainResult(trained, sample_count, convert_metrics(metrics))

    return train


def create_app_evaluator(
    app_or_client_fn: Callable[..., Any],
    config: ConfigSource,
    run_config: UserConfig,
    node_config: UserConfig,
) -> Callable[[dict[str, NDArray[Any]], TrainContext], dict[str, Any]]:
    """The app reads the state that its training saved, and its changes to that are discarded."""
    caller = _AppCaller(app_or_client_fn, run_config, node_config)

    def evaluate(model: dict[str, NDArray[Any]], context: TrainContext) -> dict[str, Any]:
        state = CallState(StateFile(FLOWER_STATE_NAME), context).records
        values = create_evaluation_config(caller.round_keys, config, context)
        content, _ = caller.call_app("evaluate", convert_to_arrays(model), values, state, context)
        if not caller.uses_client_fn:
            if len(content.metric_records) != 1:
                raise InvalidResultError(
                    f"the reply has the MetricRecords {list(content.metric_records)}, expected one"
                )
            return weight_metrics(_SAMPLE_COUNT_KEY, *_read_metric_record(content))
        _require_success("evaluate", content.config_records["evaluateres.status"])
        return weight_metrics(
            "num_examples",
            content.metric_records["evaluateres.num_examples"]["num_examples"],
            {
                **content.config_records["evaluateres.metrics"],
                **content.metric_records["evaluateres.loss"],
            },
        )

    return evaluate


def create_array_record(arrays: Arrays) -> ArrayRecord:
    record = ArrayRecord()
    for key, array in arrays.items():
        if array.dtype.kind == "V":
            raise ConfigurationError(f"array {key!r} has dtype {array.dtype}, which Flower lacks")
        record[key] = Array(array)
    return record


def _create_message(
    message_type: str, content: RecordDict, node_id: int, context: TrainContext
) -> Message:
    metadata = Metadata(
        run_id=_RUN_ID,
        message_id=f"version-{context.version}",
        src_node_id=_SERVER_NODE_ID,
        dst_node_id=node_id,
        reply_to_message_id="",
        group_id=str(context.version + (message_type == "train")),
        created_at=time.time(),
        ttl=_MESSAGE_TTL_SECONDS,
        message_type=message_type,
    )
    # The public overloads need the task identity of a running ServerApp.
    arguments: dict[str, Any] = {"content": content, "metadata": metadata}
    return Message(**arguments)


def _require_success(method_name: str, status: ConfigRecord) -> None:
    if status["code"] != 0:
        raise RuntimeError(
            f"{method_name} returned status {status['code']!r}: {status['message']!r}"
        )


def _read_fit_reply(content: RecordDict) -> tuple[ArrayRecord, Any, Mapping[str, Any]]:
    _require_success("fit", content.config_records["fitres.status"])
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
    (record,) = content.array_records.values()
    return record, *_read_metric_record(content)


def _read_metric_record(content: RecordDict) -> tuple[Any, Mapping[str, Any]]:
    """Return the number of examples, and the other entries of the only MetricRecord."""
    (metric_record,) = content.metric_records.values()
    metrics = dict(metric_record)
    if _SAMPLE_COUNT_KEY not in metrics:
        raise InvalidResultError(f"the reply's MetricRecord lacks {_SAMPLE_COUNT_KEY!r}")
    return metrics.pop(_SAMPLE_COUNT_KEY), metrics
