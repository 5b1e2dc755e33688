from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from secagg.coordinator.leader import diagnosis
from secagg.protocol.operations import AbortReason, Exclusion, NodeStatus
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.settings import Settings
from secagg.protocol.signed_base import SignedBase
from secagg.protocol.verdict import MAX_NAMED_SITE_COUNT, compute_verdict
from secagg.protocol.wire import create_blob_ref
from tests.protocol.membership_fixtures import Membership
from tests.support.attempt_records import create_record

MEMBERSHIP = Membership(30, 25)


def list_problems(
    connected_count=30,
    roster=MEMBERSHIP.roster,
    policy=MEMBERSHIP.policy,
    software_versions=(),
    **values,
):
    state = ClusterState(
        head=MEMBERSHIP.manifest,
        signed_policy=b"",
        roster=create_blob_ref(0, b""),
        **{"settings": Settings()} | values,
    )
    return diagnosis.list_training_problems(
        state, policy, roster, range(connected_count), dict(software_versions), 100.0
    )


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        ({"connected_count": 25}, "healthy"),
        ({"connected_count": 24}, "stalled"),
        ({"connected_count": 24, "last_attempt": create_record(1, {}), "slot_at": 0.0}, "warning"),
        ({"connected_count": 0, "settings": Settings(paused=True)}, "warning"),
        ({"connected_count": 0, "settings": Settings(max_versions=0)}, "healthy"),
    ],
    ids=["enough", "too_few", "too_few_between_rounds", "paused", "finished"],
)
def test_absent_sites_stall_training_only_while_an_attempt_is_due(values, expected):
    assert compute_verdict(list_problems(**values)) == expected


def test_sites_beyond_the_organization_cap_do_not_count():
    sites = MEMBERSHIP.roster.sites
    sites = (*(replace(site, organization="large") for site in sites[:8]), *sites[8:])

    [problem] = list_problems(28, replace(MEMBERSHIP.roster, sites=sites))

    assert "can hold 22 connected site(s)" in problem.cause
    assert problem.site_ids == ("site-28", "site-29")


def test_absent_sites_of_the_first_release_are_told_to_upgrade():
    [problem] = list_problems(2, software_versions={0: "", 5: "", 6: "", 7: "0.2.0"})

    assert problem.remedy.startswith(
        "upgrade the 2 of them that run an older release; otherwise start"
    )
    assert list_problems(2)[0].remedy.startswith("start these sites")


def test_named_sites_are_bounded():
    [problem] = list_problems(0)

    assert (len(problem.site_ids), problem.site_count) == (MAX_NAMED_SITE_COUNT, 30)
    assert problem.cause.endswith("and 25 more organization(s)")


@pytest.mark.parametrize("reason", AbortReason)
def test_three_aborts_stall_training_for_every_reason(reason):
    record = create_record(3, {}, abort_reason=reason)

    assert compute_verdict(list_problems(last_attempt=record, abort_count=2)) != "stalled"
    assert compute_verdict(list_problems(last_attempt=record, abort_count=3)) == "stalled"


@pytest.mark.parametrize("reason", Exclusion)
def test_abort_names_the_sites_with_the_most_frequent_reason(reason):
    exclusions = {Exclusion.DISCONNECTED: [0]} | {reason: [4, 5]}
    record = create_record(1, exclusions, abort_reason=AbortReason.TOO_FEW_SURVIVORS)

    [problem] = list_problems(last_attempt=record, abort_count=1)

    assert (problem.severity, problem.site_ids) == ("warning", ("site-4", "site-5"))
    assert f"as {reason}: organization-of-site-4 (1)" in problem.cause


def test_wait_for_an_outlier_names_it_beside_a_more_frequent_exclusion():
    exclusions = {Exclusion.DISCONNECTED: [0, 1, 2], Exclusion.OUTLIER: [4]}
    record = create_record(
        1, exclusions, abort_reason=AbortReason.OUTLIERS, abort_message="sign a higher limit"
    )

    [problem] = list_problems(last_attempt=record, abort_count=1)

    assert "training waits for 1 outlier(s): organization-of-site-4 (1)" in problem.cause
    assert (problem.site_ids, problem.remedy) == (("site-4",), "sign a higher limit")


@pytest.mark.parametrize(
    ("values", "expected_code", "expected_text"),
    [
        ({"version": 4, "changed_site_count": 0}, "model_unchanged", "5 sites of version 4"),
        (
            {"version": 4, "changed_site_count": 5, "exposed_tensors": ("head.0", "head.1")},
            "tensors_exposed",
            "head.0, head.1",
        ),
    ],
)
def test_version_with_few_changes_is_a_warning(values, expected_code, expected_text):
    [problem] = diagnosis.list_change_problems(create_record(1, {}, **values))

    assert (problem.code, problem.severity) == (expected_code, "warning")
    assert expected_text in problem.cause


@pytest.mark.parametrize(
    "record",
    [
        None,
        create_record(1, {}, version=4, changed_site_count=3),
        create_record(1, {}, version=4),
        create_record(1, {}, abort_reason=AbortReason.TOO_FEW_MEMBERS, changed_site_count=0),
    ],
    ids=["no_attempt", "changed", "earlier_format", "aborted"],
)
def test_other_attempts_cause_no_warning_about_changes(record):
    assert not list(diagnosis.list_change_problems(record))


def test_nodes_that_are_down_or_run_different_releases_are_named():
    nodes = [
        NodeStatus(
            name=name, is_replica=True, is_connected=bool(text), site_count=0, software_version=text
        )
        for name, text in (("a", "1.0"), ("b", "1.1"), ("c", None))
    ]

    problems = diagnosis.list_node_problems(nodes, "a")

    assert [(problem.code, problem.nodes) for problem in problems] == [
        ("node_down", ("c",)),
        ("mixed_software", ("a", "b")),
    ]


@pytest.mark.parametrize(
    ("changes", "expected_ending"),
    [
        ({}, "and fix the trainer"),
        (
            {"signed_base": SignedBase(bytes(32), bytes(32), 1, None, bytes(64))},
            "cancel the replacement 0000000000000000 with `secagg model revert --to 0`",
        ),
        (
            {"policy": replace(MEMBERSHIP.policy, trainer_config={"rate": "0,02"})},
            "`secagg config show`, whose values have changed since version 0",
        ),
    ],
    ids=["no_change", "base", "config"],
)
def test_remedy_for_failed_trainers_names_the_last_change(changes, expected_ending):
    exclusions = {Exclusion.TRAINING_FAILED: [4, 5]}
    record = create_record(1, exclusions, abort_reason=AbortReason.TOO_FEW_SURVIVORS)

    [problem] = list_problems(last_attempt=record, abort_count=1, **changes)

    assert problem.remedy.endswith(expected_ending)


@pytest.mark.parametrize(
    ("is_connected", "expected_remedy"), [(True, "has recovered"), (False, "key is revoked")]
)
def test_lost_node_gets_the_remedy_for_its_state(is_connected, expected_remedy):
    node = NodeStatus(
        name="b", is_replica=True, is_connected=is_connected, site_count=0, degradation="a cause"
    )

    [problem] = diagnosis.list_node_problems([node], "a")

    assert expected_remedy in problem.remedy


def test_connected_replica_without_a_vote_is_a_problem():
    node = NodeStatus(name="b", is_replica=True, is_connected=True, site_count=0, is_removed=True)

    [problem] = diagnosis.list_node_problems([node], "a")

    assert (problem.nodes, "keep the other replicas running" in problem.remedy) == (("b",), True)


@pytest.mark.parametrize(
    ("spent_count", "values", "expected"),
    [
        pytest.param(5, {}, "healthy", id="enough_other_sites"),
        pytest.param(6, {}, "stalled", id="too_few_other_sites"),
        pytest.param(30, {}, "stalled", id="all_sites"),
        pytest.param(
            30, {"last_attempt": create_record(1, {}), "slot_at": 0.0}, "warning", id="not_due"
        ),
        pytest.param(30, {"settings": Settings(max_versions=0)}, "healthy", id="finished"),
    ],
)
def test_spent_privacy_budgets_stall_a_job_that_needs_those_sites(spent_count, values, expected):
    state = ClusterState(
        head=MEMBERSHIP.manifest,
        signed_policy=b"",
        roster=create_blob_ref(0, b""),
        **{"settings": Settings()} | values,
    )
    view = SimpleNamespace(state=state, roster=MEMBERSHIP.roster, policy=MEMBERSHIP.policy)

    problems = diagnosis.list_privacy_budget_problems(view, range(30), range(spent_count), 100.0)

    assert compute_verdict(problems) == expected
    assert all(problem.site_count == spent_count for problem in problems)
