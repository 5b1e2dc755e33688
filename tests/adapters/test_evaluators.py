import numpy as np
import pytest

from secagg import Ratio, TrainContext
from secagg.adapters import flower as flower_adapter
from secagg.adapters.flower_values import convert_to_model
from secagg.errors import ConfigurationError
from secagg.protocol.evaluation import compute_metrics, encode_metrics, join_model_metrics
from secagg.protocol.task_values import decode_sums
from tests.support.extras import import_extra

torch = import_extra("torch")
pytorch_adapter = import_extra("secagg.adapters.pytorch")
flower = import_extra("flwr.app")
flower_client = import_extra("flwr.client")
strategy_utils = import_extra("flwr.serverapp.strategy.strategy_utils")
CONTEXT = TrainContext("site-1", 20, 0.0)
MODEL = convert_to_model({"0": np.array([2.0, 3.0])})


def sum_metrics(results):
    encoded = [join_model_metrics([encode_metrics(item)]) for item in results]
    size = len(encoded[0].data)
    total = sum(int.from_bytes(item.data, "little") for item in encoded) % 256**size
    return compute_metrics(decode_sums(encoded[0].layout, total.to_bytes(size, "little")), 0)


class Client(flower_client.NumPyClient):
    def __init__(self, count):
        self.count = count

    def evaluate(self, parameters, config):
        loss = float(parameters[0].sum()) / self.count if self.count else float("nan")
        return loss, self.count, {"round": config["server_round"], "device": "cpu"}


@pytest.mark.parametrize("wrap", [lambda item: item, lambda item: lambda context: item.to_client()])
def test_numpy_client_is_weighted_by_its_examples(wrap):
    evaluators = [flower_adapter.create_evaluator(wrap(Client(count))) for count in (1, 4, 0)]

    metrics = sum_metrics([evaluate(MODEL, CONTEXT) for evaluate in evaluators])

    assert metrics == {"loss": 2.0, "num_examples": 5, "round": 20.0}


def test_client_without_evaluate_is_refused():
    client = type("TrainingClient", (flower_client.NumPyClient,), {})()

    with pytest.raises(ConfigurationError, match="TrainingClient does not implement evaluate"):
        flower_adapter.create_evaluator(client)
    with pytest.raises(RuntimeError, match="evaluate returned status"):
        flower_adapter.create_evaluator(lambda context: client.to_client())(MODEL, CONTEXT)


def test_app_matches_flower_and_reads_the_state_of_its_training(tmp_path):
    app, replies = flower_client.ClientApp(), []
    context = TrainContext("site-1", 20, 0.0, tmp_path)

    @app.train()
    def train(message, context):
        context.state["local"] = flower.ConfigRecord({"bias": 0.5})
        content = {"arrays": message.content["arrays"]}
        content["metrics"] = flower.MetricRecord({"num-examples": 1})
        return flower.Message(flower.RecordDict(content), reply_to=message)

    @app.evaluate()
    def evaluate(message, context):
        assert message.content["config"]["server-round"] == 20
        count, [weight] = context.node_config["count"], message.content["arrays"].values()
        metrics = {"num-examples": count, "errors": (weight.numpy() / count).tolist()}
        metrics["bias"] = context.state.pop("local")["bias"]
        replies.append(flower.RecordDict({"metrics": flower.MetricRecord(metrics)}))
        return flower.Message(replies[-1], reply_to=message)

    flower_adapter.create_trainer(app)(MODEL, context)
    metrics = sum_metrics(
        flower_adapter.create_evaluator(app, node_config={"count": count})(MODEL, context)
        for count in (3, 7)
    )

    expected = strategy_utils.aggregate_metricrecords(replies, "num-examples")
    assert metrics.pop("num-examples") == 10
    assert metrics == {name: pytest.approx(value) for name, value in expected.items()}


def test_module_is_evaluated_with_its_trained_excluded_entries(tmp_path):
    def create_module():
        module = torch.nn.Sequential(torch.nn.Linear(1, 1), torch.nn.Dropout(0.99))
        torch.nn.init.zeros_(module[0].bias)
        return module

    def fit(module, context):
        module[0].bias.data.fill_(10)
        return 1

    def measure(module, context):
        output = module(torch.ones(1))
        assert not output.requires_grad
        return {"mean": Ratio(output.sum().bfloat16(), torch.tensor(2))}

    context, exclude = TrainContext("site-1", 0, 0.0, tmp_path), ["0.bias"]
    models = [{"0.weight": np.full((1, 1), value, np.float32)} for value in (2, 4)]
    evaluate = pytorch_adapter.create_evaluator(create_module(), measure, exclude=exclude)
    assert sum_metrics([evaluate(models[0], context)]) == {"mean": 1.0}
    pytorch_adapter.create_trainer(create_module(), fit, exclude=exclude)(models[0], context)

    assert [sum_metrics([evaluate(item, context)])["mean"] for item in models] == [6.0, 7.0]
