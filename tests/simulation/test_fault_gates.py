import asyncio

import pytest

from secagg.simulation.fault_gates import PendingFaults, SiteGate
from secagg.simulation.phase_progress import PhaseProgress
from secagg.simulation.records.channel import Progress


def run_phase(sizes, progress, fault_progress, chunk_size=1):
    """Return the amount that the sites had sent at each injection, and at the end."""
    sent = dict.fromkeys(sizes, 0)
    amounts = []

    async def inject(indexes, done_fraction):
        amounts.append(sum(sent.values()))
        await asyncio.sleep(0.01)
        assert sum(sent.values()) == amounts[-1]

    async def run_site(gate, site, size):
        for offset in range(0, size, chunk_size):
            permit, stop = asyncio.Event(), min(offset + chunk_size, size)
            gate.submit_report(Progress(1, "upload", site, size, offset, stop), permit.set)
            await permit.wait()
            sent[site] = stop
        gate.submit_report(Progress(1, "upload", site, size, size), None)

    async def run_all():
        gate = SiteGate(progress, PendingFaults(dict(enumerate(fault_progress))))
        await asyncio.gather(
            gate.inject_faults(inject), *(run_site(gate, *item) for item in sizes.items())
        )

    asyncio.run(run_all())
    return [*amounts, sum(sent.values())]


@pytest.mark.parametrize(
    ("fault_progress", "threshold", "expected"),
    [
        ([0.0], None, [0, 10]),
        ([0.5], None, [5, 10]),
        ([0.97], None, [9, 10]),
        ([1.0], None, [10, 10]),
        ([0.5], 6, [3, 10]),
        ([0.8, 0.2, 0.8], None, [2, 8, 10]),
    ],
)
def test_answers_stop_at_the_fault(fault_progress, threshold, expected):
    progress = PhaseProgress(dict.fromkeys(range(10), 0), 1, threshold)

    assert run_phase(dict.fromkeys(range(10), 1), progress, fault_progress) == expected


def test_upload_progress_uses_the_real_sizes():
    progress = PhaseProgress({0: 0, 1: 0, 2: 1, 3: 1}, 1000, None)

    assert run_phase({0: 1000, 1: 1000, 2: 500, 3: 500}, progress, [0.9], 10) == [2700, 3000]


def test_dropped_and_cut_off_sites_do_not_count():
    progress = PhaseProgress({0: 0, 1: 0}, 1000, None)
    progress.record_report(Progress(1, "upload", site=0, size=1000, done=400, requested=500))
    progress.record_report(Progress(1, "upload", site=7, size=1000, done=900, requested=1000))
    assert progress.done_fraction == 0.2

    progress.record_report(Progress(1, "upload", site=1, size=0, done=0))
    assert progress.done_fraction == 0.4


def test_removed_site_keeps_only_its_finished_work():
    progress = PhaseProgress({0: 0, 1: 0, 2: 0}, 1000, None)
    request = Progress(1, "upload", site=0, size=1000, done=400, requested=500)
    progress.record_report(request)
    assert progress.try_permit(request, 1.0)
    progress.remove_site(0)
    progress.remove_site(1)

    assert (progress.total, progress.is_settled) == (1400, True)
