"""When a second process is imported beside a trainer's replacement, and when it ends."""

import asyncio
import json
import os
import shutil
import subprocess
import sys
from types import SimpleNamespace

import psutil
import pytest

from secagg import TrainContext
from secagg.site.processes import trainer_child
from secagg.site.processes.trainer_child import TrainerChild
from secagg.site.processes.trainer_client import TrainerClient
from secagg.site.processes.trainer_options import TrainerCommand
from secagg.site.trainers.state_store import StateStore
from secagg.site.training import TrainerError
from tests.integration.deployment import REPOSITORY_PATH
from tests.integration.test_trainer_restarts import TRAINER_MODULE, list_events
from tests.site.test_trainer_channel import BASE
from tests.support.polling import wait_until

START_WITHOUT_PERMISSION_SCRIPT = """
import asyncio, os, pathlib, sys
from types import SimpleNamespace

from secagg.site.processes.trainer_child import TrainerChild
from secagg.site.processes.trainer_options import TrainerCommand

async def start_trainer(path):
    config = SimpleNamespace(name="site-1")
    directory = SimpleNamespace(path=path, get_job_directory=lambda _: path, config=config)
    async with TrainerChild(directory, TrainerCommand("deployed:train")).start():
        pass

os.chmod(".", 0)
asyncio.run(start_trainer(pathlib.Path(sys.argv[1])))
"""


@pytest.mark.parametrize(
    ("import_seconds", "has_memory", "failure_count", "expected_import_count"),
    [
        pytest.param(400, True, 1, 2, id="one_failure"),
        pytest.param(400, True, 2, 4, id="standby_is_discarded"),
        pytest.param(400, True, 3, 4, id="standby_takes_over"),
        pytest.param(200, True, 2, 3, id="fast_import"),
        pytest.param(400, False, 2, 3, id="no_memory"),
    ],
)
def test_standby_starts_only_if_slow_replacements_fail_too(
    import_seconds, has_memory, failure_count, expected_import_count, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY_PATH), prepend=os.pathsep)
    monkeypatch.setattr(
        psutil, "virtual_memory", lambda: SimpleNamespace(available=has_memory << 50)
    )
    plan = {"faults": dict.fromkeys(range(failure_count), "exception")}
    (tmp_path / "plan.json").write_text(json.dumps(plan))
    (trainer_directory := tmp_path / "trainer").mkdir()
    config = SimpleNamespace(name="site-1")
    directory = SimpleNamespace(path=tmp_path, get_job_directory=lambda _: tmp_path, config=config)
    child = TrainerChild(directory, TrainerCommand(f"{TRAINER_MODULE}:train"))

    def list_import_ids():
        return [event["process_id"] for event in list_events(tmp_path, "is_import")]

    async def script():
        async with child.start() as process:
            child._import_seconds = import_seconds
            client = TrainerClient(process, lambda: 600, StateStore(tmp_path))
            *failing_contexts, context = (
                TrainContext("site-1", version, 1e12, trainer_directory)
                for version in range(failure_count + 1)
            )
            for failing_context in failing_contexts:
                with pytest.raises(TrainerError, match="no records"):
                    await client.produce_update(BASE, failing_context)
            await wait_until(lambda: len(list_import_ids()) >= expected_import_count)
            assert (await client.produce_update(BASE, context)).sample_count == 1000
            await wait_until(lambda: sum(map(psutil.pid_exists, list_import_ids())) == 1)
            await client.aclose()

    asyncio.run(script())

    assert len(list_import_ids()) == expected_import_count
    assert not any(call["is_damaged"] for call in list_events(tmp_path))
    assert not any(map(psutil.pid_exists, list_import_ids()))


@pytest.mark.parametrize("deployment", ["recreated", "replaced", "renamed"])
def test_new_process_follows_a_redeployed_working_directory(deployment, tmp_path, monkeypatch):
    def deploy_application():
        (path := tmp_path / "application").mkdir()
        source = "open('imported', 'w').close()\ndef train(model, context): pass\n"
        (path / "deployed.py").write_text(source)
        return path

    monkeypatch.chdir(path := deploy_application())
    config = SimpleNamespace(name="site-1")
    directory = SimpleNamespace(path=tmp_path, get_job_directory=lambda _: tmp_path, config=config)
    child = TrainerChild(directory, TrainerCommand("deployed:train"))

    async def script():
        async with child.start():
            (path / "imported").unlink()
            if deployment == "recreated":
                shutil.rmtree(path)
            else:
                path.rename(tmp_path / "renamed")
            current_path = tmp_path / "renamed" if deployment == "renamed" else deploy_application()
            child.replace_process(600)
            await child.wait_until_ready(600)
            assert (current_path / "imported").exists()

    asyncio.run(script())


def test_process_starts_without_search_permission_on_the_working_directory(tmp_path):
    """It runs in a subprocess, because root has that permission until it drops its capabilities."""
    prefix = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []
    if prefix and (not shutil.which("setpriv") or subprocess.run([*prefix, "true"]).returncode):
        pytest.skip("setpriv cannot drop root's capabilities")
    (tmp_path / "deployed.py").write_text("def train(model, context): pass\n")
    (working_directory := tmp_path / "home").mkdir()
    environment = os.environ | {
        "PYTHONPATH": os.pathsep.join([str(tmp_path), *map(os.path.abspath, sys.path)])
    }
    command = [*prefix, sys.executable, "-c", START_WITHOUT_PERMISSION_SCRIPT, tmp_path]

    try:
        result = subprocess.run(
            command, cwd=working_directory, env=environment, capture_output=True, timeout=120
        )
    finally:
        working_directory.chmod(0o700)

    assert result.returncode == 0, result.stderr.decode()


def test_memory_for_a_standby_is_within_the_limit_of_the_control_group(monkeypatch):
    monkeypatch.setattr(trainer_child, "get_usable_memory_size", lambda: 2**20)

    assert trainer_child._measure_available_memory() < 0
