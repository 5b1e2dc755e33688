"""Overrides of a replica whose state record is corrupt or missing."""

import asyncio
import re
import shutil

import pytest

from secagg.administration.restore import recover_from_disk
from secagg.cluster.data_replacement import stage_replacement
from secagg.cluster.guarded_disk import GuardedDisk
from secagg.cluster.offline_store import copy_store, open_staged_store, override_with_own_log
from secagg.errors import ConfigurationError
from secagg.protocol.rounds.state import STATE_KEY, get_attempt_key, get_audit_key, get_version_key
from secagg.storage.store import ChecksumError
from tests.administration.test_state_rebuild import corrupt_record, corrupt_record_and_copy
from tests.integration.base_case import ALL_SITES, assert_version
from tests.support.commands import read_json_output, run_command
from tests.support.replica_group import (
    Replica,
    assert_all_are_voters,
    create_replicas,
    kill_replicas,
    start_replicas,
)


@pytest.mark.parametrize("corrupt_rows", [corrupt_record, corrupt_record_and_copy])
def test_training_continues_from_a_rebuilt_state(create_deployment, corrupt_rows):
    deployment = create_deployment(max_versions=1)
    [(name, node)] = deployment.cluster.nodes.items()
    deployment.start_training()
    deployment.wait_for_version(1)
    deployment.change_settings(max_versions=2)
    deployment.wait_for_version(2)
    deployment.cluster.stop_nodes(name)
    corrupt_rows(node, STATE_KEY)

    run_command("coordinator", "recover", node.path, "--yes")

    deployment.cluster.start_nodes(name)
    status = deployment.wait_for_status(lambda status: status.head_version == 2, "it serves")
    assert (status.settings.max_versions, status.settings.paused) == (2, True)
    run_command("authority", "sync", deployment.path)
    deployment.change_settings(max_versions=3, paused=False)
    assert_version(deployment, 3, ALL_SITES)


def test_corrupt_state_in_etcd_does_not_prevent_a_restore(create_deployment, tmp_path):
    deployment = create_deployment(replica_count=3)
    node = deployment.cluster.nodes["replica-1"]
    run_command("backup", deployment.path, tmp_path / "backup", "--timeout", 90)
    deployment.change_settings(max_versions=7)
    expected_record = read_json_output("audit", deployment.path, "--timeout", 90)[-1]
    Replica(node.path).read_value("absent")  # The member applies the command before it answers.
    deployment.cluster.stop_nodes("replica-2", "replica-3")
    Replica(node.path).call_gateway(lambda g: g.call_method("maintenance/hash", {}))  # Flushes.
    deployment.cluster.stop_nodes("replica-1")
    path = GuardedDisk(node).etcd_directory / "member/snap/db"
    path.write_bytes(path.read_bytes().replace(b"signed_policy", b"signed_polic?"))

    with pytest.raises(ChecksumError):
        asyncio.run(override_with_own_log(node))
    run_command("restore", tmp_path / "backup", node.path, "--yes")

    deployment.cluster.start_all_nodes()
    assert expected_record in read_json_output("audit", deployment.path, "--timeout", 90)


def test_recover_keeps_every_version_of_an_etcd_disk_with_corrupt_records(create_deployment):
    deployment = create_deployment(replica_count=3, max_versions=2)
    cluster, node = deployment.cluster, deployment.cluster.nodes["replica-1"]
    replica, path = Replica(node.path), GuardedDisk(node).etcd_directory / "member/snap/db"
    deployment.start_training()
    deployment.wait_for_version(2)
    deployment.wait_until_complete("replica-1")
    manifest = replica.read_value(get_version_key(1))
    cluster.stop_nodes("replica-2", "replica-3")
    replica.call_gateway(lambda gateway: gateway.call_method("maintenance/hash", {}))  # Flushes.
    cluster.stop_nodes("replica-1")

    for value, is_state in ((manifest, False), (b"signed_policy", True)):
        content = path.read_bytes()
        assert value in content
        path.write_bytes(content.replace(value, value[:-1] + bytes([value[-1] ^ 1])))
        result = run_command("coordinator", "recover", node.path, "--yes")
        assert ("was rebuilt" in result.stdout + result.stderr) == is_state

    cluster.start_all_nodes()
    deployment.wait_for_status(lambda status: status.head_version == 2, "it serves")
    run_command("authority", "sync", deployment.path, "--timeout", 90)
    deployment.change_settings(max_versions=3, paused=False)
    assert_version(deployment, 3, ALL_SITES)
    assert read_json_output("model", "verify", deployment.path, "--timeout", 90)["model_count"] == 4


@pytest.mark.parametrize("damaged_value", [b"earlier state", b"newest state"])
@pytest.mark.parametrize("damaged_key", [b"data/secagg/statd", b"\xe4ata/sec\0gg/state"])
def test_override_keeps_the_newest_state_after_a_bit_flips_in_its_key(
    tmp_path, damaged_value, damaged_key
):
    with create_replicas(tmp_path) as replicas:
        chosen = replicas[0]
        start_replicas(*replicas)
        chosen.call_store(lambda store: store.commit({}, {STATE_KEY: b"earlier state"}))
        chosen.call_store(lambda store: store.commit({}, {STATE_KEY: b"newest state"}))
        chosen.call_gateway(lambda gateway: gateway.call_method("maintenance/hash", {}))  # Flushes.
        kill_replicas(*replicas)
        path = GuardedDisk(chosen.directory).etcd_directory / "member/snap/db"
        pattern = rb"(?s)data/secagg/state(?=.{,24}%b)" % damaged_value
        content, match_count = re.subn(pattern, damaged_key, path.read_bytes())
        assert match_count
        path.write_bytes(content)

        chosen.override_cluster()

        start_replicas(*replicas)
        assert_all_are_voters(replicas, {STATE_KEY: b"newest state", "secagg/statd": None})


@pytest.mark.parametrize(
    "flipped_bits",
    [
        1,
        pytest.param(
            3, marks=pytest.mark.xfail(strict=True, raises=ChecksumError, reason="LOSS-74")
        ),
    ],
)
def test_recover_spreads_no_corrupt_record(create_deployment, flipped_bits):
    async def read_staged_value(staged):
        async with open_staged_store(damaged.directory, staged) as store:
            return (await store.get(key)).value

    deployment = create_deployment(replica_count=3)
    cluster = deployment.cluster
    damaged = Replica(cluster.nodes["replica-1"].path)
    deployment.change_settings(max_versions=7)
    command = read_json_output("audit", deployment.path, "--timeout", 90)[-1]
    value = damaged.read_value(key := get_audit_key(command["sequence_number"]))
    damaged.call_gateway(lambda gateway: gateway.call_method("maintenance/hash", {}))  # Flushes.
    cluster.stop_nodes(*cluster.nodes)
    path = GuardedDisk(damaged.directory).etcd_directory / "member/snap/db"
    content = path.read_bytes()
    assert value in content
    path.write_bytes(content.replace(value, value[:-1] + bytes([value[-1] ^ flipped_bits])))

    run_command("coordinator", "recover", damaged.path, "--yes")

    with stage_replacement(damaged.directory) as staged:
        copy_store(damaged.directory, staged)
        assert asyncio.run(read_staged_value(staged)) == value


def corrupt_first_records(cluster, *prefixes):
    """Stop the cluster, and flip two bits in the first record of each prefix on replica-1."""
    replica = Replica(cluster.nodes["replica-1"].path)
    records = replica.call_store(lambda store: store.list_range("", "~", limit=1000))
    replica.call_gateway(lambda gateway: gateway.call_method("maintenance/hash", {}))  # Flushes.
    cluster.stop_nodes(*cluster.nodes)
    path = GuardedDisk(replica.directory).etcd_directory / "member/snap/db"
    for prefix in prefixes:
        record = next(record for record in records if record.key.startswith(prefix))
        pattern = b"(?s)%b.{,32}%b" % (re.escape(record.key.encode()), re.escape(record.value))
        content = bytearray(path.read_bytes())
        offsets = [match.end() - 1 for match in re.finditer(pattern, content)]
        assert offsets
        for offset in offsets:
            content[offset] ^= 3
        path.write_bytes(content)


def test_recover_refuses_an_uncorrectable_record_beside_an_intact_disk(create_deployment):
    deployment = create_deployment(replica_count=3)
    cluster = deployment.cluster
    damaged, intact = (Replica(cluster.nodes[name].path) for name in ("replica-1", "replica-2"))
    deployment.change_settings(max_versions=7)
    expected_records = read_json_output("audit", deployment.path, "--timeout", 90)
    intact.read_value("absent")  # The member applies the command before it answers.
    corrupt_first_records(cluster, "secagg/audit/")
    cluster.start_nodes("replica-2")
    intact.wait_for_reason("unreachable")

    with pytest.raises(ConfigurationError, match=r"nothing was changed.*replica-2"):
        asyncio.run(recover_from_disk(damaged.directory))
    cluster.stop_nodes("replica-2")
    run_command("coordinator", "recover", intact.path, "--yes")

    cluster.start_all_nodes()
    assert read_json_output("audit", deployment.path, "--timeout", 90) == expected_records


def test_accepted_loss_of_a_record_causes_no_later_refusal(create_deployment):
    deployment = create_deployment(replica_count=3)
    cluster = deployment.cluster
    chosen, peer = (Replica(cluster.nodes[name].path) for name in ("replica-1", "replica-2"))
    deployment.change_settings(max_versions=7)
    corrupt_first_records(cluster, "secagg/audit/")
    run_command("coordinator", "recover", chosen.path, "--yes")
    cluster.start_nodes("replica-2")
    peer.wait_for_reason("unreachable")

    asyncio.run(recover_from_disk(chosen.directory))


@pytest.mark.parametrize(
    ("pattern", "bit_mask"),
    [
        pytest.param(rb"data/secagg/rosters/.", 1, id="roster_key"),
        pytest.param(rb"data/secagg/rosters", 0x80, id="roster_prefix"),
        pytest.param(
            rb"data/secagg/rosters/.",
            3,
            id="two_key_bits",
            marks=pytest.mark.xfail(strict=True, raises=ChecksumError, reason="LOSS-74"),
        ),
        pytest.param(rb"(?s)data/secagg/(rosters/\w+|state).{30}", 3, id="roster_and_state"),
        pytest.param(
            rb"(?s)data/secagg/(rosters/.|state.{30})",
            3,
            id="roster_key_and_state",
            # The random digest decides whether the corrupt key stays in the range of rosters.
            marks=pytest.mark.xfail(
                strict=True, raises=(ChecksumError, ConfigurationError), reason="LOSS-74"
            ),
        ),
    ],
)
def test_recover_repairs_the_roster_record_of_the_last_disk(create_deployment, pattern, bit_mask):
    async def list_staged_records(staged):
        async with open_staged_store(replica.directory, staged) as store:
            return await store.list_range("", "~", limit=1000)

    deployment = create_deployment(replica_count=3)
    deployment.change_settings(max_versions=7)
    replica = Replica(deployment.cluster.nodes["replica-1"].path)
    corrupt_first_records(deployment.cluster)  # Without a prefix, it only flushes and stops.
    path = GuardedDisk(replica.directory).etcd_directory / "member/snap/db"
    content = bytearray(path.read_bytes())
    for match in re.finditer(pattern, bytes(content)):
        content[match.end() - 1] ^= bit_mask
    path.write_bytes(content)

    asyncio.run(recover_from_disk(replica.directory))

    with stage_replacement(replica.directory) as staged:
        copy_store(replica.directory, staged)
        assert asyncio.run(list_staged_records(staged))


def test_recover_corrects_the_high_bit_in_an_attempt_key(create_deployment):
    deployment = create_deployment(replica_count=3, max_versions=1)
    replica = Replica(deployment.cluster.nodes["replica-1"].path)
    deployment.start_training()
    deployment.wait_for_version(1)
    deployment.wait_until_complete("replica-1")
    expected_value = replica.read_value(get_attempt_key(1))
    assert expected_value
    corrupt_first_records(deployment.cluster)  # Without a prefix, it only flushes and stops.
    path = GuardedDisk(replica.directory).etcd_directory / "member/snap/db"
    key = get_attempt_key(1).encode()
    path.write_bytes(path.read_bytes().replace(key, key[:-1] + bytes([key[-1] ^ 0x80])))

    asyncio.run(recover_from_disk(replica.directory))

    deployment.cluster.start_all_nodes()
    assert replica.read_value(get_attempt_key(1)) == expected_value
    assert replica.call_store(lambda store: store.list_range("", "~", limit=1000))


ZEROED_SECTOR_XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="LOSS-80: a zeroed sector ends the log"
)


@pytest.mark.parametrize(
    ("command", "damaged_index", "zeroes_sector"),
    [
        ("recover", 0, False),
        ("restore", 1, False),
        pytest.param("recover", 0, True, marks=ZEROED_SECTOR_XFAIL),
    ],
)
def test_log_bit_costs_no_other_command(
    create_deployment, tmp_path, command, damaged_index, zeroes_sector
):
    """The database has the first command, and only the log has the second."""
    deployment = create_deployment(replica_count=3)
    cluster, replica = deployment.cluster, Replica(deployment.cluster.nodes["replica-1"].path)
    member_path = GuardedDisk(replica.directory).etcd_directory / "member"
    run_command("backup", deployment.path, tmp_path / "backup", "--timeout", 90)
    deployment.change_settings(max_versions=7)
    corrupt_first_records(cluster)  # Without a prefix, it only flushes and stops.
    database = (member_path / "snap/db").read_bytes()
    cluster.start_all_nodes()
    deployment.change_settings(max_versions=8)
    expected_records = read_json_output("audit", deployment.path, "--timeout", 90)
    corrupt_first_records(cluster)
    (member_path / "snap/db").write_bytes(database)  # etcd flushes it after the log.
    (log_path,) = member_path.glob("wal/*.wal")
    content = log_path.read_bytes()
    key = sorted(set(re.findall(rb"secagg/audit/\d{20}", content)))[damaged_index]
    if zeroes_sector:
        offset = content.index(key) // 512 * 512
        log_path.write_bytes(content[:offset] + bytes(512) + content[offset + 512 :])
    else:
        log_path.write_bytes(content.replace(key, b"r" + key[1:], 1))

    if command == "recover":
        run_command("coordinator", "recover", replica.path, "--yes")
    else:
        run_command("restore", tmp_path / "backup", replica.path, "--yes")
        expected_records = [min(expected_records, key=lambda record: record["sequence_number"])]

    cluster.start_all_nodes()
    assert read_json_output("audit", deployment.path, "--timeout", 90) == expected_records


@pytest.mark.parametrize(
    "has_log",
    [
        True,
        pytest.param(
            False, marks=pytest.mark.xfail(strict=True, raises=ConfigurationError, reason="LOSS-77")
        ),
    ],
)
def test_recover_replays_a_complete_log_for_an_uncorrectable_version(create_deployment, has_log):
    deployment = create_deployment(replica_count=3, max_versions=1)
    deployment.start_training()
    deployment.wait_for_version(1)
    deployment.wait_until_complete("replica-1")
    corrupt_first_records(deployment.cluster, get_version_key(0))
    node = Replica(deployment.cluster.nodes["replica-1"].path).directory
    if not has_log:
        shutil.rmtree(GuardedDisk(node).etcd_directory / "member/wal")

    asyncio.run(recover_from_disk(node))

    deployment.cluster.start_all_nodes()
    assert read_json_output("model", "verify", deployment.path, "--timeout", 90)["model_count"] == 2


def test_last_disk_serves_despite_uncorrectable_roster_and_attempt(create_deployment, tmp_path):
    deployment = create_deployment(replica_count=3, max_versions=1)
    cluster, node = deployment.cluster, deployment.cluster.nodes["replica-1"]
    deployment.start_training()
    deployment.wait_for_version(1)
    deployment.wait_until_complete("replica-1")
    corrupt_first_records(cluster, "secagg/rosters/", "secagg/attempts/")

    run_command("coordinator", "recover", node.path, "--yes")

    cluster.start_all_nodes()
    records = Replica(node.path).call_store(lambda store: store.list_range("", "~", limit=1000))
    assert any(record.key.startswith("secagg/rosters/") for record in records)
    deployment.wait_for_status(lambda status: status.head_version == 1, "it serves")
    run_command("backup", deployment.path, tmp_path / "backup", "--timeout", 90)


def test_successor_of_a_single_replica_waits_for_a_restore(create_deployment, tmp_path):
    deployment = create_deployment(max_versions=1)
    [(name, node)] = deployment.cluster.nodes.items()
    deployment.start_training()
    deployment.wait_for_version(1)
    run_command("backup", deployment.path, tmp_path / "backup")
    deployment.cluster.stop_nodes(name)
    node.path.rename(tmp_path / "lost")

    output = run_command("coordinator", "replace", deployment.path, name, "--offline").stdout
    deployment.cluster.start_nodes(name)

    Replica(node.path).wait_for_reason("secagg restore")
    assert "secagg restore BACKUP" in output
    deployment.cluster.stop_nodes(name)
    run_command("restore", tmp_path / "backup", node.path, "--yes")
    deployment.cluster.start_nodes(name)
    assert deployment.get_status().head_version == 1
