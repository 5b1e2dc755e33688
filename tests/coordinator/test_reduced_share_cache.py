"""How long a status reuses the reduced shares."""

import itertools
from types import SimpleNamespace

from secagg.coordinator.leader import reduced_shares
from secagg.protocol.settings import Settings


def test_shares_are_computed_again_after_a_command_or_a_tenth_of_the_round(monkeypatch):
    numbers = itertools.count()
    monkeypatch.setattr(reduced_shares, "describe_reduced_shares", lambda *_: next(numbers))
    cache = reduced_shares.ReducedShareCache()

    def get_shares(job, command_token, now):
        state = SimpleNamespace(job=job, settings=Settings(round_seconds=600))
        leader = SimpleNamespace(view=SimpleNamespace(state=state))
        return cache.get_shares(leader, command_token, now)

    calls = [("a", b"1", 0), ("a", b"1", 59), ("b", b"1", 59), ("a", b"1", 60), ("a", b"2", 61)]
    assert [get_shares(*call) for call in calls] == [0, 0, 1, 2, 3]
