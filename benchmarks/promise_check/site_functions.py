"""The trainers, the task and the evaluators of a site. Each records its calls.

`record.py site` passes its options as JSON in the environment variable OPTIONS_VARIABLE.
"""

import json
import os
import time
from functools import partial
from pathlib import Path

import workload

from secagg import Ratio, TrainResult

OPTIONS_VARIABLE = "PROMISE_CHECK_OPTIONS"


def append_event(path, event, **fields):
    with path.open("a") as file:
        file.write(json.dumps({"event": event, "time": time.time(), **fields}) + "\n")


def load_options():
    return json.loads(os.environ[OPTIONS_VARIABLE])


def record_call(event, context, **fields):
    """Each function has its own process and file, so lines never interleave."""
    name = "-".join([context.site_id, event, fields.get("job", "")])
    path = Path(load_options()["output"]) / f"{name}.jsonl"
    append_event(path, event, client=context.site_id, config=dict(context.config), **fields)


def train_job(job, model, context):
    options, site_id, version = load_options(), context.site_id, context.version
    trained, sample_count = workload.train_model(job, model, site_id, version, options["seed"])
    record_call("train", context, job=job, version=version, model_hash=workload.hash_model(model))
    time.sleep(options["training_seconds"])
    bug = workload.get_bug(workload.get_site_index(site_id), version)
    trained, sample_count = workload.apply_bug(bug, trained, sample_count)
    return TrainResult(model=trained, sample_count=sample_count)


def evaluate_model(job, model, context):
    record_call("evaluator_call", context, job=job, version=context.version)
    fingerprint = workload.compute_fingerprint(model)
    terms = workload.compute_evaluation_terms(job, context.site_id, fingerprint)
    return {"score": Ratio(*terms), "membership": 1 << workload.get_site_index(context.site_id)}


def compute_totals(context):
    record_call("task_call", context)
    time.sleep(load_options()["training_seconds"])
    return workload.compute_task_values(context.site_id, context.config["request_number"])


train_default, train_momentum, train_private = (partial(train_job, job) for job in workload.JOBS)
evaluate_default, evaluate_momentum = (
    partial(evaluate_model, job) for job in workload.EVALUATED_JOBS
)
