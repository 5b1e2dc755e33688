"""The quickstart's own commands on three replicas, with dropouts and a killed leader."""

import contextlib
import json
import os
import re
import runpy
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import psutil
import pytest

from secagg import Client, TrainContext
from tests.support.commands import read_json_output
from tests.support.replica_group import wait_until
from tests.support.votes import wait_for_all_votes

REPOSITORY_PATH = Path(__file__).parents[2]
STORE = runpy.run_path(REPOSITORY_PATH / "examples/store_forecast/store.py")
END_MARKER = "end of block"


class Shell:
    """One Bash process that runs the section's code blocks in their order."""

    def __init__(self, home_path):
        text = (REPOSITORY_PATH / "docs/quickstart.md").read_text()
        section = text.partition("Find the better model")[2].partition("\n## ")[0]
        self.blocks = re.findall(r"```sh\n(.*?)```", section, re.DOTALL)
        search_path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
        self.process = subprocess.Popen(
            ["timeout", "600", "bash", "-e"],
            cwd=REPOSITORY_PATH,
            env=os.environ | {"HOME": str(home_path), "PATH": search_path},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )

    def start_block(self):
        self.process.stdin.write(f"{{\n{self.blocks.pop(0)}}} < /dev/null\necho {END_MARKER}\n")
        self.process.stdin.flush()

    def read_output(self):
        lines = []
        while (line := self.process.stdout.readline()) != f"{END_MARKER}\n":
            assert line, f"a command failed after {''.join(lines)}"
            lines.append(line)
        return "".join(lines)

    def run_block(self):
        self.start_block()
        return self.read_output()

    def list_processes(self, *name):
        """Return the descendants with an argument that ends with `name`, and their descendants."""
        processes = []
        for process in psutil.Process(self.process.pid).children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                if not name or any(item.endswith(name) for item in process.cmdline()):
                    processes += [process, *process.children(recursive=True)]
        return list(dict.fromkeys(processes))


def send_signal(processes, signal_number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


@pytest.fixture
def shell(tmp_path):
    shell = Shell(tmp_path)
    with shell.process:
        # The shell's exit would leave its background processes without their parent.
        shell.process.stdin.write("trap 'exec >&-; read' EXIT\n")
        yield shell
        send_signal(shell.list_processes(), signal.SIGKILL)


def compute_wape(model, site_ids):
    error_sum = sales_sum = 0
    for features, sales in map(STORE["load_days"], site_ids):
        scaled = (features[-28:] - model["features.mean"]) / model["features.scale"]
        error_sum += np.abs(scaled @ model["weight"] + model["bias"] - sales[-28:]).sum()
        sales_sum += sales[-28:].sum()
    return error_sum / sales_sum


def train_in_plaintext(model, survivor_sets, learning_rate):
    for site_ids in survivor_sets:
        results = [
            STORE["train"](
                {name: values.copy() for name, values in model.items()},
                TrainContext(site_id, 0, 0.0, config={"learning_rate": learning_rate}),
            )
            for site_id in site_ids
        ]
        counts = [item.sample_count for item in results]
        model = {
            name: np.average([item.model[name] for item in results], 0, counts) for name in model
        }
    return model


def test_quickstart_matches_plaintext_with_dropouts_and_a_killed_leader(shell, tmp_path):
    path = tmp_path / "stores/federation"
    shell.run_block()
    groups = [item["site_ids"] for item in read_json_output("task", "groups", path)]
    [counted_ids] = [group for group in groups if "site-1" in group]
    [other_ids] = [group for group in groups if "site-1" not in group]
    send_signal(shell.list_processes(f"sites/{other_ids[0]}"), signal.SIGKILL)

    shell.run_block()
    statistics = json.loads((tmp_path / "stores/statistics.json").read_text())
    features = np.concatenate([STORE["load_days"](item)[0][:-28] for item in counted_ids])
    assert statistics["site_ids"] == counted_ids
    assert statistics["sums"]["days"] == len(features)
    initial = {"features.mean": features.mean(0), "features.scale": features.std(0)}
    initial |= {"weight": np.zeros(3), "bias": np.zeros(1)}

    shell.run_block()
    models = {}
    for job, learning_rate in [("default", 0.02), ("fast", 0.2)]:
        versions = read_json_output("model", "list", path, "--job", job)
        survivor_sets = [item["survivors"] for item in versions[1:]]
        assert len(survivor_sets) == 6
        assert not any(other_ids[0] in site_ids for site_ids in survivor_sets)
        models[job] = Client(path, job=job).load_model(6)
        for name, expected in train_in_plaintext(initial, survivor_sets, learning_rate).items():
            np.testing.assert_allclose(models[job][name], expected, rtol=1e-3, atol=1e-3)
    client = Client(path, job="fast")
    wait_until(
        lambda: 6 in [item.models[0].version for item in client.list_evaluations()],
        "version 6 is evaluated",
    )

    wait_for_all_votes(path)
    # Stopped functions keep the evaluation open while its leader is killed.
    functions = shell.list_processes("sites/site-1")[1:]
    send_signal(functions, signal.SIGSTOP)
    shell.start_block()
    wait_until(lambda: read_json_output("status", path)["open_tasks"], "the evaluation is open")
    leader = read_json_output("status", path)["leader"]
    send_signal(shell.list_processes(f"coordinators/{leader}"), signal.SIGKILL)
    send_signal(functions, signal.SIGCONT)
    table = shell.read_output()
    wapes = {job: compute_wape(model, counted_ids) for job, model in models.items()}
    for job, wape in wapes.items():
        assert re.search(rf"^{job}=6 +6 +84 +{wape:.6g}$", table, re.MULTILINE), table
    assert wapes["fast"] < wapes["default"] / 2
    assert read_json_output("status", path)["leader"] != leader

    output = shell.run_block()
    best = models["fast"]
    scaled = ([3.0, 0, 4000] - best["features.mean"]) / best["features.scale"]
    assert f"day 1: {scaled @ best['weight'] + best['bias'][0]:.2f} units" in output
    scheduled = [item for item in client.list_evaluations() if item.is_scheduled]
    # A version is skipped while the evaluation of an earlier one is open.
    assert {6} <= {item.models[0].version for item in scheduled} <= {2, 4, 6}
    for item in scheduled:
        expected = compute_wape(client.load_model(item.models[0].version), item.site_ids)
        assert item.models[0].metrics["wape"] == pytest.approx(expected, rel=1e-9)
    assert shell.blocks == []
