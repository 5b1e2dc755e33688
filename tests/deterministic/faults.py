"""Faults of one machine. Each function takes the world, the machine and the fault's duration."""

import asyncio
import dataclasses

import numpy as np

from secagg.cluster.heartbeats import MIN_HANG_SECONDS
from secagg.protocol.rounds.transitions import claim_leadership
from tests.deterministic.disk import HEALTHY_FSYNC_SECONDS


def crash(world, machine, seconds):
    machine.crash()
    world.scheduler.call_later(seconds, machine.boot)


def lose_power(world, machine, seconds):
    machine.lose_power()
    world.scheduler.call_later(seconds, machine.boot)


def replace_disk(world, machine, seconds):
    lose_power(world, machine, seconds)
    machine.disk.erase_files()


def kill_process(world, machine, seconds):
    machine.kill_process(world.generator.choice(list(machine.programs)))


def kill_workers_during_election(world, machine, seconds):
    """The machine's sites repeat their uploads elsewhere while its core cannot commit them."""
    world.store.start_election()
    for name in sorted(machine.programs.keys() - {"core"}):
        machine.kill_process(name)


def claim_next_epoch(world, machine, seconds):
    """A delayed claim of the machine commits while the leader is healthy and still running."""
    if world.ledger.is_tail_replicated and world.store.has_quorum(machine):
        state = claim_leadership(world.checker.state, machine.name).state
        world.commit_successor(machine, state)


def pause(world, machine, seconds):
    machine.pause(seconds)


def pause_process(world, machine, seconds):
    """The supervisor replaces a process that stays hung."""
    if machine.loops:
        name = world.generator.choice(list(machine.loops))
        machine.loops[name].block_until(world.now + seconds)
        if seconds > MIN_HANG_SECONDS:
            world.scheduler.call_later(MIN_HANG_SECONDS, machine.kill_process, name)


def isolate(world, machine, seconds):
    machine.isolate(seconds)


def cut_one_path(world, machine, seconds):
    """The machine loses one other node, and reaches the rest."""
    other = world.generator.choice([node for node in world.nodes if node is not machine])
    world.network.block_path(machine, other, seconds)


def cut_off_peers(world, machine, seconds):
    for node in world.nodes:
        world.network.block_path(machine, node, seconds)


def cut_off_sites(world, machine, seconds):
    for site in world.sites:
        world.network.block_path(machine, site, seconds)


def reset_connections(world, machine, seconds):
    for transport in world.network.list_transports(machine):
        if world.generator.random() < 0.7:
            transport.reset_both_ends()


def stall_disk(world, machine, seconds):
    machine.disk.stalled_until = world.now + seconds


def fill_disk(world, machine, seconds):
    machine.disk.full_until = world.now + seconds


def slow_down_disk(world, machine, seconds):
    machine.disk.fsync_seconds = 2.0
    world.scheduler.call_later(
        seconds, setattr, machine.disk, "fsync_seconds", HEALTHY_FSYNC_SECONDS
    )


def slow_down_cpu(world, machine, seconds):
    machine.cpu_slowdown = world.generator.choice([30, 300])
    world.scheduler.call_later(seconds, setattr, machine, "cpu_slowdown", 1.0)


def slow_down_link(world, machine, seconds):
    """Enough for heartbeats, but not for models."""
    machine.set_link_rate(world.generator.choice([30_000, 50_000]))
    world.scheduler.call_later(seconds, machine.set_link_rate, machine.nominal_bytes_per_second)


def flip_bits(world, machine, seconds):
    """One bit in about half of the files that hold models, sums, tables, uploads or entries."""
    for path in machine.disk.list_files():
        is_payload = path.parent != machine.disk.directory
        if is_payload and world.generator.random() < 0.5:
            machine.disk.flip_bit(path)


def step_clock(world, machine, seconds):
    machine.unix_offset += world.generator.choice([-1, 1]) * world.generator.choice([90, 3e6])


async def raise_error(result):
    raise RuntimeError("the trainer failed")


async def hang(result):
    await asyncio.Future()


async def return_nan(result):
    return dataclasses.replace(result, model={"weight": result.model["weight"] * np.nan})


async def diverge(result):
    return dataclasses.replace(result, model={"weight": (result.model["weight"] + 1) * 1e30})


async def return_unix_time_as_count(result):
    return dataclasses.replace(result, sample_count=1_700_000_000)


TRAINER_BUGS = (raise_error, hang, return_nan, diverge, return_unix_time_as_count)
