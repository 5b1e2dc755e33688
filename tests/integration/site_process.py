"""The trainer module of `secagg site run` in these tests.

As a program, `DIRECTORY STEP:SIGNAL` runs a site that sends itself the signal at that step of its
first main run.
"""

import os
import random
import signal
import sys
import time
from pathlib import Path

import uvloop

from secagg.configuration import ClientDirectory
from secagg.site.agent import SiteAgent
from secagg.site.training import TrainerRunner
from tests.integration.base_case import train
from tests.integration.steps import StepObserver


def train_with_delay(model, context):
    time.sleep(random.Random(f"{context.site_id}/{context.version}").uniform(0, 0.03))
    return train(model, context)


def block(model, context):
    print("trainer is blocked", flush=True)
    time.sleep(3600)


if __name__ == "__main__":
    step, signal_name = sys.argv[2].split(":")
    observer = StepObserver(step, lambda: os.kill(os.getpid(), signal.Signals[signal_name]))
    directory = ClientDirectory(Path(sys.argv[1]))
    uvloop.run(SiteAgent(directory, TrainerRunner(train).produce_update, observer=observer).run())
