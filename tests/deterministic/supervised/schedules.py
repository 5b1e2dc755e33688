"""Random schedules of restarts, lost disks, recoveries and credential changes, during rounds."""

import random

from secagg.coordinator.ledger.members import MAX_LAG_SECONDS
from secagg.errors import SecaggError
from tests.deterministic import faults
from tests.deterministic.checker import require
from tests.deterministic.federation import Layout
from tests.deterministic.schedules import FOREVER_SECONDS, inject_fault
from tests.deterministic.supervised import faults as node_faults
from tests.deterministic.supervised import procedures
from tests.deterministic.supervised.faults import StepCrash
from tests.deterministic.supervised.world import open_supervised_world

RESTARTS = (
    faults.crash,
    faults.lose_power,
    node_faults.restart_service,
    node_faults.kill_supervisor,
    node_faults.kill_etcd,
    node_faults.kill_core,
)
OUTAGES = (
    faults.pause,
    node_faults.pause_process,
    faults.isolate,
    faults.cut_one_path,
    faults.cut_off_peers,
    faults.reset_connections,
    faults.stall_disk,
    faults.fill_disk,
    node_faults.break_etcd,
)
DISK_LOSSES = (
    faults.replace_disk,
    node_faults.roll_back_disk,
    node_faults.roll_back_under_supervisor,
    node_faults.restore_file_copy,
    node_faults.truncate_ledger,
    node_faults.damage_ledger,
)
_SINGLE_REPLICA_FAULTS = (*RESTARTS, faults.pause, faults.fill_disk, node_faults.damage_one_copy)
STEP_FAULTS = (faults.crash, faults.lose_power)
_DURATIONS = (0.05, 0.5, 0.5, 2.0, 4.0, 13.0)


def allow_lost_attempts(world):
    world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True
    world.tolerated_errors = (OSError, SecaggError)


def train_briefly(world):
    """Stop at a random point of a round, with a snapshot of each disk from an earlier one."""
    generator = world.generator
    world.workload.max_training_seconds = generator.choice([0.5, 4.0])
    for node in world.nodes:
        world.scheduler.call_later(generator.uniform(0.5, 4.0), node.take_snapshot)
    world.wait_for_version(1, world.layout.round_seconds)
    world.run_for(generator.uniform(0.0, 2.0))


class FaultInjector:
    """Any replica may fail at any time, but only a fixed minority of the disks loses data."""

    def __init__(self, world):
        self._world, self._generator = world, world.generator
        self.fragile_nodes = self._generator.sample(world.nodes, len(world.nodes) // 2)
        self._end_time = 0.0

    def draw_fault(self, node):
        generator = self._generator
        if len(self._world.nodes) == 1:
            return generator.choice(_SINGLE_REPLICA_FAULTS)
        kinds = [RESTARTS, OUTAGES, *[DISK_LOSSES] * 2 * (node in self.fragile_nodes)]
        return generator.choice(generator.choice(kinds))

    def inject_fault(self, fault, node, seconds):
        self._end_time = max(self._end_time, self._world.now + seconds)
        inject_fault(self._world, fault, node, seconds)

    def inject_random_faults(self):
        world, generator = self._world, self._generator
        draw = generator.random()
        if draw < 0.15:
            generator.choice(self.fragile_nodes or world.nodes).take_snapshot()
        if draw < 0.3:
            fault = generator.choice(STEP_FAULTS)
            StepCrash(world, generator.randrange(25), fault, is_total=generator.random() < 0.3)
        count = 1 if generator.random() < 0.5 else generator.randint(1, len(world.nodes))
        for node in generator.sample(world.nodes, count):
            self.inject_fault(self.draw_fault(node), node, generator.choice(_DURATIONS))

    def inject_bursts(self, burst_count):
        for _ in range(burst_count):
            self.inject_random_faults()
            seconds = self._generator.choice([0.05, 0.3, 1.0, 3.0])
            self._world.run_for(seconds * self._generator.uniform(0.5, 1.5))
        self.wait_for_end()

    def wait_for_end(self):
        self._world.on_step = lambda host, step: None
        self._world.run_for(max(0.0, self._end_time - self._world.now))


def require_progress(world):
    procedures.wait_for_next_version(world)
    procedures.wait_until_healed(world)


def run_rebuilds(world):
    """No operator is needed, and nothing that was released is lost."""
    generator = world.generator
    allow_lost_attempts(world)
    world.network.loss_rate = generator.choice([0, 0, 0, 0.02])
    if generator.random() < 0.9:  # Otherwise the faults interrupt the first boot.
        train_briefly(world)
    FaultInjector(world).inject_bursts(generator.randint(2, 8))
    if generator.random() < 0.3:  # Once every disk has caught up, any minority may fail.
        procedures.wait_until_healed(world)
        FaultInjector(world).inject_bursts(generator.randint(1, 4))
    require_progress(world)


def _hide_newest_entries(world, injector):
    """Some replicas lag. The intact holders of what they lack then leave, and the others forget."""
    generator, fragile_nodes = world.generator, injector.fragile_nodes
    intact_nodes = [node for node in world.nodes if node not in fragile_nodes]
    generator.shuffle(intact_nodes)
    lagging_count = generator.randint(1, len(world.nodes) // 2)
    lag_seconds = generator.choice([0.3, 1.0, 2.5, 4.0]) * generator.uniform(0.7, 1.3)
    for node in intact_nodes[:lagging_count]:
        fault = generator.choice([faults.pause, faults.isolate, faults.fill_disk, faults.crash])
        injector.inject_fault(fault, node, lag_seconds + generator.choice([0.1, 0.1, 2.0]))
    for node in fragile_nodes:
        if generator.random() < 0.7:
            node.take_snapshot()
    world.run_for(lag_seconds)
    if generator.random() < 0.5:  # Stop between an entry's commit and its release.
        tail = world.ledger.tail
        world.run_for(0.1, lambda: world.ledger.tail is not tail)
        world.run_for(generator.uniform(0.0, 0.01))
    for node in intact_nodes[lagging_count:]:
        fault = generator.choice([faults.lose_power, faults.isolate, faults.pause])
        injector.inject_fault(fault, node, generator.choice([3.0, 6.0]))
    for node in fragile_nodes:
        losses = [node_faults.roll_back_disk, node_faults.roll_back_under_supervisor]
        fault = generator.choice([*losses * 2, *DISK_LOSSES, *[node_faults.kill_etcd] * 3])
        injector.inject_fault(fault, node, 0.2)


def run_hidden_entries(world):
    """Uniform faults rarely leave a released entry on a single intact disk, so this one aims."""
    generator, injector = world.generator, FaultInjector(world)
    allow_lost_attempts(world)
    train_briefly(world)
    world.workload.max_training_seconds = 0.5
    for _ in range(generator.randint(1, 3)):
        _hide_newest_entries(world, injector)
        world.run_for(generator.choice([2.0, 4.0, 8.0]))
    injector.wait_for_end()
    require_progress(world)


def run_lost_replicas(world):
    """A minority is lost for good. After 15 s, or a version, the others restart unaided."""
    generator = world.generator
    allow_lost_attempts(world)
    train_briefly(world)
    nodes = generator.sample(world.nodes, len(world.nodes))
    for _ in range(len(nodes) // 2):
        node = nodes.pop()
        inject_fault(
            world,
            generator.choice([*STEP_FAULTS, faults.pause, faults.isolate]),
            node,
            FOREVER_SECONDS,
        )
        # The first version may have been acknowledged before the fault.
        version, end_time = world.checker.head_version + 2, world.now + 15.0
        world.run_for(15.0, lambda version=version: world.checker.head_version >= version)
        world.run_for(min(MAX_LAG_SECONDS, end_time - world.now))  # A silent one may only be late.
    for _ in range(generator.randint(1, 4)):
        if generator.random() < 0.4:
            _draw_step_crash(world, 8)
        for node in generator.sample(nodes, generator.randint(1, len(nodes))):
            inject_fault(
                world, generator.choice(RESTARTS), node, generator.choice([0.05, 0.5, 2.0])
            )
        world.run_for(generator.choice([0.3, 1.0, 3.0]))
    procedures.wait_for_next_version(world)
    world.on_step = lambda host, step: None
    procedures.wait_until_healed(world, nodes)


def run_rejected_recovery(world):
    """`recover` runs on a replica that is cut off from a serving majority, without effect."""
    generator = world.generator
    allow_lost_attempts(world)
    train_briefly(world)
    procedures.wait_until_healed(world)
    injector = FaultInjector(world)
    node = injector.fragile_nodes[0]
    procedures.stop_replica(world, node)
    node.isolate(FOREVER_SECONDS)
    procedures.repeat_command(world, node, "coordinator", "recover", node.directory.path, "--yes")
    node.take_snapshot()
    procedures.wait_for_next_version(world)
    node.isolated_until = 0.0
    steps = []
    world.on_step = lambda host, step: steps.append(step)
    node.start_service()
    # A majority that fails before it is reached has not met the recovery.
    require(world.run_for(30, lambda: "receive RejectRequest" in steps), "liveness: no rejection")
    crash = StepCrash(world, generator.randrange(30), generator.choice(STEP_FAULTS))
    procedures.wait_until_healed(world)
    crash.disarm()
    injector.inject_fault(node_faults.roll_back_disk, node, 0.5)
    injector.inject_bursts(generator.randint(1, 3))
    require_progress(world)


def run_rejoins(world):
    """P6: faults of a minority, with any disk, cost no attempt, no site and no generation."""
    generator, injector = world.generator, FaultInjector(world)
    world.tolerated_errors = (OSError, SecaggError)
    world.is_refusal_allowed = False
    train_briefly(world)
    for _ in range(2):
        procedures.wait_until_healed(world)
        for node in generator.sample(world.nodes, generator.randint(1, len(world.nodes) // 2)):
            injector.inject_fault(injector.draw_fault(node), node, generator.choice(_DURATIONS))
        injector.wait_for_end()
        world.run_for(2.0)
    require_progress(world)
    require(len(world.etcd.clusters) == 1, "P6: a minority fault caused a rebuild")


def _draw_step_crash(world, max_step_count):
    generator = world.generator
    step_index = generator.randrange(2 * max_step_count)
    fault = generator.choice(STEP_FAULTS)
    return StepCrash(world, step_index, fault, is_total=generator.random() < 0.3)


def _finish_recovery(world):
    generator, injector = world.generator, FaultInjector(world)
    for _ in range(generator.choice([0, 0, 2, 4]) * (len(world.nodes) > 1)):
        fault, node = generator.choice(RESTARTS + OUTAGES), generator.choice(world.nodes)
        arguments = (fault, node, generator.choice(_DURATIONS))
        world.scheduler.call_later(generator.uniform(0.0, 1.5), injector.inject_fault, *arguments)
    procedures.resume_after_recovery(world)
    world.on_step = lambda host, step: None
    procedures.wait_until_healed(world)
    world.ledger.min_recovered_version = None
    procedures.wait_for_next_version(world)
    for node in injector.fragile_nodes:  # Its snapshot is from the discarded history.
        injector.inject_fault(node_faults.roll_back_disk, node, 0.5)
    if generator.random() < 0.5:
        for node in world.nodes:
            injector.inject_fault(faults.lose_power, node, 0.5)
    injector.inject_bursts(generator.randint(0, 2))
    require_progress(world)


def run_recovery(world, create_step_crash=lambda world: _draw_step_crash(world, 40)):
    """A majority of the disks is lost. The cluster waits, and `recover` keeps what is left."""
    generator = world.generator
    allow_lost_attempts(world)
    train_briefly(world)
    survivors = generator.sample(world.nodes, max(1, len(world.nodes) // 2))
    if generator.random() < 0.3 and len(world.nodes) > 1:  # A survivor may lack the last versions.
        inject_fault(world, faults.crash, survivors[0], 3.0)
        world.run_for(2.9)
    for node in world.nodes:
        inject_fault(
            world, faults.lose_power if node in survivors else faults.replace_disk, node, 1
        )
    world.run_for(generator.uniform(1.5, 5.0))
    if len(world.nodes) > 1:
        require(not any(map(world.etcd.find_member, world.nodes)), "P1: a minority of disks serves")
    world.checker.record_lost_majority(survivors)
    world.ledger.min_recovered_version = max(map(procedures.read_disk_version, survivors))
    node = generator.choice(world.nodes)
    procedures.stop_replica(world, node)
    sources = [word for item in survivors for word in ("--from", item.directory.path)]
    crash = create_step_crash(world)
    arguments = ("coordinator", "recover", node.directory.path, "--yes", *sources)
    procedures.repeat_command(world, node, *arguments)
    _finish_recovery(world)
    return crash


def run_restore(world, create_step_crash=lambda world: _draw_step_crash(world, 50)):
    """A backup from the middle of a round is restored, and later versions are discarded."""
    generator, backup_path = world.generator, world.federation.path / "backup"
    allow_lost_attempts(world)
    train_briefly(world)
    world.ledger.min_recovered_version = None
    version = world.checker.head_version
    procedures.repeat_command(world, world.operator, "backup", world.federation.path, backup_path)
    world.run_for(generator.choice([0.0, 3.0]))
    node = generator.choice(world.nodes)
    keeps_disks = generator.random() < 0.4
    for item in world.nodes:
        item.is_service_enabled = False
        inject_fault(world, faults.lose_power if keeps_disks else faults.replace_disk, item, 0.5)
    world.ledger.min_recovered_version = version
    crash = create_step_crash(world)
    arguments = ("restore", backup_path, node.directory.path, "--yes", "--accept-disclosure")
    procedures.repeat_command(world, node, *arguments)
    _finish_recovery(world)
    return crash


def _replace_replica(world, node):
    if world.generator.random() < 0.6:
        node.is_service_enabled = False
        inject_fault(world, faults.lose_power, node, 0.0)
        world.run_for(world.generator.choice([0.1, 3.0, 12.0]))
    return procedures.replace_replica(world, node)


def run_credential_changes(world):
    """Replacements, revocations and renewals take effect, also while other replicas restart."""
    generator, injector = world.generator, FaultInjector(world)
    has_faults = generator.random() < 0.7
    if has_faults:
        allow_lost_attempts(world)
    train_briefly(world)

    def restart_replica():
        fault, node = generator.choice(RESTARTS), generator.choice(world.nodes)
        if node.is_service_enabled:
            injector.inject_fault(fault, node, generator.choice(_DURATIONS))

    for _ in range(generator.randint(1, 2)):
        procedures.wait_until_healed(world)
        if has_faults:
            _draw_step_crash(world, 20)
            for _ in range(generator.randint(0, 2)):
                world.scheduler.call_later(generator.uniform(0.0, 4.0), restart_replica)
        draw = generator.random()
        if draw < 0.25:
            procedures.renew_certificates(world)
        elif draw < 0.5:
            procedures.wait_until_key_is_refused(world, procedures.revoke_aggregator(world))
        else:
            serial_number = _replace_replica(world, generator.choice(injector.fragile_nodes))
            procedures.wait_until_key_is_refused(world, serial_number)
        world.run_for(4.0)
        injector.wait_for_end()
    require_progress(world)


def run_cold_start(world, create_step_crash):
    """All replicas lose power, one of them lags, and a minority of the disks is empty."""
    allow_lost_attempts(world)
    train_briefly(world)
    world.nodes[-1].crash()
    world.run_for(1.0)
    for index, node in enumerate(world.nodes):
        fault = faults.replace_disk if index < len(world.nodes) // 2 else faults.lose_power
        inject_fault(world, fault, node, 0.5)
    crash = create_step_crash(world)
    require_progress(world)
    return crash


def run_replacement(world, create_step_crash):
    allow_lost_attempts(world)
    train_briefly(world)
    crash = create_step_crash(world)
    procedures.wait_until_key_is_refused(world, _replace_replica(world, world.nodes[0]))
    require_progress(world)
    return crash


PROCEDURES = {
    "cold_start": run_cold_start,
    "recover": run_recovery,
    "restore": run_restore,
    "replace": run_replacement,
}


def run_step_crash(procedure, replica_count, step_index, fault, *, is_total, log_level=None):
    """Return whether the procedure has that many steps. All runs are equal before the fault."""
    layout = Layout(replica_count=replica_count)
    with open_supervised_world(procedure, layout, log_level=log_level) as world:
        crash = PROCEDURES[procedure](
            world, lambda world: StepCrash(world, step_index, fault, is_total=is_total)
        )
    return crash.has_happened


KINDS = {
    "rebuilds": (run_rebuilds, (1, 3, 3, 3, 3, 5, 5)),
    "rejoins": (run_rejoins, (3, 3, 5)),
    "hidden_entries": (run_hidden_entries, (3, 3, 5)),
    "lost_replicas": (run_lost_replicas, (3, 3, 5)),
    "rejected_recovery": (run_rejected_recovery, (3, 3, 5)),
    "recover": (run_recovery, (1, 3, 3, 5)),
    "restore": (run_restore, (1, 3, 3, 5)),
    "credentials": (run_credential_changes, (3, 3, 5)),
}


def run_schedule(kind, seed, *, log_level=None, replica_count=None, **options):
    """Return the finished world, or raise the first violation."""
    run_faults, replica_counts = KINDS[kind]
    replica_count = replica_count or random.Random(f"layout {seed}").choice(replica_counts)
    layout = Layout(replica_count=replica_count)
    try:
        with open_supervised_world(f"{kind} {seed}", layout, log_level=log_level) as world:
            world.log(str(layout))
            run_faults(world, **options)
    except Exception as error:
        error.add_note(f"replay with: python -m tests.deterministic {kind} {seed}")
        raise
    return world
