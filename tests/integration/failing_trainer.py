"""A trainer whose faults a JSON plan selects, for `test_trainer_restarts`.

`plan.json` in the working directory has the optional keys `faults`, a fault by base version,
`import_seconds` and `import_faults`, a fault by the index of the import. Each import and each call
appends a line to `events.jsonl`. As a program, `DIRECTORY` calls `Site.run`.
"""

import json
import os
import signal
import sys
import time
from pathlib import Path

import numpy as np

import secagg
from tests.integration import base_case

PLAN = json.loads(Path("plan.json").read_text())
EVENTS_PATH = Path("events.jsonl")
process_state = {"is_damaged": False}


def record_event(**fields):
    with EVENTS_PATH.open("a") as file:
        print(json.dumps({"process_id": os.getpid(), **fields}), file=file)


def train(model, context):
    """The saved state counts the successful calls. A fault first damages it and the process."""
    call_count = int(secagg.load_state(context) or 0)
    fault = PLAN.get("faults", {}).get(str(context.version))
    record_event(
        version=context.version,
        call_count=call_count,
        previous_call_failed=context.previous_call_failed,
        **process_state,
    )
    process_state["is_damaged"] |= fault is not None
    secagg.save_state(context, b"%d" % (call_count + (1000 if fault else 1)))
    if fault == "exception":
        raise OSError("no records")
    if fault == "crash":
        signal.raise_signal(signal.SIGKILL)
    if fault == "hang":
        time.sleep(3600)
    if fault == "late_nan":
        while not Path("release").exists():
            time.sleep(0.01)
    if fault == "restart":
        raise secagg.RestartRequiredError("a failed call changed the optimizer")
    model["weight"] += {"nan": np.nan, "late_nan": np.nan, "outlier": 1e12}.get(fault, 0)
    return secagg.TrainResult(model, 0) if fault == "count" else base_case.train(model, context)


record_event(is_import=True)
import_index = EVENTS_PATH.read_text().count("is_import") - 1
import_fault = PLAN.get("import_faults", {}).get(str(import_index))
time.sleep(3600 if import_fault == "hang" else PLAN.get("import_seconds", 0))
if import_fault == "exception":
    raise OSError("the database is unavailable")

if __name__ == "__main__":
    secagg.Site(sys.argv[1]).run(train)
