import errno
from types import SimpleNamespace

import pytest

from secagg.coordinator.ingest import cpu_meter


@pytest.mark.parametrize(
    ("affinity", "expected_fraction"),
    [
        pytest.param({0, 1}, 0.5, id="all_cores"),
        pytest.param({1}, 0.75, id="one_core"),
        pytest.param({8, 9}, 0.5, id="container_with_other_indexes"),
    ],
)
def test_idle_fraction_is_that_of_the_own_cores(monkeypatch, affinity, expected_fraction):
    def get_cpu_times(percpu):
        return [
            SimpleNamespace(idle=now / 8, iowait=0, nice=now / 8),
            SimpleNamespace(idle=now / 2, iowait=now / 4, nice=0),
        ]

    monkeypatch.setattr(cpu_meter.psutil, "cpu_times", get_cpu_times)
    monkeypatch.setattr(cpu_meter.os, "sched_getaffinity", lambda _: affinity)
    monkeypatch.setattr(cpu_meter, "get_monotonic_time", lambda: now)
    now = 100.0
    meter = cpu_meter.CpuMeter()
    now = 102.0

    assert meter.measure_idle_fraction() == expected_fraction


def test_process_without_a_free_descriptor_counts_as_busy(monkeypatch):
    def get_cpu_times(percpu):
        raise OSError(errno.EMFILE, "Too many open files")

    meter = cpu_meter.CpuMeter()
    monkeypatch.setattr(cpu_meter.psutil, "cpu_times", get_cpu_times)

    assert meter.measure_idle_fraction() == 0
