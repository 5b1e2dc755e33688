"""A model with a frozen part, on real nodes and through the command line."""

import json
import threading

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from secagg import TrainResult
from secagg.model_parts import FROZEN_NAMES_KEY
from secagg.protocol.operations import Exclusion
from secagg.site.models.frozen_cache import DiskFrozenCache
from secagg.site.observer import SiteObserver
from secagg.storage.blobs import BlobStore
from tests.integration.deployment import REPOSITORY_PATH
from tests.support.commands import COMMAND, read_error_output, read_json_output, run_command
from tests.support.corruption import flip_bit
from tests.support.replica_group import wait_until

ACCEPT = "--accept-disclosure"
BACKBONE = np.random.default_rng(0).standard_normal(2**20).astype(np.float32)


def add_one(model, context):
    return TrainResult({name: values + 1 for name, values in model.items()}, 1)


def add_one_to_head(model, context):
    """Returns a copy of the backbone, and records the values that it received."""
    assert context.frozen_names == {"backbone"}
    assert not model["backbone"].flags.writeable
    np.save(context.data_directory / "backbone.npy", model["backbone"])
    return TrainResult({"head": model["head"] + 1, "backbone": model["backbone"].copy()}, 1)


@pytest.fixture
def create_frozen_deployment(create_deployment, tmp_path):
    path, arrays = tmp_path / "model.safetensors", {"head": np.zeros(2), "backbone": BACKBONE}
    save_file(arrays, path, {FROZEN_NAMES_KEY: json.dumps(["backbone"])})
    return lambda *arguments, **options: create_deployment(*arguments, model=path, **options)


def start_site_process(deployment, site_id, trainer):
    path, reference = deployment.get_site_directory(site_id).path, f"{__name__}:{trainer.__name__}"
    deployment.start_site_command(site_id, [*COMMAND, "site", "run", path, "--trainer", reference])


def get_site_file(deployment, site_id):
    """Return the site's complete frozen part, or None."""
    paths = list((deployment.get_site_directory(site_id).data_directory / "frozen").glob("*"))
    return paths[0] if len(paths) == 1 and paths[0].stat().st_size > BACKBONE.nbytes else None


def get_node_file(deployment, name):
    blob = deployment.list_versions()[-1].manifest.frozen
    return BlobStore(deployment.cluster.nodes[name].blob_directory).get_path(0, blob.digest)


def train_until(deployment, version):
    deployment.change_settings(max_versions=version, paused=False)
    deployment.wait_for_version(version)
    return deployment.read_model(version)


def train_until_counted(deployment, site_id):
    """A site joins no round until it has verified the frozen part, so the first may lack it."""

    def is_counted():
        version = deployment.get_status().head_version + 1
        train_until(deployment, version)
        return site_id in deployment.list_versions(version)[0].survivor_ids

    wait_until(is_counted, f"{site_id} is counted")


def read_received_backbone(deployment, site_id):
    return np.load(deployment.get_site_directory(site_id).data_directory / "trainer/backbone.npy")


def test_trainer_and_commands_see_the_whole_model(create_frozen_deployment):
    deployment = create_frozen_deployment(5)
    good_site, changing_site = deployment.site_ids[:2]
    site_path = deployment.get_site_directory(good_site).path
    options = ("--trainer", f"{__name__}:add_one_to_head")
    output = run_command("site", "check", site_path, *options, cwd=REPOSITORY_PATH).stdout
    assert "4.2 MB, of which the site lacks 4.2" in output
    assert "1 of 1 tensors changed" in output
    start_site_process(deployment, good_site, add_one_to_head)
    start_site_process(deployment, changing_site, add_one)
    deployment.start_training(add_one)

    model = train_until(deployment, 2)

    assert model["head"] == pytest.approx([2, 2], abs=1e-4)
    assert np.array_equal(model["backbone"], BACKBONE)
    assert np.array_equal(read_received_backbone(deployment, good_site), BACKBONE)
    record = deployment.list_attempts()[-1]
    assert deployment.list_exclusions(record) == {changing_site: Exclusion.TRAINING_FAILED}
    log = (deployment.path / f"{changing_site}.log").read_text()
    assert "frozen tensor 'backbone' differs" in log
    assert record.upload_bytes < BACKBONE.nbytes / 100
    blob_paths = deployment.cluster.nodes["replica-1"].blob_directory.glob("*/*")
    assert sum(path.stat().st_size for path in blob_paths) < 1.1 * BACKBONE.nbytes
    versions = read_json_output("model", "list", deployment.path)
    assert {item["frozen_digest"] for item in versions} == {
        get_site_file(deployment, good_site).stem
    }
    run_command("model", "verify", site_path)
    flip_bit(get_node_file(deployment, "replica-1"), 2**21)
    error = read_error_output("model", "verify", site_path, "--timeout", 2)
    assert "cannot verify version(s) 0 to 2" in error


class ByteCounter(SiteObserver):
    downloaded_bytes = 0

    def on_transferred(self, *, downloaded_bytes=0, uploaded_bytes=0):
        self.downloaded_bytes += downloaded_bytes


def test_rounds_proceed_during_a_download_which_resumes_after_a_restart(
    create_frozen_deployment, monkeypatch
):
    deployment = create_frozen_deployment(round_seconds=600)
    slow_site, is_stalled = deployment.site_ids[0], threading.Event()
    append_download = DiskFrozenCache.append_download

    def append_three_quarters(cache, blob, data):
        is_full = cache.get_downloaded_size(blob) >= blob.size * 3 // 4 - 2**19
        if is_full and slow_site in cache._directory.parts:
            is_stalled.set()
            raise OSError("the test has stopped this download")
        append_download(cache, blob, data[: 2**19])
        if data[2**19 :]:
            append_three_quarters(cache, blob, data[2**19 :])

    monkeypatch.setattr(DiskFrozenCache, "append_download", append_three_quarters)
    deployment.start_training(add_one)
    assert is_stalled.wait(120)

    train_until(deployment, 2)  # The test would time out if a round waited for the site.

    for record in deployment.list_attempts():
        assert deployment.list_exclusions(record) == {slow_site: Exclusion.FROZEN_PART_PENDING}
    problems = {item.code: item.site_ids for item in deployment.get_status().problems}
    assert problems["frozen_part_pending"] == (slow_site,)
    deployment.stop_sites(slow_site)
    monkeypatch.undo()
    deployment.start_site_thread(slow_site, add_one, counter := ByteCounter())
    train_until_counted(deployment, slow_site)
    assert BACKBONE.nbytes / 4 < counter.downloaded_bytes < BACKBONE.nbytes / 2

    deployment.stop_sites(slow_site)
    deployment.start_site_thread(slow_site, add_one, counter := ByteCounter())
    train_until_counted(deployment, slow_site)
    assert counter.downloaded_bytes < BACKBONE.nbytes / 10

    deployment.stop_sites(slow_site)
    flip_bit(get_site_file(deployment, slow_site), 2**21)
    start_site_process(deployment, slow_site, add_one_to_head)
    train_until_counted(deployment, slow_site)
    assert np.array_equal(read_received_backbone(deployment, slow_site), BACKBONE)


def test_replace_revert_and_repair(create_frozen_deployment, tmp_path):
    deployment, file = create_frozen_deployment(replica_count=3), tmp_path / "other.safetensors"
    path, site_id = deployment.path, deployment.site_ids[0]
    start_site_process(deployment, site_id, add_one_to_head)
    deployment.start_training(add_one)
    train_until(deployment, 1)
    first_file = get_node_file(deployment, "replica-2")

    save_file({"head": np.full(3, 10.0), "backbone": BACKBONE}, file)
    assert "is identical" in run_command("model", "replace", path, file, "--dry-run").stdout
    output = run_command("model", "replace", path, file, "--dry-run", "--no-frozen").stdout
    assert "All 1,048,579 parameters are trained" in output
    save_file({"head": np.full(3, 10.0), "backbone": -BACKBONE}, file)
    assert "frozen part is new" in run_command("model", "replace", path, file, ACCEPT).stdout
    train_until_counted(deployment, site_id)
    assert np.array_equal(read_received_backbone(deployment, site_id), -BACKBONE)
    assert np.array_equal(deployment.read_model(2)["backbone"], -BACKBONE)
    assert np.array_equal(deployment.read_model(1)["backbone"], BACKBONE)
    assert get_site_file(deployment, site_id).stem != first_file.name
    for name in deployment.cluster.nodes:
        deployment.wait_until_complete(name)

    first_file.unlink()
    wait_until(first_file.exists, "the replica has repaired the first frozen part")
    run_command("model", "revert", path, "--to", 1, ACCEPT)
    train_until_counted(deployment, site_id)
    assert np.array_equal(read_received_backbone(deployment, site_id), BACKBONE)

    deployment.stop_sites(site_id)
    run_command("model", "get", path, "--output", file)
    run_command("model", "replace", path, file, "--no-frozen", ACCEPT)
    model = train_until(deployment, deployment.get_status().head_version + 1)
    assert model["backbone"] == pytest.approx(BACKBONE + 1, abs=1e-3)
    assert run_command("model", "verify", path)


def test_restore_brings_back_the_frozen_part(create_frozen_deployment, tmp_path):
    deployment, backup = create_frozen_deployment(), tmp_path / "backup"
    deployment.start_training(add_one)
    train_until(deployment, 2)
    run_command("backup", deployment.path, backup)
    [(name, node)] = deployment.cluster.nodes.items()
    node_file = get_node_file(deployment, name)
    deployment.cluster.kill_nodes(name)
    node_file.unlink()

    assert "frozen part" in read_error_output("coordinator", "recover", node.path, "--yes")
    backup_paths = list(backup.glob(f"blobs/0/{node_file.name}"))
    backup_paths[0].rename(hidden_path := tmp_path / "hidden")
    assert "cannot restore version 2" in read_error_output("restore", backup, node.path, "--yes")
    hidden_path.rename(backup_paths[0])
    run_command("restore", backup, node.path, "--yes")

    deployment.cluster.start_nodes(name)
    deployment.wait_for_connected_sites(4)
    model = train_until(deployment, 3)
    assert model["head"] == pytest.approx([3, 3], abs=1e-4)
    assert np.array_equal(model["backbone"], BACKBONE)


def test_init_freezes_the_tensors_that_match(tmp_path):
    save_file({"head": np.zeros(2), "backbone": BACKBONE}, file := tmp_path / "model.safetensors")
    arguments = ("init", tmp_path / "federation", "--model", file, "--sites", 3, "--replicas", 1)

    assert "matches no tensor" in read_error_output(*arguments, "--frozen", "encoder.*")
    assert "at most one" in read_error_output(*arguments, "--frozen", "back*", "--no-frozen")
    output = run_command(*arguments, "--frozen", "back*").stdout

    assert "2 parameters in 1 tensor(s) are trained, and 1,048,576 in 1 are frozen" in output
    blob_paths = (tmp_path / "federation").glob("coordinators/*/data/blobs/0/*")
    assert load_file(max(blob_paths, key=lambda path: path.stat().st_size)).keys() == {"backbone"}


def test_second_replacement_keeps_the_pending_frozen_tensors(create_deployment, tmp_path):
    deployment, file = create_deployment(), tmp_path / "other.safetensors"
    save_file({"head": np.zeros(2), "backbone": BACKBONE}, file)
    run_command("model", "replace", deployment.path, file, "--frozen", "backbone", ACCEPT)

    save_file({"head": np.ones(2), "backbone": BACKBONE}, file)
    output = run_command("model", "replace", deployment.path, file, ACCEPT).stdout
    deployment.start_training(add_one)

    assert "Compared with the pending replacement" in output
    assert np.array_equal(train_until(deployment, 1)["backbone"], BACKBONE)
    assert deployment.list_versions(1)[0].manifest.frozen is not None


def test_candidate_may_have_the_pending_tensors(create_deployment, tmp_path):
    deployment, file = create_deployment(), tmp_path / "other.safetensors"
    save_file({"head": np.zeros(2), "backbone": BACKBONE}, file)
    run_command("model", "replace", deployment.path, file, "--frozen", "backbone", ACCEPT)
    for site_id in deployment.site_ids:
        deployment.start_site_process(
            site_id, "--evaluator=tests.integration.task_functions:evaluate"
        )
    deployment.wait_for_connected_sites(4)

    [model] = read_json_output("evaluate", deployment.path, "--file", file)["models"]

    assert model["metrics"]["days"] == 400
