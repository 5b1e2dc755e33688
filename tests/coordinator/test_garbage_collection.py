import asyncio
import resource

import pytest

from secagg.coordinator.garbage_collection import collect_garbage_forever, is_collection_due


@pytest.mark.parametrize(
    ("idle_seconds", "cost_seconds", "growth_ratio", "expected"),
    [
        pytest.param(4, 0.01, 1.02, True, id="cheap"),
        pytest.param(4, 0.01, 1.0, False, id="cheap_but_unchanged"),
        pytest.param(40, 0.01, 1.0, True, id="unchanged_and_amortized"),
        pytest.param(60, 0.4, 1.1, False, id="expensive_without_growth"),
        pytest.param(21, 0.4, 1.3, True, id="expensive_with_growth"),
        pytest.param(5, 0.4, 3.0, False, id="growth_just_after_a_collection"),
        pytest.param(140, 0.4, 1.02, True, id="expensive_and_amortized"),
    ],
)
def test_collection_depends_on_cost_and_growth(idle_seconds, cost_seconds, growth_ratio, expected):
    assert is_collection_due(idle_seconds, cost_seconds, growth_ratio) is expected


@pytest.mark.parametrize(("idle_seconds", "expected"), [(100, False), (200, True)])
def test_transfers_postpone_a_collection_for_a_bounded_time(idle_seconds, expected):
    assert is_collection_due(idle_seconds, 0.05, 2.0, is_busy=True) is expected


def test_collection_continues_after_descriptor_exhaustion():
    async def exhaust_descriptors():
        task = asyncio.create_task(collect_garbage_forever())
        await asyncio.sleep(0)
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
        try:
            await asyncio.sleep(1.5)
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        assert not task.done(), task.exception()

    asyncio.run(exhaust_descriptors())
