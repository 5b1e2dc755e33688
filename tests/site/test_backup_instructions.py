import re
import shlex
import shutil

import pytest

from secagg import TrainContext, load_state, save_state
from secagg.configuration import get_job_directory
from secagg.site.trainers.state_store import StateStore
from tests.integration.deployment import REPOSITORY_PATH


@pytest.mark.parametrize("job", ["default", "demand"])
def test_documented_backup_has_each_jobs_state_and_no_guard(job, tmp_path):
    [command] = re.findall(r"(?m)^rsync .*", (REPOSITORY_PATH / "docs/site/running.md").read_text())
    *options, source, target = shlex.split(command)
    patterns = [item.removeprefix("--exclude=") for item in options if "--exclude=" in item]
    data_directory = tmp_path / source / "data"
    store = StateStore(job_directory := get_job_directory(data_directory, job))
    for data in (b"old", b"new"):
        view, _ = store.begin_call(0)
        save_state(TrainContext("site", 0, 0.0, view.data_directory, state_view=view), data)
        store.commit_call()
    (job_directory / "guard.bin").touch()
    (data_directory / "task-guard.bin").touch()

    shutil.copytree(tmp_path / source, tmp_path / target, ignore=shutil.ignore_patterns(*patterns))

    copy = StateStore(get_job_directory(tmp_path / target / "data", job))
    copy.recover_state()
    paths = [item.path for item in copy.generations.list_generations()]
    paths.append(copy.generations.trainer_directory)
    assert [load_state(TrainContext("site", 0, 0.0, path)) for path in paths] == [b"old", b"new"]
    assert list((tmp_path / target).rglob("*guard.bin")) == []
