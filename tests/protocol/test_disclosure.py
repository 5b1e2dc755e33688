"""Exposures to an honest coordinator that the retry rule and the disclosure check leave open."""

import contextlib

import pytest

from secagg.errors import ConfigurationError
from secagg.protocol.rounds.commands import change_base
from secagg.protocol.rounds.state import Phase
from secagg.protocol.signed_base import sign_base
from tests.protocol.membership_fixtures import get_membership
from tests.protocol.memory_cluster import MemoryCluster
from tests.protocol.test_attempts import scale_changes


@pytest.mark.xfail(strict=True, reason="SEC-71: a trailer holds the exact total count")
def test_two_trailers_of_one_round_do_not_differ_by_one_site():
    cluster = MemoryCluster(get_membership(4, 3))
    cluster.train, cluster.vanishes_at = scale_changes({0: 0}), {3: Phase.KEYS}
    first = cluster.run_attempt()
    cluster.vanishes_at = {}

    second = cluster.run_attempt()

    opened = [item for item in (first, second) if Phase.REVEAL in item.phase_seconds]
    assert [item.survivor_count for item in opened] != [3, 4]


@pytest.mark.xfail(strict=True, reason="SEC-68: the check counts every enrolled site")
def test_new_base_needs_acceptance_if_only_one_sample_of_sites_runs_the_job():
    membership = get_membership(600, 400, site_count=800)
    cluster = MemoryCluster(membership)
    for index in range(600, 800):
        cluster.disconnect_site(index)
    state = cluster.view.state
    base = sign_base(membership.signing_key, state.head_digest, state.head_manifest.model, None)

    with contextlib.suppress(ConfigurationError):
        cluster.commit(change_base(cluster.view, base, 0.0))
        for now in (0.0, 1000.0):
            assert cluster.leader.plan_step(now) is None
