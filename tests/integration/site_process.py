"""The trainer module of `secagg site run` in these tests. SITE_FAULT is `STEP:SIGNAL`, a signal
that the process sends to itself at that step of its first main run."""

import os
import random
import signal
import time

from secagg.site import api
from secagg.site.agent import SiteAgent
from tests.integration.base_case import train
from tests.integration.steps import StepObserver


def train_with_delay(model, context):
    time.sleep(random.Random(f"{context.site_id}/{context.version}").uniform(0, 0.03))
    return train(model, context)


def block(model, context):
    print("trainer is blocked", flush=True)
    time.sleep(3600)


if fault := os.environ.get("SITE_FAULT"):
    step, signal_name = fault.split(":")
    observer = StepObserver(step, lambda: os.kill(os.getpid(), signal.Signals[signal_name]))
    api.SiteAgent = lambda *arguments, **options: SiteAgent(
        *arguments, **options | {"observer": observer}
    )
