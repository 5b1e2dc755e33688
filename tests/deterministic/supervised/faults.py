"""Faults of a replica with a supervisor, in addition to those of `tests.deterministic.faults`."""

import os

from secagg.storage.ledger.entry import parse_entry_id
from tests.deterministic import faults
from tests.deterministic.supervised.hosts import SUPERVISOR


def restart_service(world, node, seconds):
    node.stop_service()
    world.scheduler.call_later(seconds, node.start_service)


def kill_supervisor(world, node, seconds):
    node.kill_process(SUPERVISOR)


def kill_etcd(world, node, seconds):
    node.kill_process("etcd")


def kill_core(world, node, seconds):
    node.kill_process("core")


def pause_process(world, node, seconds):
    if node.loops:
        node.loops[world.generator.choice(list(node.loops))].block_until(world.now + seconds)


def break_etcd(world, node, seconds):
    world.etcd.broken_hosts.add(node)
    node.kill_process("etcd")
    world.scheduler.call_later(seconds, world.etcd.broken_hosts.discard, node)


def roll_back_disk(world, node, seconds):
    faults.lose_power(world, node, seconds)
    node.restore_snapshot()


def roll_back_under_supervisor(world, node, seconds):
    for name in [name for name in node.loops if name != SUPERVISOR]:
        node.kill_process(name)
    node.restore_snapshot()


def restore_file_copy(world, node, seconds):
    faults.lose_power(world, node, seconds)
    node.restore_snapshot(is_file_copy=True)


def _list_entry_paths(node):
    """Return both copies of each entry, oldest entry first."""
    paths = (path for path in node.disk.list_files() if parse_entry_id(path.name))
    return sorted(paths, key=lambda path: path.name)


def truncate_ledger(world, node, seconds):
    """The newest entries vanish without a trace, while the processes keep running."""
    paths = _list_entry_paths(node)
    for path in paths[-world.generator.randint(1, 8) :]:
        node.disk.destroyed_names.add(path.name)
        path.unlink()
    for path in node.disk.list_files():
        if path.name == "released":
            os.truncate(path, 0)


def damage_ledger(world, node, seconds):
    for path in _list_entry_paths(node):
        if world.generator.random() < 0.6:
            node.disk.flip_bit(path)


def damage_one_copy(world, node, seconds):
    """Even a single replica must survive this."""
    name = world.generator.choice(["ledger", "copies"])
    paths = _list_entry_paths(node)
    for path in paths:
        has_copy = sum(item.name == path.name for item in paths) == 2
        if path.parent.name == name and has_copy and path.name not in node.disk.destroyed_names:
            node.disk.flip_bit(path)


class StepCrash:
    """Fails machines just before one step of a supervisor or a command.

    A step is an fsync, the start of a process, or the receipt or the answer of a peer's request.
    """

    def __init__(self, world, step_index, fault, *, is_total=False, seconds=0.5):
        self._world, self._fault, self._seconds = world, fault, seconds
        self._remaining_count, self._is_total = step_index, is_total
        self.has_happened = False
        world.on_step = self._count_step

    def _count_step(self, host, step):
        self._remaining_count -= 1
        if self._remaining_count < 0:
            self.disarm()
            self.has_happened = True
            world = self._world
            world.log(f"FAULT {self._fault.__name__} machine={host} before step={step!r}")
            for item in dict.fromkeys([host, *world.nodes * self._is_total]):
                self._fault(world, item, self._seconds)

    def disarm(self):
        self._world.on_step = lambda host, step: None
