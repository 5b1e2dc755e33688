import subprocess
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import save_file

from tests.support.commands import COMMAND

TRAINER = """
import numpy as np
from secagg import TrainResult

RESULTS = {"1": ([1, -2], 1000), "2": ([3, 0], 3000), "3": ([-1, 4], 6000), "4": ([7, 7], 5000)}

def train(model, context):
    values, sample_count = RESULTS[context.site_id[-1]]
    model["weight"] += np.float32(values)
    return TrainResult(model=model, sample_count=sample_count)
"""


@pytest.fixture
def start_command(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    save_file({"weight": np.zeros(2, np.float32)}, "model.safetensors")
    Path("trainer.py").write_text(TRAINER)
    processes = []

    def start_process(*arguments, **options):
        processes.append(subprocess.Popen([*COMMAND, *map(str, arguments)], **options))
        return processes[-1]

    yield start_process
    for process in processes:
        process.kill()
        process.wait()
