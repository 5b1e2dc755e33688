import pytest

from secagg.coordinator.health_reporter import HealthReporter
from secagg.coordinator.path_latencies import PathLatencies


def create_latencies(samples_by_name):
    latencies = PathLatencies()
    for name, samples in samples_by_name.items():
        for seconds in samples:
            latencies.record_latency(name, seconds)
    return latencies


@pytest.mark.parametrize(
    ("samples_by_name", "is_link_full"),
    [
        pytest.param({}, False, id="no_peers"),
        pytest.param({"a": [0.2, 0.21], "b": [0.3, 0.3]}, False, id="distant_peers"),
        pytest.param({"a": [0.002, 0.1], "b": [0.2, 0.3]}, True, id="queue_on_every_path"),
        pytest.param({"a": [0.002, 1.0], "b": [0.002, 0.004]}, False, id="one_peer_is_down"),
        pytest.param({"a": [0.002, 0.1, 0.003]}, False, id="queue_has_drained"),
        pytest.param({"a": [0.002] + [0.1] * 300}, False, id="longer_route"),
    ],
)
def test_link_is_full_while_every_path_is_delayed(samples_by_name, is_link_full):
    assert create_latencies(samples_by_name).is_link_full == is_link_full


def test_removed_node_hides_no_queue():
    latencies = create_latencies({"removed": [0.002], "a": [0.002, 0.1]})

    latencies.keep_paths({"a"})

    assert latencies.is_link_full


def test_last_probes_of_an_idle_cluster_show_no_full_link():
    health = HealthReporter()
    health.latencies = create_latencies({"a": [0.07, 0.39], "b": [0.14, 0.39]})
    assert health.is_link_full

    health.set_idle(True)

    assert not health.is_link_full


def test_neither_jitter_nor_one_handshake_is_a_standing_queue():
    latencies, results = PathLatencies(), []
    for seconds in (0.14, 0.25, 0.25, 0.45, 0.45):
        latencies.record_latency("replica-2", seconds)
        results.append(latencies.has_standing_queue)

    assert results == [False, False, False, False, True]


def test_queue_of_a_busy_node_never_becomes_its_normal_latency():
    latencies = create_latencies({"a": [0.003, 0.002]})
    for is_busy, count, is_full in [(True, 1000, True), (False, 20, True), (False, 300, False)]:
        latencies.is_node_busy = is_busy
        for _ in range(count):
            latencies.record_latency("a", 0.1)

        assert latencies.is_link_full == latencies.has_standing_queue == is_full
