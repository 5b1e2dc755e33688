"""The trainer of the archive's tests."""

import numpy as np

from tests.integration import base_case


def train(model, context):
    """Equal deltas would have one digest, and a node's cache could then replace a lost object."""
    if "noise" in model:
        model["noise"] += np.random.default_rng(context.version).uniform(-1, 1, 4)
    return base_case.train(model, context)
