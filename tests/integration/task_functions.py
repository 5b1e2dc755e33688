"""The task functions of `secagg site run` in the tests of tasks."""

import os
import time

import numpy as np

from secagg import Ratio

HISTOGRAM_SIZE = 90_000


def create_statistics(site_id):
    number = int(site_id.rsplit("-", 1)[-1])
    return {"count": 2**55 + number, "sales": np.array([0.1 * number, -1e-20 * number, 1e30])}


def create_histogram(site_id):
    number = int(site_id.rsplit("-", 1)[-1])
    return np.random.default_rng(number).integers(0, 10 * number, HISTOGRAM_SIZE)


def get_histogram(context):
    if context.site_id == context.config.get("failing_site"):
        return {"histogram": np.full(HISTOGRAM_SIZE, np.nan)}
    while not os.path.exists(context.config.get("awaited_path", "/")):
        time.sleep(0.05)
    return {"histogram": create_histogram(context.site_id), context.site_id: 1}


def evaluate(model, context):
    return {"error": Ratio(30.0, 100), "days": 100}


def get_statistics(context):
    time.sleep(context.config.get("seconds", 0))
    if context.site_id == context.config.get("failing_site"):
        return {"count": 1, "sales": np.full(3, np.nan)}
    if context.site_id == context.config.get("reshaping_site"):
        return {"count": 1, "sales": np.zeros(4)}
    return create_statistics(context.site_id)
