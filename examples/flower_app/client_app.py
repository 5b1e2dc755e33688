"""A Flower ClientApp for logistic regression, with the Message API. It does not import secagg."""

import numpy as np
from flwr.app import ArrayRecord, Context, Message, MetricRecord, RecordDict
from flwr.clientapp import ClientApp

app = ClientApp()


def load_records(node_id):
    """Replace this with the site's own data."""
    features = np.random.default_rng(node_id).normal(size=(1000, 3))
    return features, features @ [2.0, -1.0, 0.5] > 0


@app.train()
def train(message: Message, context: Context) -> Message:
    features, labels = load_records(context.node_id)
    (weight,) = message.content["arrays"].to_numpy_ndarrays()
    for _ in range(context.run_config["local-epochs"]):
        probabilities = 1 / (1 + np.exp(-features @ weight))
        weight = weight - features.T @ (probabilities - labels) / len(labels)
    loss = -np.log(np.where(labels, probabilities, 1 - probabilities)).mean()
    metrics = MetricRecord({"loss": float(loss), "num-examples": len(labels)})
    content = RecordDict({"arrays": ArrayRecord([weight]), "metrics": metrics})
    return Message(content, reply_to=message)


@app.evaluate()
def evaluate(message: Message, context: Context) -> Message:
    features, labels = load_records(context.node_id + 1)  # Held-out records.
    (weight,) = message.content["arrays"].to_numpy_ndarrays()
    accuracy = float(np.mean((features @ weight > 0) == labels))
    metrics = MetricRecord({"accuracy": accuracy, "num-examples": len(labels)})
    return Message(RecordDict({"metrics": metrics}), reply_to=message)
