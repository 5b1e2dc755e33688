"""What an operator does, as docs/operating describes it, and what must hold afterwards."""

import shutil

from cryptography import x509

from secagg.cluster.status import NO_VOTE_REASON, SupervisorState, read_supervisor_status
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.wire import compute_digest, decode
from secagg.storage.ledger.chain import select_head
from secagg.storage.ledger.directory import open_node_ledger
from tests.deterministic.checker import require
from tests.deterministic.supervised.hosts import SUPERVISOR

HEALING_SECONDS = 150.0
"""Covers the longest retransmission, and two timeouts of an etcd without a leader."""
_MAX_COMMAND_COUNT = 8


def is_serving(world, node):
    """It need not vote yet, so that a fault can follow a join at once."""
    status = read_supervisor_status(node.directory)
    has_store = len(world.nodes) == 1 or world.etcd.find_member(node)
    has_quorum = status and (
        status.state is SupervisorState.SERVING or status.reason == NO_VOTE_REASON
    )
    return "core" in node.loops and has_store and has_quorum


def is_voter(world, node):
    return is_serving(world, node) and node.name in world.ledger.tail.voters


def read_reason(node):
    status = read_supervisor_status(node.directory)
    return status.reason if status else ""


def wait_until_healed(world, nodes=None, timeout_seconds=HEALING_SECONDS):
    """Each of `nodes` serves, votes and has an intact copy of every released record and version."""
    nodes = nodes or world.nodes

    def has_chain(node):
        ledger = open_node_ledger(node.directory)
        return all(ledger.read_entry(entry.id) for entry in chain)

    world.wait_until(
        lambda: all(is_voter(world, node) for node in nodes), timeout_seconds, f"{nodes} vote"
    )
    chain = world.ledger.list_released_chain()
    world.wait_until(lambda: all(map(has_chain, nodes)), timeout_seconds, "the chains are whole")
    version = world.checker.head_version
    world.wait_until(
        lambda: all(world.checker.has_versions(node, version) for node in nodes),
        timeout_seconds,
        f"each replica has the files of versions 1 to {version}",
    )


def wait_for_next_version(world):
    timeout_seconds = HEALING_SECONDS + world.layout.round_seconds
    world.wait_for_version(world.checker.head_version + 1, timeout_seconds)


def repeat_command(world, host, *arguments):
    """An operator repeats a command that was killed, or that found no leader."""
    for _ in range(_MAX_COMMAND_COUNT):
        if world.run_command(host, *arguments):
            return
        world.run_for(3.0)
    require(False, f"liveness: `secagg {arguments[0]}` keeps failing: {world.exit_messages[-1:]}")


def stop_replica(world, node):
    node.stop_service()
    world.wait_until(lambda: SUPERVISOR not in node.loops, 30, f"{node} stops")


def read_disk_version(node):
    """Return the newest version in the ledger of `node`, or -1."""
    ledger = open_node_ledger(node.directory)
    head = select_head(ledger.read_headers().values())
    return (
        decode(ledger.read_entry(head.id).state, ClusterState).head_manifest.version if head else -1
    )


def resume_after_recovery(world):
    """Follow the steps that `recover` and `restore` print."""
    recovery_count = world.ledger.recovery_count
    for node in world.nodes:
        node.start_service()
    world.wait_until(
        lambda: world.ledger.recovery_count > recovery_count, HEALING_SECONDS, "the recovery serves"
    )
    digest = compute_digest(world.checker.manifests[-1]).hex()
    options = ("--version", world.checker.head_version, "--digest", digest)
    for client in (*world.sites, world.reader):
        client.crash()
        repeat_command(world, world.operator, "accept-loss", client.directory.path, *options)
        client.boot()
    repeat_command(world, world.operator, "authority", "sync", world.federation.path)
    repeat_command(world, world.operator, "resume", world.federation.path)


def replace_replica(world, node):
    """The old machine may still run, and is switched off once the command has succeeded."""
    path = node.directory.path
    output_path = path.with_suffix(f".successor-{next(world.scheduler.serial_numbers)}")
    serial_number = x509.load_der_x509_certificate(node.certificate).serial_number
    arguments = ("coordinator", "replace", world.federation.path, node.name)
    for _ in range(_MAX_COMMAND_COUNT):
        shutil.rmtree(output_path, ignore_errors=True)
        if world.run_command(world.operator, *arguments, "--output", output_path):
            break
        world.run_for(3.0)
    else:
        require(False, f"liveness: no successor of {node}: {world.exit_messages[-1:]}")
    world.run_for(world.generator.choice([0.0, 0.5, 3.0]))
    node.lose_power()
    node.disk.erase_files()
    node.discard_snapshot()
    shutil.rmtree(path)
    output_path.rename(path)
    node.disk.directory.mkdir()
    node.is_service_enabled = True
    node.boot()
    return serial_number


def revoke_aggregator(world):
    """Any node's revocation makes each replica restart its etcd. Return the serial number."""
    path = world.federation.path
    for _ in range(_MAX_COMMAND_COUNT):  # A killed command may have used up its name.
        number = next(world.scheduler.serial_numbers)
        name, host = f"aggregator-{number}", f"host-{number}.invalid"
        if world.run_command(world.operator, "aggregator", "add", path, name, "--host", host):
            break
    pem = world.federation.get_node_directory(name).certificate_path.read_bytes()
    repeat_command(world, world.operator, "authority", "revoke", path, "--node", name)
    return x509.load_pem_x509_certificate(pem).serial_number


def wait_until_key_is_refused(world, serial_number):
    """Every etcd has started after the revocation, so the key has no open connection to it."""

    def is_refused(node):
        member = world.etcd.find_member(node)
        return member and serial_number in member.revoked_serial_numbers

    repeat_command(world, world.operator, "authority", "sync", world.federation.path)
    world.wait_until(
        lambda: all(map(is_refused, world.nodes)), HEALING_SECONDS, "etcd refuses the revoked key"
    )


def renew_certificates(world):
    certificates = {node: node.certificate for node in world.nodes}
    path = world.federation.path
    options = [word for node in world.nodes for word in ("--node", node.name)]
    output_path = path / "renewed"
    repeat_command(
        world, world.operator, "authority", "renew", path, *options, "--output", output_path
    )
    repeat_command(world, world.operator, "authority", "sync", path)
    world.wait_until(
        lambda: all(node.certificate != item for node, item in certificates.items()),
        HEALING_SECONDS,
        "each replica has installed its renewed certificate",
    )
