"""The migration of three replicas, through their released etcd cluster."""

import asyncio
import contextlib
import json
import shutil
import subprocess
import sys
import zlib
from unittest import mock

import pytest

from secagg.cluster.etcd_binary import require_etcd
from secagg.cluster.etcd_process import (
    build_etcd_command,
    create_local_gateway_context,
    get_local_gateway_url,
    start_etcd,
)
from secagg.cluster.high_water_mark import get_mark_path, write_mark
from secagg.cluster.membership import list_members, remove_member
from secagg.cluster.migration.export import DamagedStoreError
from secagg.cluster.migration.files import (
    get_etcd_directory,
    get_guard_path,
    has_released_store,
    replace_released_store,
)
from secagg.cluster.migration.guards import (
    Guard,
    select_current_guards,
    select_member_names,
    verify_progress,
)
from secagg.cluster.migration.log_position import read_log_position
from secagg.cluster.migration.peer_ledgers import require_ledger_version
from secagg.cluster.migration.replicated import ReplicatedMigration
from secagg.cluster.status import read_supervisor_status
from secagg.errors import UnavailableError
from secagg.protocol.rounds.state import get_version_key
from secagg.storage.etcd_gateway import EtcdGateway
from secagg.storage.files import read_state_file, write_state_file
from secagg.storage.ledger.directory import open_node_ledger
from secagg.storage.ledger.entry import Entry
from tests.support.commands import read_error_output, read_json_output, run_command
from tests.support.directories import hash_files
from tests.support.killed_programs import KILL_PREAMBLE, kill_at_each_step
from tests.support.ledger_files import read_all_records, read_stored_state
from tests.support.replica_group import wait_until
from tests.upgrade.released import HEAD_VERSION, extract_archive

MIGRATION_PROGRAM = """
import asyncio, pathlib
from secagg.cluster.migration.startup import migrate_replica
from secagg.cluster.status import StatusWriter
from secagg.configuration import NodeDirectory
node = NodeDirectory(pathlib.Path(sys.argv[1]))
status = StatusWriter(node)
status.set_status = lambda *arguments: None  # Its renames depend on the timing.
sys.addaudithook(count_step)
asyncio.run(migrate_replica(node, status))
"""


def hash_released_files(node):
    """The files may be in their original directory, or in the migration's archive."""
    path = get_etcd_directory(node).parent
    files = hash_files(path)
    for archive in path.glob("before-ledger-*"):
        files |= hash_files(archive)
    return {name: digest for name, digest in files.items() if name.startswith(("etcd/", "guard"))}


def restore_released_files(node):
    path = get_etcd_directory(node).parent
    for item in list(path.glob("before-ledger-*/*")):
        item.rename(path / item.name)
    for item in (*path.glob("before-ledger-*"), *node.data_directory.glob("ledger*")):
        shutil.rmtree(item)


def wait_for_reason(node, text):
    wait_until(
        lambda: (status := read_supervisor_status(node)) and text in status.reason,
        f"{node.config.name} waits with {text!r}",
    )


def assert_whole_history(deployment):
    assert deployment.get_status().head_version == HEAD_VERSION
    assert read_json_output("model", "verify", deployment.path)["model_count"] == HEAD_VERSION + 1


def replace_in_store(node, original, damaged):
    """etcd reads a record from its database, and does not apply that log entry again."""
    path = get_etcd_directory(node) / "member/snap/db"
    content = path.read_bytes()
    assert original in content
    path.write_bytes(content.replace(original, damaged))


@pytest.mark.parametrize(
    ("killed_name", "format_version"), [("replica-1", 3), ("replica-2", 1), ("replica-3", 2)]
)
def test_killed_migration_is_completed_by_the_next_start(
    extract_federation, killed_name, format_version
):
    """replica-1 exports the records, and the others copy its ledger."""
    deployment = extract_federation(3, format_version)
    cluster, node = deployment.cluster, deployment.cluster.nodes[killed_name]
    original_files = {name: hash_released_files(item) for name, item in cluster.nodes.items()}
    cluster.start_nodes(*cluster.nodes.keys() - {killed_name})
    results = set()

    def record_result():
        assert not has_released_store(node)
        assert hash_released_files(node) == original_files[killed_name]
        assert read_stored_state(node).head_manifest.version == HEAD_VERSION
        results.add((open_node_ledger(node).read_released(), *read_all_records(node).items()))

    for step in kill_at_each_step(node.path, program=MIGRATION_PROGRAM):
        assert hash_released_files(node) == original_files[killed_name]
        if any(node.data_directory.glob("ledger*")):  # Otherwise the next run is that start.
            command = [sys.executable, "-c", KILL_PREAMBLE + MIGRATION_PROGRAM, "-1", node.path]
            subprocess.run(command, check=True, timeout=180)
            record_result()
            restore_released_files(node)
        assert step < 100
    record_result()

    assert len(results) == 1
    with deployment:
        assert_whole_history(deployment)
    assert {
        name: hash_released_files(item) for name, item in cluster.nodes.items()
    } == original_files


def test_no_copy_of_etcd_runs_until_every_replica_runs_this_release(extract_federation):
    deployment = extract_federation(3, 3)
    cluster, (first, second, third) = deployment.cluster, deployment.cluster.nodes.values()
    assert "Start every replica" in read_error_output("coordinator", "recover", first.path, "--yes")

    cluster.start_nodes("replica-1", "replica-2")

    for node in (first, second):
        wait_for_reason(node, "Upgrade and start replica-3.")
        assert not (node.data_directory / "migration").exists() and has_released_store(node)
    with deployment:
        assert_whole_history(deployment)
        wait_until(lambda: not has_released_store(third), "replica-3 has migrated")


@pytest.mark.parametrize(
    ("damage", "format_version"),
    [("empty disk", 1), ("no log", 2), ("no guard", 3), ("value", 1), ("key prefix", 2)],
)
def test_damage_on_the_first_replica_costs_nothing(extract_federation, damage, format_version):
    deployment = extract_federation(3, format_version)
    node, key = deployment.cluster.nodes["replica-1"], get_version_key(7).encode()
    if damage == "empty disk":
        deployment.cluster.wipe_node("replica-1")
    elif damage == "no log":
        shutil.rmtree(get_etcd_directory(node) / "member/wal")
    elif damage == "no guard":
        get_guard_path(node).write_bytes(b"#damaged")
    elif damage == "value":
        replace_in_store(node, b"previous_digest", b"previous_digesu")
    else:
        replace_in_store(node, b"data/" + key, b"eata/" + key)

    with deployment:
        assert_whole_history(deployment)


@pytest.mark.parametrize(
    ("damage", "expected_reason"),
    [("value", "are corrupt"), ("rollback", "recorded revision=9999")],
)
def test_loss_on_every_replica_is_refused(extract_federation, damage, expected_reason):
    deployment = extract_federation(3, 3)
    nodes = list(deployment.cluster.nodes.values())
    if damage == "value":
        for node in nodes:
            replace_in_store(node, b"key_fingerprint", b"key_fingerprinu")
    else:
        guard = json.loads(read_state_file(path := get_guard_path(nodes[2])))
        write_state_file(path, json.dumps(guard | {"peer_revisions": {"replica-1": 9999}}).encode())
    original_files = list(map(hash_released_files, nodes))

    with deployment:
        wait_for_reason(nodes[0], expected_reason)

    assert all(map(has_released_store, nodes))
    assert list(map(hash_released_files, nodes)) == original_files


async def commit_released_record(nodes, key, value):
    stored_key = b"data/" + key.encode()
    checksum = zlib.crc32(value, zlib.crc32(stored_key))
    request = {"key": stored_key, "value": b"\x01" + checksum.to_bytes(4) + value}
    await call_released_cluster(nodes, lambda gateway: gateway.call_with_resend("kv/put", request))


async def call_released_cluster(nodes, operation):
    """Run etcd on the released directories of `nodes`. No `guard.json` changes."""
    async with contextlib.AsyncExitStack() as stack, asyncio.timeout(120):
        for node in nodes:
            command = build_etcd_command(node, get_etcd_directory(node), ())
            await stack.enter_async_context(start_etcd(command, node.path / "test-etcd.log"))
        gateway = EtcdGateway(
            get_local_gateway_url(nodes[0].config), create_local_gateway_context(nodes[0])
        )
        stack.push_async_callback(gateway.close)
        while True:
            with contextlib.suppress(UnavailableError):
                return await operation(gateway)
            await asyncio.sleep(0.2)


@pytest.mark.parametrize(
    ("intact_index", "command"),
    [(0, "sleep 5"), (2, "sleep 47"), (1, "mkdir {marker} && exit 1; sleep 5")],
    ids=["short_delay", "long_delay", "transient_exit"],
)
def test_last_write_survives_a_rolled_back_disk_beside_a_lagging_one(
    extract_federation, tmp_path, monkeypatch, intact_index, command
):
    """The only member with the write starts last, so the other two could elect a leader."""
    deployment = extract_federation(3, 3)
    nodes = list(deployment.cluster.nodes.values())
    intact, rolled_back = nodes[intact_index], nodes[2 if intact_index == 1 else 1]
    snapshot_path = shutil.copytree(get_etcd_directory(rolled_back), tmp_path / "snapshot")
    asyncio.run(commit_released_record([intact, rolled_back], "secagg/last-write", b"confirmed"))
    shutil.rmtree(get_etcd_directory(rolled_back))
    snapshot_path.rename(get_etcd_directory(rolled_back))
    command = command.format(marker=tmp_path / "exited")
    (wrapper_path := tmp_path / "delayed-etcd").write_text(
        f'#!/bin/sh\n[ "$1" = --name={intact.config.name} ] && {{ {command}; }}\n'
        f'exec {require_etcd()} "$@"\n'
    )
    wrapper_path.chmod(0o755)
    monkeypatch.setenv("SECAGG_ETCD", str(wrapper_path))

    with deployment:
        wait_until(lambda: not has_released_store(nodes[0]), "replica-1 has migrated")

    assert read_all_records(nodes[0]).get("secagg/last-write") == b"confirmed"


@pytest.mark.parametrize("has_served", [False, True], ids=["interrupted", "returned"])
def test_ledger_of_an_earlier_upgrade_does_not_replace_later_stores(extract_federation, has_served):
    """replica-1 keeps its ledger, while the previous release commits a write on the others."""
    deployment = extract_federation(3, 3)
    outdated, *others = deployment.cluster.nodes.values()
    if has_served:
        deployment.cluster.start_all_nodes()
        assert_whole_history(deployment)
    else:
        deployment.cluster.start_nodes("replica-2", "replica-3")
        command = [sys.executable, "-c", KILL_PREAMBLE + MIGRATION_PROGRAM, "-1", outdated.path]
        subprocess.run(command, check=True, timeout=180)
    deployment.cluster.kill_nodes(*deployment.cluster.nodes)
    for node in others:
        restore_released_files(node)
    asyncio.run(commit_released_record(others, "secagg/last-write", b"confirmed"))

    with deployment:
        assert_whole_history(deployment)
        for node in (outdated, *others):
            wait_until(
                lambda node=node: (
                    not has_released_store(node)
                    and read_all_records(node).get("secagg/last-write") == b"confirmed"
                ),
                f"{node.config.name} has the write",
            )


@pytest.mark.parametrize(
    ("has_own_store", "keeps_stores"), [(True, True), (False, True), (True, False)]
)
def test_restore_discards_no_store_that_its_operator_has_not_given_up(
    extract_federation, has_own_store, keeps_stores
):
    """Beside a store of its own, the command has asked for all that preceded it."""
    deployment = extract_federation(3, 3)
    cluster, (restored, *others) = deployment.cluster, deployment.cluster.nodes.values()
    if not has_own_store:
        cluster.wipe_node("replica-1")
    run_command(
        "restore", deployment.path / "backup", restored.path, "--yes", "--accept-disclosure"
    )
    if has_own_store:
        asyncio.run(commit_released_record(others, "secagg/last-write", b"confirmed"))

    cluster.start_all_nodes()

    for node in others:
        wait_for_reason(node, "that the `recover` or `restore` on replica-1 has not seen")
    assert all(map(has_released_store, others))
    for node in [restored] if keeps_stores else others:
        cluster.stop_nodes(node.config.name)
        path = node.ledger_directory if keeps_stores else get_etcd_directory(node)
        path.rename(node.path / "moved")
        cluster.start_nodes(node.config.name)
    for node in others:
        wait_until(open_node_ledger(node).read_released, f"{node.config.name} has a ledger")
        assert (read_stored_state(node).head_manifest.version == HEAD_VERSION) == keeps_stores
        assert ("secagg/last-write" in read_all_records(node)) == (has_own_store and keeps_stores)


def test_repeated_restore_keeps_the_acceptance_of_the_first(extract_federation):
    deployment = extract_federation(3, 3)
    restored, *others = deployment.cluster.nodes.values()
    for _ in range(2):
        run_command(
            "restore", deployment.path / "backup", restored.path, "--yes", "--accept-disclosure"
        )

    deployment.cluster.start_all_nodes()

    for node in others:
        wait_until(open_node_ledger(node).read_released, f"{node.config.name} has a ledger")
        assert not has_released_store(node)


def test_migration_deletes_the_mark_from_before_a_downgrade(tmp_path):
    node = extract_archive(tmp_path, 3, 3).node_directories[0]
    write_mark(get_mark_path(node), b"")

    replace_released_store(node, [])

    assert not get_mark_path(node).exists()


@pytest.mark.xfail(
    strict=True, raises=TimeoutError, reason="HANG-120: the absent member may hold a later write"
)
def test_upgrade_completes_without_a_member(tmp_path):
    async def obtain_entries():
        node = extract_archive(tmp_path, 3, 3).node_directories[0]
        status = mock.Mock(**{"set_status.side_effect": TimeoutError("it waits")})
        async with contextlib.aclosing(ReplicatedMigration(node, status)) as migration:
            reports = dict.fromkeys(["replica-1", "replica-2"], migration._report)
            migration._survey_peers = mock.AsyncMock(return_value=(reports, {}))
            migration._run_released_cluster = mock.AsyncMock(
                return_value=[Entry(generation=0, offset=1)]
            )
            return await migration._obtain_entries()

    assert asyncio.run(obtain_entries())


@pytest.mark.parametrize("loses_disk", [False, True])
def test_upgrade_completes_without_a_replica_that_the_previous_release_has_removed(
    extract_federation, loses_disk
):
    async def remove_first_replica(gateway):
        for member in await list_members(gateway):
            if member.name == "replica-1":
                await remove_member(gateway, member.id)

    deployment = extract_federation(3, 3)
    removed, *members = deployment.cluster.nodes.values()
    asyncio.run(call_released_cluster(members, remove_first_replica))
    for node in members:
        guard = json.loads(read_state_file(path := get_guard_path(node)))
        guard |= {"member_names": ["replica-2", "replica-3"], "barrier_position": [99, 9999]}
        write_state_file(path, json.dumps(guard).encode())

    deployment.cluster.start_nodes("replica-2", "replica-3")

    assert_whole_history(deployment)
    if loses_disk:
        deployment.cluster.kill_nodes("replica-2")
        deployment.cluster.wipe_node("replica-2")
    with deployment:
        assert_whole_history(deployment)
        wait_until(
            lambda: not has_released_store(removed) and open_node_ledger(removed).read_released(),
            "replica-1 has joined",
        )


@pytest.mark.parametrize(
    ("records", "expected_names"),
    [
        pytest.param([("ab", 5), ("abc", 4)], "ab", id="removed"),
        pytest.param([("ab", 5), ("abc", 6)], "abc", id="rolled_back_to_before_its_return"),
        pytest.param([("a", 5), ("a", 5)], "abc", id="unfinished_recovery"),
        pytest.param([("", 0), ("", 0)], "abc", id="format_2"),
    ],
)
def test_most_recent_record_names_the_required_replicas(records, expected_names):
    guards = {
        name: Guard(member_names=frozenset(names), barrier_position=(1, index))
        for name, (names, index) in zip("ab", records, strict=True)
    }

    assert select_member_names(guards, "abc") == set(expected_names)


def test_export_never_discards_a_version_of_another_ledger(extract_federation):
    deployment = extract_federation(3, 3)
    with deployment:
        assert_whole_history(deployment)
    node = deployment.cluster.nodes["replica-1"]
    ledger, records = open_node_ledger(node), read_all_records(node)
    head = ledger.read_entry(ledger.read_released())

    require_ledger_version(records, head)
    del records[get_version_key(HEAD_VERSION)]
    with pytest.raises(UnavailableError, match=f"lack version {HEAD_VERSION} of that ledger"):
        require_ledger_version(records, head)


def test_most_recent_log_on_which_etcd_exits_does_not_block_the_migration(extract_federation):
    deployment = extract_federation(3, 3)
    first, second, _ = nodes = list(deployment.cluster.nodes.values())
    snapshot_path = shutil.copytree(get_etcd_directory(second), second.path / "snapshot")
    asyncio.run(commit_released_record([first, second], "secagg/unconfirmed", b""))
    shutil.rmtree(get_etcd_directory(second))
    snapshot_path.rename(get_etcd_directory(second))
    positions = [read_log_position(get_etcd_directory(node)) for node in nodes]
    assert positions[0] > max(positions[1:])
    (get_etcd_directory(first) / "member/snap/db").write_bytes(b"#" * 2**16)

    with deployment:
        assert_whole_history(deployment)


def test_cluster_that_never_ran_starts_from_its_genesis(extract_federation):
    deployment = extract_federation(3, 3)
    for node in deployment.cluster.nodes.values():
        for path in (get_etcd_directory(node), *node.blob_directory.glob("[1-9]*")):
            shutil.rmtree(path)
        write_state_file(get_guard_path(node), b'{"is_new": true}')
    shutil.rmtree(deployment.federation.operator_directory.data_directory)

    with deployment:
        assert deployment.get_status().head_version == 0


@pytest.mark.parametrize(
    ("guards", "expected_names"),
    [
        pytest.param([Guard(generation=5), Guard(generation=5), Guard()], "ab", id="superseded"),
        pytest.param(
            [Guard(generation=5), Guard(rejected_generations=frozenset({5})), Guard()],
            "bc",
            id="rejected",
        ),
        pytest.param([Guard(history_id=item) for item in "xyy"], "bc", id="other_history"),
    ],
)
def test_only_the_current_cluster_is_exported(guards, expected_names):
    assert (
        "".join(select_current_guards(dict(zip("abc", guards, strict=True)), 3)) == expected_names
    )


def test_unrelated_histories_without_a_majority_are_refused():
    with pytest.raises(DamagedStoreError, match="unrelated histories"):
        select_current_guards({"a": Guard(history_id="x"), "b": Guard(history_id="y")}, 3)


def test_recovery_of_a_minority_discards_no_version():
    guards = {"a": Guard(generation=5), "b": Guard(revision=99, version_count=8), "c": Guard()}

    verify_progress(guards, 3, revision=1, version_count=8)
    verify_progress(guards | {"c": Guard(generation=5)}, 3, revision=1, version_count=7)
    with pytest.raises(DamagedStoreError, match="b has 8"):
        verify_progress(guards, 3, revision=1, version_count=7)
