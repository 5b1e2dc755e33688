"""A Flower client for logistic regression. It does not import secagg."""

import numpy as np
from flwr.client import NumPyClient


class LogisticClient(NumPyClient):
    def __init__(self):
        # Replace this with the site's own data.
        self.features = np.random.default_rng().normal(size=(1000, 3))
        self.labels = self.features @ [2.0, -1.0, 0.5] > 0.3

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
