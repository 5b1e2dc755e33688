"""An attempt opens whenever the connected sites can form an admissible sample."""

import random
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from secagg.coordinator.leader.diagnosis import list_opening_problems
from secagg.errors import ConfigurationError
from secagg.protocol.descriptor import Descriptor
from secagg.protocol.membership import sign_document
from secagg.protocol.messages import Report
from secagg.protocol.operations import ChangeMembership
from secagg.protocol.rounds.commands import apply_command
from secagg.protocol.rounds.leader import Leader
from secagg.protocol.rounds.view import StateView
from secagg.protocol.settings import Settings
from secagg.protocol.verdict import Verdict
from secagg.protocol.wire import BlobRef, decode, encode, pack_indexes
from tests.protocol.membership_fixtures import Membership, create_model
from tests.protocol.memory_run import create_initial_state

SAMPLE_SIZE, MIN_SURVIVORS, MIN_ORGANIZATIONS = 7, 5, 3


def create_leader(organizations, announced, connected, max_sites_per_organization):
    membership = Membership(
        SAMPLE_SIZE,
        MIN_SURVIVORS,
        site_count=len(organizations),
        max_sites_per_organization=max_sites_per_organization,
    )
    sites = tuple(
        replace(site, organization=name)
        for site, name in zip(membership.roster.sites, organizations, strict=True)
    )
    roster = replace(membership.roster, sites=sites)
    membership.signed_roster = sign_document(membership.signing_key, roster)
    state, blobs = create_initial_state(membership, Settings())
    state = replace(state, next_sample=pack_indexes(sorted(announced)))
    leader = Leader(StateView(state, blobs, membership.authority_key, None), random.Random(0), 0.0)
    for index in connected:
        leader.presence.connect_site("link", index, 0.0)
    return leader


def count_usable_sites(organizations, max_sites_per_organization):
    return sum(min(count, max_sites_per_organization) for count in Counter(organizations).values())


@pytest.mark.parametrize("seed", range(4))
def test_no_announced_sample_prevents_an_attempt(seed):
    generator, opened_count = random.Random(seed), 0
    for _ in range(150):
        organizations = generator.choices("abcde", [8, 8, 2, 1, 1], k=14)
        cap, announced = generator.randint(2, 6), generator.sample(range(14), SAMPLE_SIZE)
        connected = {index for index in range(14) if generator.random() < 0.8}
        live_organizations = [organizations[index] for index in connected]
        leader = create_leader(organizations, announced, connected, cap)

        proposal = leader.plan_step(0.0) or leader.plan_step(16.0)

        assert (proposal is not None) == (
            count_usable_sites(organizations, cap) >= SAMPLE_SIZE
            and count_usable_sites(live_organizations, cap) >= MIN_SURVIVORS
            and len(set(live_organizations)) >= MIN_ORGANIZATIONS
        )
        if proposal is not None:
            opened_count += 1
            view = StateView(proposal.state, leader.view.blobs, leader.view.authority_key, None)
            live_sites = connected.intersection(view.run.context.sample)
            assert len(live_sites) >= MIN_SURVIVORS
            assert len({organizations[index] for index in live_sites}) >= MIN_ORGANIZATIONS
    assert opened_count > 50


def test_attempt_that_does_not_open_for_a_round_is_stalled():
    leader = create_leader("aaaaaabc", range(7), range(8), 2)

    def list_problems(now):
        assert leader.plan_step(now) is None
        overdue_seconds = leader.scheduler.get_overdue_seconds(leader.view, now)
        return list_opening_problems(overdue_seconds, leader.scheduler.waiting_reason)

    assert list_problems(0.0) == list_problems(599.0) == []
    [problem] = list_problems(601.0)
    assert problem.severity is Verdict.STALLED
    assert "cannot fill sample_size=7" in problem.description


def test_opening_stays_overdue_until_it_is_committed():
    leader = create_leader("abcdefg", range(7), range(7), 2)
    for now in (0.0, 601.0):
        proposal = leader.plan_step(now)
        assert proposal.state.attempt is not None  # The driver refuses an oversized state.
    assert leader.scheduler.get_overdue_seconds(leader.view, 601.0) == 601.0

    view = StateView(proposal.state, leader.view.blobs, leader.view.authority_key, None)

    assert leader.scheduler.get_overdue_seconds(view, 601.0) == 0.0


def test_reports_beyond_the_message_limit_refuse_a_policy_and_open_no_attempt():
    leader = create_leader("abcdefg", range(7), range(7), 2)
    membership = Membership(6000, 4000, site_count=7)
    view = leader.view
    view.base_model = create_model({str(index): np.zeros(1) for index in range(4096)})
    signed_policy = sign_document(membership.signing_key, replace(membership.policy, serial=1))

    with pytest.raises(ConfigurationError, match="sample_size=6000 and tensor_count=4096"):
        apply_command(view, ChangeMembership(signed_policy=signed_policy))
    view.policy = membership.policy
    del view.report_size_error
    for index in range(4000):
        leader.presence.connect_site("link", index, 0.0)
    assert leader.plan_step(0.0) is None
    assert "Use fewer tensors" in leader.scheduler.waiting_reason


def test_sample_is_drawn_from_the_sites_that_hold_the_frozen_part():
    leader = create_leader("abcdefghijklmn", [], range(14), 1)
    view, frozen = leader.view, BlobRef(0, bytes(32), 720_000_000)
    state = replace(view.state, head=encode(replace(view.state.head_manifest, frozen=frozen)))
    leader.adopt_view(StateView(state, view.blobs, view.authority_key, None), 0.0)
    for index in range(14):
        digest = frozen.digest if index >= 10 else [None, b"\x01" * 32][index % 2]
        leader.receive_message(index, Report(frozen_digest=digest))

    assert leader.plan_step(0.0) is None
    assert leader.scheduler.waiting_reason.startswith("4 of 14 connected sites have downloaded")
    for index in (7, 8, 9):
        leader.receive_message(index, Report(frozen_digest=frozen.digest))
    proposal = leader.plan_step(1.0) or leader.plan_step(17.0)

    descriptor = decode(proposal.state.attempt.run.descriptor, Descriptor)
    assert descriptor.sample == pack_indexes(range(7, 14))
