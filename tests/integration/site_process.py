"""The trainer module of `secagg site run` in these tests. SITE_FAULT is `STEP:SIGNAL`, a signal
that the process sends to itself at that step of its first main run."""

import os
import signal
import time

from secagg.site import agent
from tests.integration.base_case import train
from tests.integration.steps import StepObserver

__all__ = ["block", "train"]


def block(model, context):
    print("trainer is blocked", flush=True)
    time.sleep(3600)


if fault := os.environ.get("SITE_FAULT"):
    step, signal_name = fault.split(":")
    agent.SiteObserver = lambda: StepObserver(
        step, lambda: os.kill(os.getpid(), signal.Signals[signal_name])
    )
