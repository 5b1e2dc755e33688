"""`secagg site run`, `Site.run` and the trainer's contract."""

import asyncio
import base64
import logging
import os
import re
import signal
import subprocess
import threading
import time

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from secagg import Site, TrainResult
from secagg.errors import ConfigurationError
from secagg.identity.certificates import load_identity_key
from secagg.protocol.messages import RevealAnswer, Status
from secagg.protocol.operations import Exclusion
from secagg.protocol.sharing import keys
from secagg.site.rounds.guard import Guard
from tests.integration.base_case import (
    ALL_SITES,
    MEAN_OF_ALL,
    MEAN_WITHOUT_D,
    SITE_D,
    SITES_WITHOUT_D,
    assert_version,
    train,
)
from tests.integration.deployment import SiteThread
from tests.integration.steps import Gate, StepObserver
from tests.support.commands import COMMAND, read_json_output, run_command
from tests.support.replica_group import wait_until


@pytest.mark.parametrize("replica_count", [1, 3])
def test_public_interfaces_train_until_version(tmp_path, replica_count):
    path, model_path = tmp_path / "federation", tmp_path / "model.safetensors"
    save_file({"weight": np.zeros(2, np.float32)}, model_path)
    settings = ("back_to_back=true", "max_versions=3", "min_survivors=4")
    run_command(
        *("init", path, "--model", model_path, "--sites", 4, "--replicas", replica_count),
        *(f"--set={setting}" for setting in settings),
    )
    contexts = []

    def record_and_train(model, context):
        contexts.append((context.version, context.deadline - time.time()))
        return train(model, context)

    def run_site(site_id):
        Site(str(path / "sites" / site_id)).run(record_and_train, until_version=3)

    async def run_site_in_event_loop(site_id):
        run_site(site_id)

    threads = [
        threading.Thread(target=run_site, args=[name], daemon=True) for name in ALL_SITES[1:]
    ]
    notebook = run_site_in_event_loop(ALL_SITES[0])
    threads.append(threading.Thread(target=asyncio.run, args=[notebook], daemon=True))
    for thread in threads:
        thread.start()  # Before the cluster, which the sites must wait for.
    with subprocess.Popen([*COMMAND, "cluster", "up", path]) as cluster:
        try:
            wait_until(lambda: not any(map(threading.Thread.is_alive, threads)), "sites return")
            versions = read_json_output("model", "list", path)
            run_command("model", "get", path, "--version", 2, "--output", model_path)
            run_site(SITE_D)  # Version 3 exists, so this returns without training.
        finally:
            cluster.send_signal(signal.SIGINT)

    assert cluster.returncode == 0
    assert [version["survivors"] for version in versions] == [[], *[ALL_SITES] * 3]
    np.testing.assert_allclose(load_file(model_path)["weight"], [5.2, 7.6], atol=1e-5)
    assert sorted(version for version, _ in contexts) == [0] * 4 + [1] * 4 + [2] * 4
    assert all(0 < seconds_left < 600 for _, seconds_left in contexts)


def raise_error(error):
    raise error


INVALID_TRAINERS = {
    "trainer raised ValueError": lambda model: raise_error(ValueError("no records")),
    "trainer raised SystemExit": lambda model: raise_error(SystemExit(3)),
    "NaN or infinity": lambda model: TrainResult({"weight": np.float32([1, np.nan])}, 5),
    "holds NaN": lambda model: TrainResult({"weight": np.float64([1, 1e300])}, 5),
    "shape (3,), expected (2,)": lambda model: TrainResult({"weight": np.ones(3)}, 5),
    "lacks tensors ['weight']": lambda model: TrainResult({}, 5),
    "sample_count must be": lambda model: TrainResult(model, 0),
    "returned dict": lambda model: model,
    "returned NoneType": lambda model: None,
}


def test_invalid_result_stays_out_of_the_sum_and_the_site_recovers(create_deployment, caplog):
    trainers = list(INVALID_TRAINERS.values())
    deployment = create_deployment(max_versions=len(trainers) + 1)

    def train_site_d(model, context):
        if context.version < len(trainers):
            return trainers[context.version](model)
        return train(model, context)

    site = Site(deployment.get_site_directory(SITE_D).path)
    deployment.threads[SITE_D] = SiteThread(site.run_async(train_site_d))
    deployment.start_training()

    for version, expected_message in enumerate(INVALID_TRAINERS, 1):
        assert_version(deployment, version, SITES_WITHOUT_D, MEAN_WITHOUT_D)
        prefix = f"site {SITE_D} stays out of the sum on version {version - 1}:"
        assert any(line.startswith(prefix) and expected_message in line for line in caplog.messages)
    assert_version(deployment, len(trainers) + 1, ALL_SITES, MEAN_OF_ALL)
    exclusions = list(map(deployment.list_exclusions, deployment.list_attempts()))
    assert exclusions == [{SITE_D: Exclusion.TRAINING_FAILED}] * len(trainers) + [{}]


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_signal_stops_site_while_its_trainer_blocks(create_deployment, signal_number):
    deployment = create_deployment()
    process = deployment.start_site_process(SITE_D, trainer="block")
    deployment.start_training()
    log_path = deployment.path / f"{SITE_D}.log"
    wait_until(lambda: "trainer is blocked" in log_path.read_text(), "the trainer runs")

    process.send_signal(signal_number)

    assert process.wait(60) in (0, -signal_number, 128 + signal_number)
    assert_version(deployment, 1, SITES_WITHOUT_D, MEAN_WITHOUT_D)


def test_site_survives_a_version_published_while_it_stores_the_opened_set(
    create_deployment, monkeypatch
):
    deployment = create_deployment(max_versions=2)
    observer, gate, update_record = StepObserver(), Gate("reveal"), Guard.update_base_record

    def has_seen_version():
        statuses = (item for item in observer.received_messages if isinstance(item, Status))
        return any(status.head_version for status in statuses)

    async def store_slowly(guard, base, change):
        await update_record(guard, base, change)
        is_opening = any(getattr(item, "opens_vector", 0) for item in observer.received_messages)
        if SITE_D in guard._path.parts and is_opening:
            gate.open()
            while not has_seen_version():
                await asyncio.sleep(0.05)
            await asyncio.sleep(0.05)

    monkeypatch.setattr(Guard, "update_base_record", store_slowly)
    deployment.start_site_thread(ALL_SITES[0], observer=gate)
    deployment.start_site_thread(SITE_D, observer=observer)
    deployment.start_training()

    assert_version(deployment, 2, ALL_SITES, MEAN_OF_ALL)


def test_second_process_of_a_site_is_refused(create_deployment):
    deployment = create_deployment()
    process = deployment.start_site_process(SITE_D, "--until-version", 1)
    deployment.wait_for_connected_sites(1)

    with pytest.raises(ConfigurationError, match="another process already runs"):
        Site(deployment.get_site_directory(SITE_D).path).run(train)

    deployment.start_training()
    assert process.wait(120) == 0
    assert_version(deployment, 1, ALL_SITES, MEAN_OF_ALL)


def test_site_with_damaged_model_cache_downloads_the_model_again(create_deployment):
    deployment = create_deployment(model={"weight": np.zeros(100_000, np.float32)}, max_versions=2)
    deployment.start_training()
    assert_version(deployment, 2, ALL_SITES)
    deployment.stop_sites(*ALL_SITES)
    deployment.wait_for_connected_sites(0)
    head = deployment.list_versions(2)[0].manifest
    paths = [
        next(deployment.get_site_directory(site_id).data_directory.glob("model/*.safetensors"))
        for site_id in ALL_SITES
    ]
    paths[0].write_bytes(b"")
    paths[1].write_bytes(paths[1].read_bytes()[:-1] + b"\x55")
    paths[2].rename(paths[2].with_name("copy-" + paths[2].name.partition("-")[2]))
    for blob in (head.model, head.delta):
        paths[3].with_name(f"{blob.digest.hex()}.part").write_bytes(bytes(blob.size + 1))
    paths[3].with_name("notes").mkdir()

    deployment.change_settings(paused=True, max_versions=4)
    deployment.start_training()

    assert_version(deployment, 3, ALL_SITES, MEAN_OF_ALL)
    assert_version(deployment, 4, ALL_SITES, MEAN_OF_ALL)

    # The file of a running site changes after it was verified.
    with next(paths[0].parent.glob("3-*.safetensors")).open("r+b") as file:
        file.seek(-1, os.SEEK_END)
        file.write(b"\x55")
    deployment.change_settings(max_versions=5)

    assert_version(deployment, 5, ALL_SITES, MEAN_OF_ALL)


def find_secrets(text, secrets):
    """Return the secrets of which 9 consecutive bytes appear in hex, base64 or as a literal."""
    encoders = (
        lambda data: data.hex(),
        lambda data: base64.b64encode(data).decode(),
        lambda data: repr(data)[2:-1],
    )
    return [
        secret
        for secret in secrets
        for window in (secret[start : start + 9] for start in range(len(secret) - 8))
        if len(set(window)) > 5 and any(encode(window) in text for encode in encoders)
    ]


def test_no_log_holds_a_key_a_seed_a_share_or_an_update(create_deployment, monkeypatch, caplog):
    monkeypatch.setenv("SECAGG_LOG_LEVEL", "debug")
    caplog.set_level(logging.DEBUG)
    secrets, derive_key, create_key = [], keys.derive_key, keys.PrivateKey.__init__

    def record_seed(secret, *arguments):
        secrets.extend((secret, seed := derive_key(secret, *arguments)))
        return seed

    def record_key(self, secret):
        secrets.append(secret)
        create_key(self, secret)

    def train_with_marker(model, context):
        values = [98765.4375, np.nan if context.site_id == SITE_D else 1]
        sample_count = 7654321 if context.site_id == ALL_SITES[0] else 10_000
        return TrainResult({"weight": np.float32(values)}, sample_count, {"loss": sample_count})

    monkeypatch.setattr(keys, "derive_key", record_seed)
    monkeypatch.setattr(keys.PrivateKey, "__init__", record_key)
    deployment = create_deployment(replica_count=3)
    observer = StepObserver()
    for site_id in ALL_SITES:
        deployment.start_site_thread(site_id, train_with_marker, observer)
        identity_key = load_identity_key(deployment.get_site_directory(site_id))
        secrets.append(identity_key.private_bytes_raw())
    deployment.start_training()
    deployment.wait_for_version(1)
    deployment.cluster.stop_nodes(*deployment.cluster.nodes)

    shares = [item.shares for item in observer.sent_messages if isinstance(item, RevealAnswer)]
    paths = [*deployment.path.rglob("*.log"), *deployment.path.rglob("audit.jsonl")]
    text = caplog.text + "".join(path.read_text() for path in paths)
    assert shares and "DEBUG" in text
    assert find_secrets(text, {*secrets, *shares}) == []
    assert "98765.4" not in text and not re.search(r"\b7654321\b", text)
    assert find_secrets(text + shares[0].hex(), shares)
