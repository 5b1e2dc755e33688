"""A Flower client for logistic regression. It does not import secagg."""

import numpy as np
from flwr.client import NumPyClient


class LogisticClient(NumPyClient):
    def __init__(self):
        # Replace this with the site's own data.
        self.features = np.random.default_rng().normal(size=(1000, 3))
        self.labels = self.features @ [2.0, -1.0, 0.5] > 0.3
        self.test_features = np.random.default_rng().normal(size=(200, 3))
        self.test_labels = self.test_features @ [2.0, -1.0, 0.5] > 0.3

    def get_parameters(self, config):
        return [np.zeros(3, np.float32), np.zeros(1, np.float32)]

    def fit(self, parameters, config):
        weight, bias = parameters
        for _ in range(config["local_epochs"]):
            probabilities = 1 / (1 + np.exp(-(self.features @ weight + bias)))
            residuals = probabilities - self.labels
            weight = weight - self.features.T @ residuals / len(residuals)
            bias = bias - residuals.mean()
        loss = -np.log(np.where(self.labels, probabilities, 1 - probabilities)).mean()
        return [weight, bias], len(self.labels), {"loss": float(loss), "optimizer": "sgd"}

    def evaluate(self, parameters, config):
        weight, bias = parameters
        logits = self.test_features @ weight + bias
        loss = np.logaddexp(0, np.where(self.test_labels, -logits, logits)).mean()
        accuracy = np.mean((logits > 0) == self.test_labels)
        return float(loss), len(self.test_labels), {"accuracy": float(accuracy)}
