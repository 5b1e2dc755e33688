"""One seed of each kind. `python -m tests.deterministic KIND 0 --count 500` runs more."""

import pytest

from tests.deterministic.supervised.schedules import KINDS, run_schedule


@pytest.mark.parametrize(
    ("kind", "replica_count"),
    [
        *((kind, 3) for kind in KINDS),
        *((kind, 1) for kind, (_, counts) in KINDS.items() if 1 in counts),
        *((kind, 5) for kind in ("rebuilds", "recover", "credentials")),
    ],
)
def test_schedule_keeps_the_promises(kind, replica_count):
    run_schedule(kind, replica_count, replica_count=replica_count)
