"""The verdicts on three or five replicas under the alliance's workload, on a simulated clock."""

import math
import random

import pytest

from secagg.protocol.health import (
    HealthReport,
    Judge,
    NodeSample,
    PeerComparison,
    Workload,
    combine_verdicts,
)
from secagg.protocol.settings import Settings

WORKLOAD = Workload.create(Settings(), model_bytes=80_000_000, sample_size=600, node_count=3)
THREE, FIVE = "abc", "abcde"
MBPS = 1e6 / 8
TICK_SECONDS = 0.5


def create_samples(names, *, send={}, receive={}, total={}, absent="", **core_fields):  # noqa: B006
    """`send` and `receive` hold each node's rate for one connection, by default 1,000 Mbps.

    `total` holds the rate of all its connections. Each of `core_fields` holds values by node.
    """

    def get_rate(source, target):
        rate = min(send.get(source, 1000), receive.get(target, 1000)) * MBPS
        return 0.0 if source in absent else rate

    def create_sample(name):
        core = HealthReport(
            probe_rates={peer: get_rate(peer, name) for peer in names if peer != name},
            **{field: values[name] for field, values in core_fields.items() if name in values},
        )
        rate = total.get(name, 0) * MBPS / 2
        return NodeSample(core, [HealthReport(received_rate=rate, sent_rate=rate)] * 2)

    return {name: create_sample(name) for name in names if name not in absent}


def find_slow_nodes(samples, names):
    return PeerComparison(names).find_slow_nodes(samples, WORKLOAD, 0.0)


def throttle(**rates):
    return {"send": rates, "receive": rates}


def create_cpu_fault(step_seconds, step_cpu_seconds, cpu_load):
    return {
        "step_seconds": {"a": step_seconds},
        "step_cpu_seconds": {"a": step_cpu_seconds},
        "cpu_load": {"a": cpu_load},
    }


class JudgeRun:
    def __init__(self, replica_names=THREE):
        self.names, self.judge, self.now = replica_names, Judge(replica_names), 0.0

    def run_for(self, seconds, **faults):
        samples = create_samples(self.names, **faults)
        for _ in range(round(seconds / TICK_SECONDS)):
            self.now += TICK_SECONDS
            self.judge.update(samples, WORKLOAD, self.now)
        return set(self.judge.verdicts)

    def measure_seconds_until(self, expected_names, **faults):
        started_at = self.now
        while self.run_for(TICK_SECONDS, **faults) != set(expected_names):
            assert self.now < started_at + 10 * WORKLOAD.round_seconds
        return self.now - started_at


@pytest.mark.parametrize("names", [THREE, FIVE])
@pytest.mark.parametrize(
    ("faults", "expected_cause"),
    [
        pytest.param(throttle(a=10), "sends to other nodes at 10 Mbps", id="idle_slow_link"),
        pytest.param(
            throttle(a=0.5, b=20, c=20) | {"total": {"a": 10, "b": 900, "c": 900}},
            "sends to other nodes at 0.5 Mbps",
            id="slow_link_among_saturated_peers",
        ),
        pytest.param(throttle(a=1) | {"total": {"a": 30}}, "at 1 Mbps", id="link_below_one_flow"),
        pytest.param({"send": {"a": 0}}, "sends to other nodes at 0 Mbps", id="large_packet_loss"),
        pytest.param({"receive": {"a": 10}}, "receives from other nodes at 10", id="inbound_only"),
        pytest.param(throttle(a=0) | {"total": {"a": 20}}, "at 0 Mbps", id="reaches_no_peer"),
        pytest.param(
            throttle(a=0) | {"total": {"a": 900}, "is_replication_stalled": {"a": True}},
            "cannot store blobs",
            id="reaches_sites_but_no_peer",
        ),
        pytest.param(
            {"disk_seconds": {"a": 2.0}, "store_seconds": {"a": 2.0}, "total": {"a": 50}},
            "an fsync takes 2.0 s",
            id="slow_disk",
        ),
        pytest.param(
            {"disk_seconds": {"a": 3.0}, "disk_rate": {"a": 8e6}, "total": {"a": 950}},
            "an fsync takes 3.0 s",
            id="throttled_disk_behind_a_busy_link",
        ),
        pytest.param(create_cpu_fault(0.3, 0.3, 1.0), "its CPU needs 300 ms", id="slow_clock"),
        pytest.param(create_cpu_fault(0.1, 0.001, 0.01), "its CPU needs 100 ms", id="starved_cpu"),
        pytest.param({"store_seconds": {"a": 2.0}}, "etcd member", id="hung_etcd"),
        pytest.param({"store_seconds": {"a": math.inf}}, "etcd member", id="stopped_etcd"),
        pytest.param({"failure": {"a": "no space"}}, "no space", id="reported_failure"),
    ],
)
def test_only_the_faulty_node_is_slow(names, faults, expected_cause):
    causes = find_slow_nodes(create_samples(names, **faults), names)

    assert list(causes) == ["a"]
    assert expected_cause in causes["a"]


@pytest.mark.parametrize(
    "faults",
    [
        pytest.param(throttle(a=100), id="slower_but_sufficient"),
        pytest.param(throttle(a=5) | {"total": {"a": 950}}, id="saturated_by_its_sites"),
        pytest.param(throttle(a=1) | {"total": {"a": 100}}, id="link_below_its_share"),
        pytest.param({"disk_seconds": {"a": 3.0}, "total": {"a": 950}}, id="busy_disk"),
        pytest.param(
            {"disk_seconds": {"a": 3.0}, "disk_rate": {"a": 100e6}, "total": {"a": 950}},
            id="busy_block_device",
        ),
        pytest.param(throttle(a=0) | {"total": {"a": 800}}, id="saturation_fails_its_probes"),
        pytest.param(
            throttle(a=0) | {"total": {"a": 100, "b": 150, "c": 150}}, id="as_busy_as_its_peers"
        ),
        pytest.param(create_cpu_fault(0.5, 0.001, 0.3), id="event_loop_busy_with_own_work"),
        pytest.param(create_cpu_fault(0.01, 0.01, 1.0), id="slower_but_sufficient_cpu"),
        pytest.param(
            {"send": {"b": 3, "c": 3}, "total": {"b": 900, "c": 900}},
            id="idle_beside_peers_that_saturate_their_uplinks",
        ),
        pytest.param(throttle(a=5, b=10, c=15), id="all_links_slow"),
        pytest.param(throttle(a=10, b=10), id="majority_slow"),
        pytest.param({"disk_seconds": {"a": 9.0, "b": 3.0, "c": 0.5}}, id="overloaded_disks"),
        pytest.param({"store_seconds": dict.fromkeys(THREE, math.inf)}, id="no_etcd_leader"),
        pytest.param({"failure": {"a": "no space", "b": "no space"}}, id="majority_fails"),
        pytest.param(
            {"is_replication_stalled": {"a": True}, "disk_seconds": {"b": 20.0, "c": 20.0}},
            id="replication_waits_for_the_disks_of_its_peers",
        ),
        pytest.param({"disk_seconds": {"a": 2.0}, "absent": "b"}, id="needed_for_the_majority"),
    ],
)
def test_load_and_common_faults_make_no_node_slow(faults):
    assert find_slow_nodes(create_samples(THREE, **faults), THREE) == {}


@pytest.mark.parametrize(("receiver_name", "is_slow"), [("b", False), ("a", True)])
def test_blobs_that_a_peer_receives_show_that_their_sender_is_busy(receiver_name, is_slow):
    samples = create_samples(THREE, **throttle(a=10))
    worker = HealthReport(body_rates={"a": WORKLOAD.node_rate})
    samples[receiver_name] = NodeSample(samples[receiver_name].core, [worker])

    assert bool(find_slow_nodes(samples, THREE)) is is_slow


def test_one_broken_path_implicates_neither_end():
    samples = create_samples(THREE)
    samples["a"].core.probe_rates["b"] = samples["b"].core.probe_rates["a"] = 0.0

    assert find_slow_nodes(samples, THREE) == {}


@pytest.mark.parametrize(
    ("names", "name", "blocked_names", "is_slow"),
    [
        (FIVE, "a", "bc", False),
        (FIVE, "a", "bcd", True),
        (THREE, "a", "bc", True),
        (THREE, "x", "b", False),
        (THREE, "x", "bc", True),
    ],
)
def test_node_must_reach_a_majority_of_the_replicas(names, name, blocked_names, is_slow):
    samples = create_samples(names + "x")
    samples[name].core.probe_rates.update(dict.fromkeys(blocked_names, 0.0))

    assert list(find_slow_nodes(samples, names)) == [name] * is_slow


@pytest.mark.parametrize(("recovered_name", "slow_name"), ["ab", "ba"])
def test_recovered_node_yields_its_verdict_to_a_slow_one(recovered_name, slow_name):
    run = JudgeRun()
    for _ in range(4):
        run.measure_seconds_until("")
        run.measure_seconds_until(recovered_name, **throttle(**{recovered_name: 10}))
    assert run.run_for(20) == {recovered_name}

    assert run.measure_seconds_until(slow_name, **throttle(**{slow_name: 10})) == 5.5
    assert run.run_for(5) == {slow_name}


@pytest.mark.parametrize(("senders", "receivers"), [("ab", "cde"), ("cde", "ab")])
def test_two_replicas_behind_one_slow_link_do_not_excuse_each_other(senders, receivers):
    samples = create_samples(FIVE)
    for name in receivers:
        samples[name].core.probe_rates.update(dict.fromkeys(senders, 1.5 * MBPS))

    assert set(find_slow_nodes(samples, FIVE)) == {"a", "b"}


def test_aggregators_are_compared_with_the_replicas():
    samples = create_samples("abcvwxyz", **throttle(v=1, w=1, x=1, y=1, z=1))

    assert set(find_slow_nodes(samples, THREE)) == set("vwxyz")


def test_verdict_needs_three_probes_and_suspicion_one():
    run = JudgeRun()
    for _ in range(20):
        assert run.run_for(2 * WORKLOAD.interval_seconds, **throttle(a=10)) == set()
        assert set(run.judge.suspected_names) == {"a"}
        run.run_for(WORKLOAD.interval_seconds)
        assert not run.judge.suspected_names

    assert run.measure_seconds_until("a", **throttle(a=10)) == 5.5


def test_each_relapse_lengthens_the_exclusion_until_the_node_stays_healthy():
    run, hold_seconds = JudgeRun(), []
    for healthy_seconds in (0, 0, 0, 0, 0, 0, 0, 8 * 600):
        run.run_for(healthy_seconds)
        run.measure_seconds_until("a", **throttle(a=10))
        hold_seconds.append(run.measure_seconds_until(""))

    assert hold_seconds == [10, 40, 160, 640, 2560, 4800, 4800, 10]


def test_restarted_replica_is_admitted_at_once_despite_stale_probes():
    run = JudgeRun()
    assert run.run_for(60, absent="a") == {"a"}
    assert run.judge.verdicts == {"a": "it is not connected"}

    assert run.run_for(TICK_SECONDS, **throttle(a=0)) == set()
    assert run.run_for(WORKLOAD.interval_seconds, **throttle(a=0)) == set()
    assert run.run_for(TICK_SECONDS) == set()


@pytest.mark.parametrize(
    ("sample", "expected_cause"),
    [
        (NodeSample(None, [HealthReport()]), "its core process is not connected"),
        (NodeSample(HealthReport(), []), "none of its workers is connected"),
        (
            NodeSample(HealthReport(worker_count=2), [HealthReport()]),
            "one of its workers is not connected",
        ),
    ],
)
def test_node_without_a_core_or_a_worker_is_degraded(sample, expected_cause):
    judge = Judge(THREE)
    for now in (0.0, 10.0):
        judge.update(create_samples(THREE) | {"a": sample}, WORKLOAD, now)

    assert judge.verdicts == {"a": expected_cause}


@pytest.mark.parametrize(
    ("names", "absent", "expected"), [(THREE, "b", "b"), (FIVE, "b", "ab"), (THREE, "bc", "")]
)
def test_slow_replica_serves_again_when_the_majority_needs_it(names, absent, expected):
    run = JudgeRun(names)
    run.measure_seconds_until("a", disk_seconds={"a": 2.0})

    assert run.run_for(10, disk_seconds={"a": 2.0}, absent=absent) == set(expected)


@pytest.mark.parametrize("seed", range(10))
def test_noisy_overload_of_every_node_causes_no_verdict(seed):
    """Every probe takes from a third to three times the allowed time, for 40 minutes."""
    generator, run = random.Random(seed), JudgeRun()

    def draw_values(typical_value):
        return {name: typical_value * 3 ** generator.uniform(-1, 1) for name in THREE}

    for _ in range(1200):
        faults = throttle(**draw_values(WORKLOAD.flow_rate / MBPS))
        faults |= {"disk_seconds": draw_values(1.0), "store_seconds": draw_values(1.0)}
        assert run.run_for(WORKLOAD.interval_seconds, **faults) == set()


@pytest.mark.parametrize("names", [THREE, FIVE])
@pytest.mark.parametrize("seed", range(2))
def test_a_majority_of_the_replicas_always_remains(names, seed):
    generator, runs = random.Random(seed), {name: JudgeRun(names) for name in names}
    degraded_counts = set()
    for _ in range(60):
        for run in runs.values():
            slow, failing, absent = (generator.choice([*names, "x"]) for _ in range(3))
            verdicts = run.run_for(
                10, disk_seconds={slow: 2.0}, failure={failing: "no space"}, absent=absent
            )
            assert 2 * len(verdicts) < len(names)
        verdicts_by_replica = {name: run.judge.verdicts for name, run in runs.items()}
        degraded_counts.add(len(combine_verdicts(verdicts_by_replica, names)))

    assert max(degraded_counts) == len(names) // 2


@pytest.mark.parametrize("names", [THREE, FIVE])
@pytest.mark.parametrize(
    "fault",
    [{"failure": {"a": "it does not commit its uploads"}}, {"worker_count": {"a": 3}}],
    ids=["late_checkpoint", "missing_worker"],
)
@pytest.mark.parametrize(
    ("flow_mbps", "total_mbps", "expected"),
    [
        pytest.param(5, 500, "", id="saturated_like_its_peers"),
        pytest.param(5, 100, "a", id="completes_far_less"),
        pytest.param(100, 100, "a", id="peers_have_spare_capacity"),
    ],
)
def test_sites_leave_a_busy_node_only_for_peers_with_spare_capacity(
    names, fault, flow_mbps, total_mbps, expected
):
    load = throttle(**dict.fromkeys(names, flow_mbps))
    load["total"] = dict.fromkeys(names, 800) | {"a": total_mbps}

    assert JudgeRun(names).run_for(60, **load, **fault) == set(expected)


@pytest.mark.parametrize(
    ("faults", "expected"),
    [
        pytest.param({"failure": {"a": "late"}}, "", id="late_checkpoint"),
        pytest.param({"failure": {"a": "late"}, **throttle(a=0)}, "a", id="and_reaches_no_peer"),
        pytest.param({"failure": {"a": "late"}, "disk_seconds": {"a": 9}}, "a", id="and_slow_disk"),
        pytest.param({"worker_count": {"a": 3}}, "a", id="missing_worker"),
    ],
)
def test_node_as_busy_as_peers_whose_probes_pass(faults, expected):
    total = dict.fromkeys(THREE, 560)

    assert JudgeRun().run_for(60, total=total, **faults) == set(expected)


def test_one_replica_cannot_degrade_a_node():
    verdicts_by_replica = {"a": {"b": "it is not connected"}, "b": {"a": "slow"}, "c": {}}
    assert combine_verdicts(verdicts_by_replica, THREE) == {}

    verdicts_by_replica["c"] = {"a": "slow"}
    assert combine_verdicts(verdicts_by_replica, THREE) == {"a": "slow"}


@pytest.mark.parametrize("seed", range(3))
def test_saturated_nodes_whose_probes_fail_for_long_periods_get_no_verdict(seed):
    """Downloads fill every link, so a node's probes in either direction may all be lost."""
    generator, judge = random.Random(seed), Judge(THREE)
    for step in range(1000):
        if step % 30 == 0:
            lost_probes = {generator.choice(["send", "receive"]): {generator.choice(THREE): 0}}
        samples = {
            name: NodeSample(sample.core, [HealthReport(sent_rate=generator.uniform(50e6, 200e6))])
            for name, sample in create_samples(THREE, **lost_probes).items()
        }
        judge.update(samples, WORKLOAD, step * TICK_SECONDS)
        assert judge.verdicts == {}
