"""The task functions of `secagg site run` in the tests of tasks."""

import time

import numpy as np


def create_statistics(site_id):
    number = int(site_id.rsplit("-", 1)[-1])
    return {"count": 2**55 + number, "sales": np.array([0.1 * number, -1e-20 * number, 1e30])}


def get_statistics(context):
    time.sleep(context.config.get("seconds", 0))
    if context.site_id == context.config.get("failing_site"):
        return {"count": 1, "sales": np.full(3, np.nan)}
    if context.site_id == context.config.get("reshaping_site"):
        return {"count": 1, "sales": np.zeros(4)}
    return create_statistics(context.site_id)
