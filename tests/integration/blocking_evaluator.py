"""An evaluator that waits for as long as a file exists."""

import os
import time
from pathlib import Path

PATH_VARIABLE = "SECAGG_TEST_BLOCKING_PATH"


def evaluate(model, context):
    path = Path(os.environ[PATH_VARIABLE])
    path.with_name(f"{context.site_id}.started").touch()
    while path.exists():
        time.sleep(0.05)
    return {"first": float(model["weight"][0])}
