"""A recovery command that refuses or is killed takes full effect or none."""

import asyncio
import itertools
import shutil
import signal
import subprocess
import sys
import time
from unittest import mock

import pytest
from msgspec.structs import replace

from secagg.administration import restore
from secagg.administration.authority import read_authority_state
from secagg.administration.watermark import Watermark
from secagg.cluster.data_replacement import finish_replacement, stage_replacement
from secagg.cluster.etcd_process import runs_etcd_member
from secagg.cluster.guarded_disk import GuardedDisk
from secagg.cluster.offline_store import copy_store, open_staged_store
from secagg.coordinator.leader.state_store import read_state
from secagg.errors import ConfigurationError
from secagg.protocol.rounds.phases import setup
from secagg.protocol.rounds.state import (
    STATE_KEY,
    TRAILER_KEY_SUFFIX,
    get_revealed_set_key,
    get_version_key,
)
from secagg.protocol.signed_base import sign_base
from secagg.protocol.wire import compute_digest, create_blob_ref, encode, pack_indexes
from secagg.site.guard import read_guard_state
from secagg.storage.blobs import BlobStore
from secagg.storage.history import read_intact_blob
from secagg.storage.sqlite_store import SqliteStore
from tests.protocol.membership_fixtures import derive_signing_key
from tests.support.commands import read_error_output, run_command
from tests.upgrade.released import HEAD_VERSION, extract_archive, lock_ports, read_backup_manifests

KILLED_COMMAND = """
import itertools, os, signal, sys
kill_step, steps = int(sys.argv.pop(1)), itertools.count()
def count_step(event, arguments):
    is_step = event in ("os.rename", "shutil.rmtree", "shutil.copytree", "os.rmdir")
    if (is_step or event == "subprocess.Popen") and next(steps) == kill_step:
        os.kill(os.getpid(), signal.SIGKILL)
sys.dont_write_bytecode = True
sys.addaudithook(count_step)
from secagg.cli.main import main
main()
"""
DAY_SECONDS = 86_400


def kill_at_each_step(*arguments):
    """Yield after each killed run of the command. The last run is not killed."""
    for step in itertools.count():
        command = [sys.executable, "-c", KILLED_COMMAND, *map(str, (step, *arguments))]
        result = subprocess.run(command, capture_output=True, text=True, timeout=180)
        if result.returncode != -signal.SIGKILL:
            assert result.returncode == 0, result.stderr
            return
        yield step


@pytest.fixture
def peer_port_lock():
    """`recover` and `restore` would refuse beside another test's copy of the federation."""
    with lock_ports(3):
        yield


def hash_files(path):
    return {
        str(item.relative_to(path)): compute_digest(item.read_bytes())
        for item in path.rglob("*")
        if item.is_file()
    }


def copy_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, destination], check=True)


def read_stored_state(node):
    async def read_copy():
        with stage_replacement(node) as staged:
            copy_store(node, staged)
            async with open_staged_store(node, staged) as store:
                return (await read_state(store)).state

    return asyncio.run(read_copy())


@pytest.mark.parametrize(("command", "replica_count"), [("recover", 3), ("restore", 1)])
def test_killed_override_has_full_effect_or_none(tmp_path, command, replica_count, request):
    if replica_count == 3:
        request.getfixturevalue("peer_port_lock")
    federation = extract_archive(tmp_path / "federation", replica_count)
    node, original_path = federation.node_directories[0], tmp_path / "original"
    copy_directory(node.data_directory, original_path)
    original_files = hash_files(original_path)
    arguments = ("coordinator", "recover") if command == "recover" else ("restore",)
    arguments += (federation.path / "backup",) * (command == "restore")
    version, outcomes = 0 if command == "restore" else 7, []

    def assert_full_effect():
        state, blobs = read_stored_state(node), BlobStore(node.blob_directory)
        assert (state.head_manifest.version, state.settings.paused) == (version, True)
        assert state.first_prunable_attempt > HEAD_VERSION + 1
        assert len(state.revealed_sets) == 1  # The next version was a sum on this base.
        assert all(read_intact_blob(blobs, blob) for blob in state.head_manifest.blobs)
        assert GuardedDisk(node).read_state().voter_count == int(runs_etcd_member(node.config))
        [replaced_path] = node.data_directory.glob("replaced-*")
        kept_files = hash_files(node.data_directory) | hash_files(replaced_path)
        assert original_files.items() <= kept_files.items()

    for _ in kill_at_each_step(*arguments, node.path, "--version", version, "--yes"):
        finish_replacement(node)  # As the supervisor does first.
        outcomes.append(hash_files(node.data_directory) != original_files)
        if outcomes[-1]:
            assert_full_effect()
            copy_directory(original_path, node.data_directory)

    assert_full_effect()
    assert outcomes == sorted(outcomes) and set(outcomes) == {False, True}


@pytest.mark.parametrize("cause", ["clock", "version", "files"])
def test_refused_recover_changes_nothing(tmp_path, cause, peer_port_lock):
    federation = extract_archive(tmp_path, 3)
    node, version = federation.node_directories[0], HEAD_VERSION + 1 if cause == "version" else None
    created_at = read_backup_manifests(federation)[0].published_at
    now = created_at - 2 * DAY_SECONDS if cause == "clock" else time.time()
    if cause == "files":
        shutil.rmtree(node.blob_directory / str(HEAD_VERSION))
    files = hash_files(node.path)

    with (
        mock.patch.object(restore, "time", mock.Mock(time=lambda: now)),
        pytest.raises(ConfigurationError, match=cause),
    ):
        asyncio.run(restore.recover_from_disk(node, version))

    assert hash_files(node.path) == files


def write_record(node, key, value):
    async def commit():
        store = SqliteStore(node.sqlite_path)
        await store.commit({}, {key: value})
        await store.close()

    asyncio.run(commit())


def test_recover_refuses_a_store_with_a_changed_manifest(tmp_path):
    federation = extract_archive(tmp_path, 1)
    [node], manifest = federation.node_directories, read_backup_manifests(federation)[5]
    write_record(node, get_version_key(5), encode(replace(manifest, survivor_count=3)))
    files = hash_files(node.path)

    error = read_error_output("coordinator", "recover", node.path, "--yes")

    assert "version 6 does not follow version 5" in error
    assert hash_files(node.path) == files


def test_recover_ignores_the_time_that_a_wrong_clock_has_stored(tmp_path):
    [node] = extract_archive(tmp_path, 1).node_directories
    future = time.time() + 30 * DAY_SECONDS
    state = replace(read_stored_state(node), updated_at=future, slot_at=future)
    write_record(node, STATE_KEY, encode(state))

    run_command("coordinator", "recover", node.path, "--yes")

    state = read_stored_state(node)
    assert state.updated_at <= time.time() and state.slot_at is None


def test_recover_to_an_earlier_version_keeps_credentials_and_aborted_sums(tmp_path):
    federation = extract_archive(tmp_path, 1)
    [node], manifests = federation.node_directories, read_backup_manifests(federation)
    credentials = {"signed_revocations": (b"revocation",), "renewals": create_blob_ref(0, b"x")}
    write_record(node, STATE_KEY, encode(replace(read_stored_state(node), **credentials)))
    for version in (6, 7):
        key = get_revealed_set_key(manifests[version].model.digest, version + 1)
        write_record(node, key, pack_indexes([0, version]))

    asyncio.run(restore.recover_from_disk(node, 7))

    state = read_stored_state(node)
    assert {name: getattr(state, name) for name in credentials} == credentials
    assert state.revealed_sets[:-1] == (pack_indexes([0, 7]),)  # The last is that of version 8.
    assert state.needs_known_sums  # Version 7 may repeat an earlier one.


@pytest.mark.parametrize("is_recovered", [False, True])
def test_leader_counts_forked_sums_after_recover(tmp_path, monkeypatch, is_recovered):
    [node] = extract_archive(tmp_path, 1).node_directories
    state = read_stored_state(node)
    if is_recovered:
        state = restore.advance_counters(state, time.time(), time.time())
    select_sums = mock.Mock(side_effect=InterruptedError)
    monkeypatch.setattr(setup, "select_reported_sums", select_sums)

    with pytest.raises(InterruptedError):
        setup.SetupPlanner._adopt_reported_sums(mock.Mock(), mock.Mock(state=state), {})

    assert select_sums.call_args.kwargs == {"includes_forks": is_recovered}


def test_recover_requires_a_calibration(tmp_path):
    [node] = extract_archive(tmp_path, 1).node_directories
    state = replace(read_stored_state(node), scales=mock.sentinel.scales)

    assert restore.advance_counters(state, time.time(), time.time()).scales is None


def test_recover_keeps_an_aborted_trailer_as_a_trailer(tmp_path):
    federation = extract_archive(tmp_path, 1)
    [node], manifests = federation.node_directories, read_backup_manifests(federation)
    key = get_revealed_set_key(manifests[7].model.digest, 8) + TRAILER_KEY_SUFFIX
    write_record(node, key, pack_indexes([0, 7]))

    asyncio.run(restore.recover_from_disk(node, 7))

    assert read_stored_state(node).trailer_sets == (pack_indexes([0, 7]),)


@pytest.mark.parametrize(("base_version", "expected_count"), [(7, 1), (2, 0)])
def test_lost_successor_is_a_sum_only_on_its_own_base(tmp_path, base_version, expected_count):
    federation = extract_archive(tmp_path, 1)
    [node], manifests = federation.node_directories, read_backup_manifests(federation)
    base = sign_base(
        derive_signing_key("authority"), bytes(32), manifests[base_version].model, base_version
    )
    manifests = [*manifests[:8], replace(manifests[8], signed_base=base)]
    items = [restore.EncodedManifest(encode(item)) for item in manifests]
    blobs, state = BlobStore(node.blob_directory), read_stored_state(node)

    state = restore._create_state(
        items, 7, lambda blob: read_intact_blob(blobs, blob), (b"", state.roster), state.settings
    )

    assert len(state.revealed_sets) == expected_count


def test_killed_accept_loss_keeps_a_pin_and_can_be_repeated(tmp_path):
    site = extract_archive(tmp_path / "federation", 1).get_site_directory("site-1")
    watermark, guard_state = Watermark(site), read_guard_state(site.data_directory)
    watermark.record_version(guard_state.version, guard_state.version_digest)
    models = hash_files(site.data_directory / "model")
    copy_directory(site.data_directory, tmp_path / "original")
    arguments = ("accept-loss", site.path, "--version", 3, "--digest", "ab" * 32)

    for _ in kill_at_each_step(*arguments):
        assert len(watermark.list_pins()) == 2
        run_command(*arguments)
        assert watermark.list_pins() == [(3, b"\xab" * 32)] * 2
        assert hash_files(site.data_directory / "lost-versions") == models != {}
        copy_directory(tmp_path / "original", site.data_directory)


def test_killed_replace_can_be_repeated(tmp_path):
    federation = extract_archive(tmp_path / "federation", 1)
    [node] = federation.node_directories
    name, expected_names = node.config.name, {path.name for path in node.path.iterdir()} - {"data"}
    expected_names |= {"revocations", node.successor_marker_path.name}
    arguments = ("coordinator", "replace", federation.path, name, "--offline")
    files = hash_files(tmp_path)
    assert "already exists" in read_error_output(*arguments)
    assert files.items() <= hash_files(tmp_path).items()
    shutil.rmtree(node.path)
    copy_directory(federation.path, tmp_path / "original")

    for _ in kill_at_each_step(*arguments):
        if node.config_path.exists():
            assert expected_names <= {path.name for path in node.path.iterdir()}
        result = run_command(*arguments, expected_exit_code=None)
        assert result.returncode == 0 or "now complete" in result.stderr, result.stderr
        assert {path.name for path in node.path.iterdir()} == expected_names
        record = read_authority_state(federation.authority_path).nodes[name]
        assert record.certificate == node.certificate_path.read_bytes()
        # Each replacement adds a revocation, which would add a step to the next run.
        copy_directory(tmp_path / "original", federation.path)
