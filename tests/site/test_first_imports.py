"""A site with several trainers, of which one is slow to import."""

import asyncio
import os

import pytest

from secagg import TrainContext
from secagg.errors import ConfigurationError
from secagg.site.processes import first_imports, trainer_child
from secagg.site.processes.trainer_client import TrainerClient
from secagg.site.processes.trainer_options import TrainerCommand
from secagg.site.training import TrainerError
from tests.site.test_trainer_channel import BASE
from tests.support.federations import create_small_federation
from tests.support.polling import wait_until

PLAIN_SOURCE = """
import secagg

def train(model, context):
    return secagg.TrainResult(model, 3)
"""
DATABASE_SOURCE = """
import pathlib, time
from plain import train

while not (path := pathlib.Path("answer")).exists():
    time.sleep(0.01)
if path.read_text() == "error":
    raise OSError("no database")
"""
CONTEXT = TrainContext("site-1", 0, 1e12)


@pytest.fixture
def start_trainers(tmp_path, monkeypatch):
    (tmp_path / "plain.py").write_text(PLAIN_SOURCE)
    (tmp_path / "database.py").write_text(DATABASE_SOURCE)
    monkeypatch.chdir(tmp_path)
    federation = create_small_federation(tmp_path / "federation")
    directory = federation.get_site_directory(federation.site_ids[0])
    commands = [TrainerCommand("database:train", job="trial"), TrainerCommand("plain:train")]
    return lambda: first_imports.start_trainers(directory, commands)


def write_answer(directory, text):
    (directory / "new-answer").write_text(text)
    os.replace(directory / "new-answer", directory / "answer")


@pytest.mark.parametrize("has_error", [False, True])
def test_hung_import_keeps_only_its_own_job_out(
    start_trainers, has_error, tmp_path, monkeypatch, caplog
):
    monkeypatch.setattr(first_imports, "MAX_START_DELAY_SECONDS", 0.01)
    monkeypatch.setattr(trainer_child, "_IMPORT_LOG_SECONDS", 0.01)

    async def script():
        async with start_trainers() as trainers:
            clients = {job: TrainerClient(item, lambda: 600) for job, item in trainers.items()}
            assert (await clients["default"].produce_update(BASE, CONTEXT)).sample_count == 3
            with pytest.raises(TrainerError, match=r"import .* has not returned"):
                await clients["trial"].produce_update(BASE, CONTEXT)
            assert "import of database:train has not returned" in caplog.text
            if has_error:
                write_answer(tmp_path, "error")
                await wait_until(lambda: "no database" in caplog.text)
            write_answer(tmp_path, "records")
            await wait_until(lambda: trainers["trial"].control._replacement is None)
            assert (await clients["trial"].produce_update(BASE, CONTEXT)).sample_count == 3

    asyncio.run(script())


def test_import_that_fails_at_once_ends_the_site(start_trainers, tmp_path, monkeypatch):
    monkeypatch.setattr(first_imports, "MAX_START_DELAY_SECONDS", 600)
    write_answer(tmp_path, "error")

    async def script():
        async with start_trainers():
            pass

    with pytest.raises(ConfigurationError, match="no database"):
        asyncio.run(script())
