"""Random fault schedules. A kind and a seed determine the federation, the faults and the checks."""

import asyncio
import functools
import random
from unittest import mock

from secagg.errors import SecaggError
from secagg.protocol.operations import AbortReason, Exclusion
from secagg.protocol.rounds.early_plan_timing import EarlyPlanTiming
from tests.deterministic import faults
from tests.deterministic.checker import parse_indexes, require
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

NODE_FAULTS = (
    faults.crash,
    faults.lose_power,
    faults.replace_disk,
    faults.kill_process,
    faults.kill_workers_during_election,
    faults.pause,
    faults.pause_process,
    faults.isolate,
    faults.cut_one_path,
    faults.cut_off_peers,
    faults.cut_off_sites,
    faults.reset_connections,
    faults.stall_disk,
    faults.fill_disk,
    faults.slow_down_cpu,
    faults.flip_bits,
    faults.step_clock,
)
SITE_FAULTS = (
    faults.crash,
    faults.lose_power,
    faults.pause,
    faults.isolate,
    faults.reset_connections,
    faults.flip_bits,
)
DEGRADATIONS = (
    faults.slow_down_link,
    faults.slow_down_disk,
    faults.stall_disk,
    faults.fill_disk,
    faults.pause_process,
    faults.cut_one_path,
    faults.cut_off_peers,
    faults.cut_off_sites,
)
_DESTRUCTIVE_FAULTS = (faults.replace_disk, faults.flip_bits)
_FAULT_SECONDS = 12.0
_LONG_TRAINING_SECONDS = 10.0
_RESTART_SECONDS = 1.0
_MAX_VERSION = 100
"""No schedule publishes as many versions."""
FOREVER_SECONDS = 1e6
_LARGE_PARAMETER_COUNT = 2**18
"""Large enough to be paced, and to exceed a socket's buffer."""


def inject_fault(world, fault, machine, seconds):
    world.log(f"FAULT {fault.__name__} machine={machine} seconds={seconds} phase={world.phase}")
    world.event_counts[fault.__name__, world.phase] += 1
    if fault is faults.fill_disk:
        world.tolerated_errors += (OSError,)
    if fault is faults.flip_bits:
        world.tolerated_errors += (SecaggError,)
    fault(world, machine, seconds)


def select_node(world, is_leader):
    """A follower is drawn in proportion to its sites."""
    followers = [item for item in world.nodes_by_site.values() if item is not world.leader]
    return world.leader if is_leader or not followers else world.generator.choice(followers)


class FaultInjector:
    """Injects faults just after commits and uploads, so that even a short phase gets them."""

    def __init__(self, world, node_faults, *, is_minority_only):
        self._world, self._generator = world, world.generator
        self._node_faults, self._is_minority_only = node_faults, is_minority_only
        self._fault_rate = self._generator.choice([0.1, 0.2, 0.5])
        # P1 assumes that a majority of disks is intact.
        self._fragile_nodes = self._generator.sample(world.nodes, len(world.nodes) // 2)
        self._recovered_at, self._is_active = {}, True
        world.on_progress = self._schedule_fault

    def stop(self):
        """Return the seconds until the last fault has ended."""
        self._is_active = False
        return max([self._world.now, *self._recovered_at.values()]) - self._world.now

    def _schedule_fault(self, active_node):
        if self._generator.random() < self._fault_rate:
            delay_seconds = self._generator.choice([0.02, 0.15]) * self._generator.random()
            self._world.scheduler.call_later(delay_seconds, self._inject_random_fault, active_node)

    def _list_healthy(self, machines):
        return [item for item in machines if self._recovered_at.get(item, 0.0) <= self._world.now]

    def _inject(self, fault, machines, seconds):
        for machine in self._list_healthy(machines):
            self._recovered_at[machine] = self._world.now + seconds + _RESTART_SECONDS
            inject_fault(self._world, fault, machine, seconds)

    def _inject_random_fault(self, active_node):
        world, generator = self._world, self._generator
        if not self._is_active:
            return
        seconds, draw = generator.choice([0.05, 0.5, 2.0, 4.0]), generator.random()
        if self._is_minority_only or draw < 0.55:
            self._inject_node_fault(active_node, seconds)
        elif draw < 0.8:
            self._inject(generator.choice(SITE_FAULTS), [generator.choice(world.sites)], seconds)
        elif draw < 0.9:
            self._inject(faults.isolate, generator.sample(world.sites, 2), 2 * seconds)
        else:
            count = generator.randint(len(world.nodes) // 2 + 1, len(world.nodes))
            seconds = world.layout.round_seconds if generator.random() < 0.1 else seconds
            fault = generator.choice([faults.crash, faults.lose_power])
            self._inject(fault, generator.sample(world.nodes, count), seconds)

    def _inject_node_fault(self, active_node, seconds):
        world, generator = self._world, self._generator
        fault, candidates = generator.choice(self._node_faults), self._list_healthy(world.nodes)
        if self._is_minority_only and 2 * (len(candidates) - 1) <= len(world.nodes):
            return
        if fault in _DESTRUCTIVE_FAULTS:
            candidates = [node for node in candidates if node in self._fragile_nodes]
        if active_node in candidates and generator.random() < 0.6:
            candidates = [active_node]
        if candidates:
            self._inject(fault, [generator.choice(candidates)], seconds)


def _draw_layout(generator, **changes):
    sample_size = generator.choice([4, 4, 5])
    values = {
        "replica_count": generator.choice([3, 3, 3, 5]),
        "worker_count": generator.choice([1, 1, 1, 2]),
        "site_count": sample_size + generator.choice([0, 0, 1]),
        "sample_size": sample_size,
    }
    return Layout(**(values | changes))


def _run_transient_faults(world, node_faults, *, is_minority_only):
    """Inject faults until a version is published or time is up; then require one more."""
    injector = FaultInjector(world, node_faults, is_minority_only=is_minority_only)
    world.is_refusal_allowed = False
    world.workload.max_training_seconds = world.generator.choice([0.05, 0.05, 0.5, 4.0])
    last_version = max(world.checker.head_version, 0) + world.generator.choice([1, 1, 2])
    world.run_for(_FAULT_SECONDS, lambda: world.checker.head_version >= last_version)
    recovery_seconds = injector.stop()
    world.network.loss_rate = world.store.lost_reply_rate = 0.0
    version = max(world.checker.head_version, 0) + 1
    world.wait_for_version(version, recovery_seconds + world.layout.round_seconds)


def run_minority_faults(world, node_faults=NODE_FAULTS):
    """P6: no attempt aborts, and no site is left out."""
    _run_transient_faults(world, node_faults, is_minority_only=True)


def run_mixed_faults(world):
    """Also lost majorities, site faults and lossy links. Attempts may abort."""
    world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True
    world.network.loss_rate = world.generator.choice([0, 0, 0.01, 0.1])
    world.store.lost_reply_rate = world.generator.choice([0, 0, 0.1])
    _run_transient_faults(world, NODE_FAULTS, is_minority_only=False)


def _add_long_trainer(world, training_seconds, upload_seconds):
    """Another site needs `upload_seconds` at 32 bits a value. Half of the runs have an outlier."""
    generator, workload = world.generator, world.workload
    slow_site, long_trainer, outlier = generator.sample(range(len(world.sites)), 3)

    async def delay_result(result):
        await asyncio.sleep(training_seconds)
        return result

    workload.bugs_by_site[long_trainer] = delay_result
    if generator.random() < 0.5:
        workload.scales_by_site[outlier], world.checker.faulty_sites = 1e6, {outlier}
    upload_size = 4 * world.layout.parameter_count
    world.sites[slow_site].uplink.bytes_per_second = upload_size / upload_seconds


def run_timed_early_plan(world):
    """The leader itself must plan early in time, with faults before, at or after that decision."""
    checker, round_seconds = world.checker, world.layout.round_seconds
    _add_long_trainer(world, 0.65 * round_seconds, 0.53 * round_seconds)
    checker.max_error, checker.allowed_abort_reasons = 2e-4, {AbortReason.UPLOADS_DEFERRED}
    world.wait_for_version(1, 2 * round_seconds)
    checker.allowed_abort_reasons = set()
    world.run_for(world.generator.choice([0, 0.2, 0.6]) * round_seconds)
    run_minority_faults(world)
    records = (record for record in checker.attempts if record.version == 2)
    require(next(records).has_early_plan, "liveness: no early plan")


@mock.patch.object(EarlyPlanTiming, "is_plan_due", lambda timing: True)
def run_early_plan(world, run_faults=run_minority_faults, late_scale=1.0):
    """A slow uplink beside a long trainer, so that the faults hit uploads under an early plan.

    The plan is forced, so that most of the window is left for the faults. `late_scale` changes all
    updates after the first round.
    """
    generator, workload, checker = world.generator, world.workload, world.checker
    _add_long_trainer(world, _LONG_TRAINING_SECONDS, 8)
    if late_scale != 1:
        workload.scales_by_version = dict.fromkeys(range(1, _MAX_VERSION), late_scale)
        checker.allowed_abort_reasons = {AbortReason.EARLY_PLAN_MISMATCH}
    world.wait_for_version(1, world.layout.round_seconds)
    is_early = world.run_for(
        _LONG_TRAINING_SECONDS,
        lambda: (attempt := checker.state.attempt) and attempt.run.early_limits is not None,
    )
    require(is_early, "liveness: no early plan")
    world.run_for(generator.choice([0, _LONG_TRAINING_SECONDS - 3]))
    run_faults(world)


def run_degraded_replica(world, fault=None, is_leader=None):
    """P6: one replica degrades for good, which costs no attempt and no site."""
    generator = world.generator
    world.wait_for_version(1, world.layout.round_seconds)
    world.run_for(generator.random())
    is_leader = generator.random() < 0.5 if is_leader is None else is_leader
    node = select_node(world, is_leader)
    inject_fault(world, fault or generator.choice(DEGRADATIONS), node, FOREVER_SECONDS)
    for _ in range(2):
        world.wait_for_version(world.checker.head_version + 1, world.layout.round_seconds)


def run_overload(world, flow_count_range=(2.5, 5)):
    """Every replica is saturated, unevenly. That causes no verdict, and costs no site."""
    generator, layout = world.generator, world.layout
    world.wait_for_version(1, layout.round_seconds)
    # That of `Workload`: the link carries a few such flows, but not one for each site.
    flow_rate = 4 * layout.parameter_count / (layout.round_seconds / 40)
    cpu_slowdown = generator.choice([1, 30, 100])
    for node in world.nodes:
        node.set_link_rate(flow_rate * generator.uniform(*flow_count_range))
        node.cpu_slowdown = cpu_slowdown * generator.uniform(0.7, 1.4)
        node.disk.fsync_seconds = generator.uniform(0.01, 0.3)
    world.network.loss_rate = generator.choice([0, 0.02, 0.1])
    world.log(f"FAULT overload cpu_slowdown={cpu_slowdown} loss_rate={world.network.loss_rate}")
    world.wait_for_version(2, layout.round_seconds)
    world.wait_for_version(3, 2 * layout.round_seconds)
    require(not world.degraded_names, f"overload: {world.degraded_names} counted as lost")


def run_varying_links(world):
    """Sites' links change their rate, but each always carries both transfers in half a round."""
    generator, layout = world.generator, world.layout
    world.checker.max_error = 2e-4
    min_rate = 2 * 4 * layout.parameter_count / (layout.round_seconds / 2)

    def change_rate(site):
        site.set_link_rate(min_rate * generator.choice([1, 1.5, 4, 100]))
        world.scheduler.call_later(generator.uniform(1, 10), change_rate, site)

    for site in generator.sample(world.sites, 2):
        change_rate(site)
    for version in (1, 2):
        world.wait_for_version(version, 2 * layout.round_seconds)


def run_slow_uploads(world):
    """P6: a replica fails while two sites need a quarter of the round for each transfer."""
    generator, layout = world.generator, world.layout
    world.checker.max_error = 2e-4
    slow_sites = generator.sample(world.sites, 2)
    for site in slow_sites:
        site.set_link_rate(4 * layout.parameter_count / (layout.round_seconds / 4))
    version = generator.choice([0, 1])
    world.wait_for_version(version, 2 * layout.round_seconds)
    world.run_for(layout.round_seconds, lambda: world.phase == "upload")
    world.run_for(generator.random() * layout.round_seconds / 2.5)
    node = world.nodes_by_site[slow_sites[0]]
    inject_fault(world, generator.choice(NODE_FAULTS), node, generator.choice([0.5, 4.0, 20.0]))
    world.wait_for_version(world.checker.head_version + 1, 2 * layout.round_seconds)


def run_faulty_site(world):
    """P7: one site's trainer is broken for good. It costs no attempt, and the records name it."""
    generator, checker = world.generator, world.checker
    if generator.random() < 0.7:
        world.wait_for_version(1, world.layout.round_seconds)
    index, bug = generator.randrange(len(world.sites)), generator.choice(faults.TRAINER_BUGS)
    world.log(f"FAULT {bug.__name__} machine={world.sites[index]}")
    world.workload.bugs_by_site[index] = bug
    checker.faulty_sites.add(index)
    world.wait_for_version(max(checker.head_version, 0) + 2, 4 * world.layout.round_seconds)
    exclusions = [item for record in checker.attempts for item in record.exclusions.values()]
    require(index in parse_indexes(b"".join(exclusions)), "P7: no record names the faulty site")


def run_too_few_trainers(world):
    """P4: nothing is published while fewer than `min_survivors` sites can train."""
    world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True
    indexes = world.generator.sample(range(len(world.sites)), len(world.sites))
    failed_indexes = indexes[world.layout.min_survivors - 1 :]
    world.workload.bugs_by_site = dict.fromkeys(failed_indexes, faults.raise_error)
    has_aborted = world.run_for(3 * world.layout.round_seconds, lambda: world.checker.attempts)
    require(has_aborted, "P4: the attempt did not end")
    world.workload.bugs_by_site.clear()
    world.wait_for_version(1, 2 * world.layout.round_seconds)


def run_changed_scale(world):
    """The updates' scale jumps while one site restarts. That costs no attempt."""
    generator, checker = world.generator, world.checker
    world.workload.scales_by_version[1] = generator.choice([1e-4, 1e4])
    world.wait_for_version(1, world.layout.round_seconds)
    world.run_for(0.3 * generator.random())
    site = generator.choice(world.sites)
    checker.faulty_sites.add(world.sites.index(site))
    site.crash()
    world.run_for(world.layout.round_seconds, lambda: len(checker.attempts) >= 2)
    site.boot()
    world.wait_for_version(2, 2 * world.layout.round_seconds)


def set_cold_start(world):
    """The first updates have any scale, and nothing has been measured before them."""
    scale = 10 ** world.generator.uniform(-12, 12)
    world.workload.scales_by_version.update(dict.fromkeys(range(_MAX_VERSION), scale))


def set_jumps_and_falls(world):
    """The updates' scale alternates between two values that differ 1,000-fold."""
    first_version = world.generator.randrange(2)
    world.workload.scales_by_version.update(
        dict.fromkeys(range(first_version, _MAX_VERSION, 2), 1000.0)
    )


def set_pareto_counts(world):
    """No count is an outlier, but the total differs widely between samples."""
    for index in range(len(world.sites)):
        ratio = min(world.generator.paretovariate(0.5), 5000)
        world.workload.sample_counts_by_site[index] = int(100 * ratio)


def set_diverging_third(world):
    """From the first round on, so that exactly `min_survivors` sites remain."""
    for index in world.generator.sample(range(len(world.sites)), len(world.sites) // 3):
        world.workload.scales_by_site[index] = 10 ** world.generator.uniform(5, 30)
        world.checker.faulty_sites.add(index)


def require_named_outliers(world):
    outliers = world.workload.scales_by_site.keys()
    for record in world.checker.attempts:
        named_indexes = parse_indexes(record.exclusions.get(Exclusion.OUTLIER, b""))
        require(
            set(named_indexes) == outliers,
            f"P7: attempt {record.attempt} names the outliers {named_indexes}, "
            f"expected {sorted(outliers)}",
        )


def run_uneven_sizes(world, set_sizes, node_faults=NODE_FAULTS):
    """Sizes that no earlier round predicts cost no attempt and no healthy site, under faults."""
    set_sizes(world)
    run_minority_faults(world, node_faults)
    world.wait_for_version(3, 2 * world.layout.round_seconds)
    require_named_outliers(world)


def run_dominant_dropout(world):
    """The site that determines the plan vanishes after it. That costs at most one attempt."""
    generator, checker, round_seconds = world.generator, world.checker, world.layout.round_seconds
    index = generator.randrange(len(world.sites))
    world.workload.scales_by_site[index] = generator.choice([200, 1000])
    world.workload.sample_counts_by_site[index] = generator.choice([10_000, 50_000])
    checker.is_abort_allowed, checker.faulty_sites = True, {index}
    require(world.run_for(round_seconds, lambda: world.phase == "upload"), "liveness: no plan")
    inject_fault(world, faults.crash, world.sites[index], generator.choice([1.0, FOREVER_SECONDS]))
    world.wait_for_version(1, 2 * round_seconds)
    reasons = [record.abort_reason for record in checker.attempts]
    require(reasons in ([None], [AbortReason.MISSED_FLOOR, None]), f"liveness: {reasons=}")


def run_idle_sites(world):
    """While only one or two sites change the model, attempts abort and say so."""
    generator, checker, round_seconds = world.generator, world.checker, world.layout.round_seconds
    checker.is_abort_allowed = True
    idle_count = len(world.sites) - generator.choice([1, 2])
    idle_indexes = generator.sample(range(len(world.sites)), idle_count)
    world.workload.scales_by_site.update(dict.fromkeys(idle_indexes, 0.0))
    require(world.run_for(round_seconds, lambda: checker.attempts), "P4: the attempt did not end")
    reason = checker.attempts[0].abort_reason
    require(reason is AbortReason.TOO_FEW_CHANGED, f"privacy: the first attempt has {reason=}")
    world.workload.scales_by_site.clear()
    world.wait_for_version(1, 2 * round_seconds)


def run_revealed_abort(world):
    """An attempt without one site aborts after its reveal. The site's return must not block."""
    generator, checker, round_seconds = world.generator, world.checker, world.layout.round_seconds
    checker.is_abort_allowed = checker.is_exclusion_allowed = True
    absent_site, *other_sites = generator.sample(world.sites, len(world.sites))
    world.wait_for_version(1, round_seconds)
    world.run_for(0.2 * generator.random())
    absent_site.crash()
    world.run_for(round_seconds, lambda: world.phase == "publish")
    attempt_count = len(checker.attempts)
    for site in other_sites:
        inject_fault(world, faults.crash, site, 1.0)
    world.run_for(round_seconds, lambda: len(checker.attempts) > attempt_count)
    absent_site.boot()
    world.wait_for_version(checker.head_version + 1, round_seconds)


def run_drifting_clocks(world):
    """P6: a follower's clock gains more than a round. Then the leader fails during an attempt."""
    world.wait_for_version(1, world.layout.round_seconds)
    for node in world.nodes:
        if node is not world.leader:
            node.set_clock_rate(1.25)
    world.wait_for_version(6, 6 * world.layout.round_seconds)
    world.run_for(world.layout.round_seconds, lambda: world.phase == "upload")
    inject_fault(world, faults.crash, world.leader, FOREVER_SECONDS)
    world.wait_for_version(7, world.layout.round_seconds)


def run_long_round(world):
    """One full-length round, in which the leader loses power and a twentieth of the sites crash."""
    generator, round_seconds = world.generator, world.layout.round_seconds
    world.workload.max_training_seconds = 0.7 * round_seconds
    world.run_for(0.2 * round_seconds)
    for index in generator.sample(range(len(world.sites)), len(world.sites) // 20):
        world.checker.faulty_sites.add(index)
        inject_fault(world, faults.crash, world.sites[index], FOREVER_SECONDS)
    world.run_for(0.2 * round_seconds)
    inject_fault(world, faults.lose_power, world.leader, 0.1 * round_seconds)
    world.wait_for_version(1, 0.6 * round_seconds)


def _create_long_round_layout(site_count):
    sizes = {"site_count": site_count, "sample_size": site_count}
    return {**sizes, "min_survivors": 2 * site_count // 3, "replica_count": 3, "round_seconds": 600}


_LARGE_MODEL = {"parameter_count": _LARGE_PARAMETER_COUNT}
_EVERY_SITE_SAMPLED = {"site_count": 8, "sample_size": 8, "min_survivors": 5}
_EXACT_PLAN = {"parameter_count": 2**15 + 1}
"""A smaller model gets far more bits than its floor needs."""
_VARYING_SAMPLE = {**_EXACT_PLAN, "site_count": 12, "sample_size": 6, "min_survivors": 4}
_SPARE_THIRD = {**_EXACT_PLAN, "site_count": 6, "sample_size": 6, "min_survivors": 4}
_EARLY_LAYOUT = {"parameter_count": 2**16, "site_count": 6, "sample_size": 6, "min_survivors": 4}
_OVERLOAD_LAYOUT = {**_LARGE_MODEL, **_create_long_round_layout(24), "worker_count": 2}
KINDS = {
    "minority": (run_minority_faults, {}),
    "mixed": (run_mixed_faults, {}),
    "rival_leader": (
        functools.partial(run_minority_faults, node_faults=[faults.claim_next_epoch]),
        {},
    ),
    "degraded": (run_degraded_replica, {**_LARGE_MODEL, "round_seconds": 20.0}),
    "slow_cpu": (
        functools.partial(run_degraded_replica, fault=faults.slow_down_cpu),
        {**_LARGE_MODEL, "round_seconds": 20.0},
    ),
    "overload": (run_overload, _OVERLOAD_LAYOUT),
    "severe_overload": (
        functools.partial(run_overload, flow_count_range=(1.2, 2.4)),
        _OVERLOAD_LAYOUT,
    ),
    "varying_links": (run_varying_links, _LARGE_MODEL),
    "slow_uploads": (run_slow_uploads, {**_LARGE_MODEL, "replica_count": 3}),
    "early_plan": (run_early_plan, _EARLY_LAYOUT),
    "timed_early_plan": (run_timed_early_plan, {**_EARLY_LAYOUT, **_LARGE_MODEL}),
    "early_plan_mixed": (
        functools.partial(run_early_plan, run_faults=run_mixed_faults),
        _EARLY_LAYOUT,
    ),
    "early_plan_mismatch": (functools.partial(run_early_plan, late_scale=1e-3), _EARLY_LAYOUT),
    "faulty_site": (run_faulty_site, {**_EVERY_SITE_SAMPLED, "round_seconds": 16.0}),
    "too_few_trainers": (run_too_few_trainers, {}),
    "changed_scale": (run_changed_scale, _EVERY_SITE_SAMPLED),
    "cold_start": (functools.partial(run_uneven_sizes, set_sizes=set_cold_start), _EXACT_PLAN),
    "jumps_and_falls": (
        functools.partial(run_uneven_sizes, set_sizes=set_jumps_and_falls),
        _EXACT_PLAN,
    ),
    "pareto_counts": (
        functools.partial(run_uneven_sizes, set_sizes=set_pareto_counts),
        _VARYING_SAMPLE,
    ),
    "diverging_third": (
        functools.partial(run_uneven_sizes, set_sizes=set_diverging_third),
        _SPARE_THIRD,
    ),
    "dominant_dropout": (run_dominant_dropout, {**_EVERY_SITE_SAMPLED, **_EXACT_PLAN}),
    "idle_sites": (run_idle_sites, _EVERY_SITE_SAMPLED),
    "revealed_abort": (run_revealed_abort, _EVERY_SITE_SAMPLED),
    "long_round": (run_long_round, _create_long_round_layout(21)),
    "600_sites": (run_long_round, _create_long_round_layout(600)),
    "drift": (run_drifting_clocks, {"round_seconds": 16.0, "back_to_back": False}),
}


def run_schedule(kind, seed, *, log_level=None, **options):
    """Return the finished world, or raise the first violation."""
    run_faults, layout_changes = KINDS[kind]
    layout = _draw_layout(random.Random(f"layout {seed}"), **layout_changes)
    try:
        with open_world(f"{kind} {seed}", layout, log_level=log_level) as world:
            world.log(str(layout))
            run_faults(world, **options)
    except Exception as error:
        error.add_note(f"replay with: python -m tests.deterministic {kind} {seed}")
        raise
    return world
