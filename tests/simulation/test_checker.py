"""Each test injects one violation into a correct history of two versions."""

import pytest
from msgspec.structs import replace

from secagg.protocol.manifest import Manifest
from secagg.protocol.operations import AbortReason, AttemptRecord, Exclusion
from secagg.protocol.wire import BlobRef, pack_indexes
from secagg.simulation.records import history as events
from secagg.simulation.records.checker import Limits, check_history, select_accuracy_floor
from secagg.simulation.workload.scenario import parse_scenario

LIMITS = Limits(replica_count=3, min_survivors=3, max_attempt_seconds=60)


def get_digest(version):
    return bytes([version]) * 32


def create_record(attempt, **fields):
    return AttemptRecord(
        attempt=attempt,
        base_version=attempt - 1,
        opened_at=100.0 * attempt,
        ended_at=100.0 * attempt + 10,
        sampled_count=4,
        survivor_count=3,
        exclusions={},
        mask_degree=3,
        **fields,
    )


def create_round(version):
    """Sites 0 to 2 survive and site 3 is dropped."""
    run, digest, time = f"run-{version}".encode(), get_digest(version), 100.0 * version + 10
    manifest = Manifest(
        version=version,
        previous_digest=get_digest(version - 1),
        model=BlobRef(version, b"model", 1),
        survivor_count=3,
        error_bound=1e-6,
        published_at=time - 1,
    )
    return [
        events.AttemptPlanned(version, (0, 1, 2, 3), is_feasible=True),
        events.SiteDropped(version, 3, time=time - 5),
        events.SiteReturned(3, time=time),
        *(events.UploadStarted(run, site) for site in range(4)),
        *(events.UploadReceived(run, site, b"upload") for site in range(3)),
        *(events.UploadCommitted(run, site) for site in range(3)),
        *(events.SharesRevealed(run, site, b"\x0f", b"\x07") for site in range(3)),
        *(events.BlobsListed(version, name, frozenset({b"model"})) for name in "ab"),
        events.PublicationObserved(version),
        events.VersionRead(0, version, digest, time=time),
        events.ManifestSeen(digest, manifest),
        events.AttemptEnded(create_record(version, version=version)),
        events.VersionAudited(version, version, run, (0, 1, 2)),
        events.AccuracyMeasured(version, 1e-7, 1e-6, changed_site_count=3),
    ]


CORRECT = [*create_round(1), *create_round(2), events.ChainListed(tuple(map(get_digest, range(3))))]
LAST_MANIFEST = events.History(CORRECT).get_manifests()[2]
ABORT = events.AttemptEnded(create_record(3, abort_reason=AbortReason.TOO_FEW_SURVIVORS))


def change_last(event_type, **fields):
    index = max(index for index, event in enumerate(CORRECT) if isinstance(event, event_type))
    return [*CORRECT[:index], replace(CORRECT[index], **fields), *CORRECT[index + 1 :]]


def create_fault(replicas, start, stop, index=0, is_degradation=False):
    return [
        events.FaultInjected(index, tuple(replicas), 0.5, is_degradation, time=start),
        events.FaultEnded(index, time=stop),
    ]


def create_abort(attempt, reason, excluded_sites=()):
    exclusions = {Exclusion.DISCONNECTED: pack_indexes(excluded_sites)}
    record = create_record(attempt, abort_reason=reason)
    return events.AttemptEnded(replace(record, base_version=2, exclusions=exclusions))


def create_plan(attempt, **fields):
    return events.AttemptPlanned(attempt, (0, 1, 2, 3), True, **fields)


def omit_live_site(exclusion=Exclusion.MISSED_DEADLINE, **plan_fields):
    """Version 2 omits site 3, which has not dropped out of that attempt."""
    record = replace(create_record(2, version=2), exclusions={exclusion: pack_indexes([3])})
    return [
        replace(event, **plan_fields) if isinstance(event, events.AttemptPlanned) else event
        for event in change_last(events.AttemptEnded, record=record)
        if not (isinstance(event, events.SiteDropped) and event.attempt == 2)
    ]


NAMED_OUTLIER = [*omit_live_site(Exclusion.OUTLIER), events.BuggyUpdateProduced(2, 3)]
OUTLIER_ABORT = [
    *CORRECT,
    events.BuggyUpdateProduced(3, 0),
    events.UploadStarted(b"run-3", 0, is_buggy=True),
    events.SurvivorsProposed(b"run-3", 2, frozenset({0, 1, 2})),
    events.SharesRevealed(b"run-3", 1, b"\x0f", b"\x07"),
    create_abort(3, AbortReason.OUTLIERS),
]


def create_opened_vector(attempt, survivors, base_model_digest=b""):
    run = f"run-{attempt}".encode()
    return [
        events.SurvivorsProposed(
            run, 2, frozenset(survivors), base_model_digest, time=100.0 * attempt
        ),
        events.SharesRevealed(run, 1, b"\xff", b"\xff", opens_vector=True),
        create_abort(attempt, AbortReason.DEADLINE_PASSED),
    ]


def create_link_fields(up_rate=100.0, train_seconds=1.0, sites=(3,)):
    """A site has 9 s. With the defaults it needs 1 s to train and 4 s for a narrow upload."""
    return {
        "profiles": tuple(
            events.SiteProfile(site, train_seconds, 100.0, up_rate) for site in sites
        ),
        "window_seconds": 10.0,
        "liveness_timeout_seconds": 1.0,
        "typical_upload_bytes": 500,
        "typical_narrow_upload_bytes": 400,
    }


def create_transfer(direction, bytes_left_by_time, attempt=2, site=3):
    return [
        events.TransferMeasured(attempt, site, direction, size, time=100.0 * attempt + seconds)
        for seconds, size in bytes_left_by_time.items()
    ]


def create_training(start_seconds, stop_seconds, attempt=2, site=3):
    return [
        events.StepStarted(attempt, site, "training", time=100.0 * attempt + start_seconds),
        events.StepFinished(attempt, site, "training", time=100.0 * attempt + stop_seconds),
    ]


def create_deferral(attempt, base_version, training_seconds=6, ended_seconds=10):
    """The attempt ends with `uploads_deferred` during a fault of one replica."""
    record = create_record(attempt, abort_reason=AbortReason.UPLOADS_DEFERRED)
    record = replace(record, base_version=base_version, ended_at=record.opened_at + ended_seconds)
    return [
        *create_fault("a", record.opened_at + 2, record.opened_at + 4, index=attempt),
        create_plan(attempt, **create_link_fields(sites=(2, 3))),
        *create_training(0, training_seconds, attempt),
        events.AttemptEnded(record),
    ]


def create_retry(opened_sites, omitted_sites, earlier_failures=()):
    """Attempt 4 samples 16 sites, and omits `omitted_sites` with the reason `retry_rule`."""
    survivors = tuple(site for site in range(16) if site not in omitted_sites)
    exclusions = {Exclusion.RETRY_RULE: pack_indexes(omitted_sites)}
    record = replace(create_record(4, version=3), base_version=2, exclusions=exclusions)
    manifest = replace(
        LAST_MANIFEST, version=3, previous_digest=get_digest(2), survivor_count=len(survivors)
    )
    return [
        *CORRECT[:-1],
        *create_opened_vector(3, opened_sites)[:-1],
        create_abort(3, AbortReason.DEADLINE_PASSED, earlier_failures),
        events.AttemptPlanned(4, tuple(range(16)), True, min_organizations=3),
        *(events.UploadStarted(b"run-4", site) for site in survivors),
        events.ManifestSeen(get_digest(3), manifest),
        events.AttemptEnded(record),
        events.VersionAudited(3, 4, b"run-4", survivors),
    ]


def create_missed_floor(reporters, excluded_sites, dropped_sites):
    return [
        *CORRECT,
        *create_fault("a", 302, 304),
        create_plan(3),
        *(events.StepFinished(3, site, "report") for site in reporters),
        *(events.SiteDropped(3, site) for site in dropped_sites),
        create_abort(3, AbortReason.MISSED_FLOOR, excluded_sites),
    ]


MISSED_FLOOR = create_missed_floor(range(4), [0], [])
RETRY_ABORT = [
    *CORRECT,
    *create_opened_vector(3, range(3)),
    *create_fault("a", 402, 404),
    create_plan(4),
    create_abort(4, AbortReason.RETRY_RULE),
]
OMITTED_SITE = omit_live_site(**create_link_fields())
DELAYED_UPLOAD = create_transfer("upload", {2: 500, 8: 300})
SLOW_SAMPLE = [*CORRECT, create_plan(3, **create_link_fields(sites=(2, 3))), ABORT]
PENDING_FROZEN_PART = omit_live_site(Exclusion.FROZEN_PART_PENDING, has_frozen_part=True)
UNEXPLAINED_OMISSIONS = {
    "prefetched_download": [*OMITTED_SITE, *create_transfer("download", {0: 300, 3: 0})],
    "training_that_the_leader_started_late": [*OMITTED_SITE, *create_training(8, 9)],
    "stalled_download_of_few_bytes": [*OMITTED_SITE, *create_transfer("download", {0: 50, 9: 40})],
    "upload_delayed_by_a_minority_fault": [
        *OMITTED_SITE,
        *DELAYED_UPLOAD,
        *create_fault("a", 203, 207),
    ],
    "upload_that_the_leader_started_late": [
        *OMITTED_SITE,
        *create_transfer("upload", {6: 400, 9: 150}),
    ],
    "upload_that_a_node_stalled": [*OMITTED_SITE, *create_transfer("upload", {1.5: 400, 9: 399})],
    "upload_that_was_complete": [*OMITTED_SITE, *create_transfer("upload", {4.9: 400, 9.2: 0})],
    "transfer_after_the_attempt": [*OMITTED_SITE, *create_transfer("download", {11: 900})],
    "reused_result_of_a_long_trainer": [
        *omit_live_site(**create_link_fields(train_seconds=20)),
        events.StepFinished(2, 3, "report"),
    ],
    "frozen_part_reported_earlier": [*PENDING_FROZEN_PART, events.FrozenPartReported(3, time=150)],
}
INJECTED_VIOLATIONS = {
    **{
        name: (history, "P6: version 2 omits the live sites=[3]")
        for name, history in UNEXPLAINED_OMISSIONS.items()
    },
    "abort_with_slow_links_that_fit_the_window": (SLOW_SAMPLE, "P6: attempt 3 aborted"),
    "abort_before_any_scheduled_dropout": (
        [*CORRECT, events.AttemptPlanned(3, (0, 1, 2, 3), is_feasible=False), ABORT],
        "P6: attempt 3 aborted",
    ),
    "deferral_before_the_wait_delays_an_upload": (
        create_deferral(1, 0, ended_seconds=3),
        "P6: attempt 1 aborted with uploads_deferred",
    ),
    "retry_omits_too_many_sites": (
        create_retry(range(17), range(5)),
        "P6: version 3 omits the live sites=[0, 1, 2, 3, 4]",
    ),
    "retry_omits_sites_although_it_could_repeat_the_set": (
        create_retry(range(16), range(4)),
        "P6: version 3 omits the live sites=[0, 1, 2, 3]",
    ),
    "retry_omits_a_site_that_adds_to_the_difference": (
        create_retry(range(10), [15]),
        "P6: version 3 omits the live sites=[15]",
    ),
    **{
        f"live_site_is_{exclusion}": (
            omit_live_site(exclusion),
            "P6: version 2 omits the live sites=[3]",
        )
        for exclusion in Exclusion
    },
    "abort_without_a_fault": (
        [*CORRECT, create_plan(3), ABORT],
        "P6: attempt 3 aborted with too_few_survivors although no replica",
    ),
    "first_deferral_without_a_slow_link_or_a_long_trainer": (
        create_deferral(1, 0, training_seconds=1),
        "P6: attempt 1 aborted with uploads_deferred",
    ),
    "missed_floor_after_a_dropout_before_the_report": (
        create_missed_floor([1, 2, 3], [0], [0]),
        "P6: attempt 3 aborted with missed_floor",
    ),
    "missed_floor_with_a_live_site_cut_off": (
        create_missed_floor(range(4), [0, 1], [0]),
        "P6: attempt 3 aborted with missed_floor",
    ),
    "retry_abort_although_the_opened_set_is_available": (
        [*RETRY_ABORT, events.SiteDropped(4, 3)],
        "P6: attempt 4 aborted with retry_rule",
    ),
    "double_count": (
        change_last(events.AccuracyMeasured, max_abs_error=2e-6),
        "P2: version 2 differs from the average",
    ),
    "survivor_count_mismatch": (
        change_last(events.VersionAudited, survivors=(0, 1, 2, 3)),
        "P2: version 2 counts 3 sites",
    ),
    "survivor_without_upload": (
        change_last(events.VersionAudited, survivors=(0, 1, 9)),
        "P2: version 2 lists sites=[9]",
    ),
    "accuracy_floor": (
        change_last(events.AccuracyMeasured, max_relative_error=2e-5),
        "P2: version 2 has max_relative_error",
    ),
    "accuracy_floor_of_one_version": (
        change_last(events.AccuracyMeasured, accuracy_floor=5e-7),
        "P2: version 2 has max_relative_error",
    ),
    "wrong_checksum": (
        [*CORRECT, create_abort(3, AbortReason.CHECKSUM_MISMATCH)],
        "P2: attempt 3 summed honest uploads to a wrong checksum",
    ),
    "two_changed_sites": (
        change_last(events.AccuracyMeasured, changed_site_count=2),
        "P3: version 2 holds the updates of only 2",
    ),
    "broken_link": (
        change_last(events.ManifestSeen, manifest=replace(LAST_MANIFEST, previous_digest=b"other")),
        "P1: version 2 does not link to version 1",
    ),
    "version_of_an_aborted_attempt": (
        change_last(events.AttemptEnded, record=create_record(2)),
        "P4: attempt 2 aborted, but its version was published",
    ),
    "publication_at_the_exact_deadline": (
        change_last(events.AttemptEnded, deadline=210.0),
        "P4: attempt 2 ended after 10.0 s",
    ),
    "untouched_value_changed": (
        change_last(events.AccuracyMeasured, drifted_count=1),
        "P2: version 2 changes 1 untouched values",
    ),
    "wrong_sign": (
        change_last(events.AccuracyMeasured, has_wrong_sign=True),
        "P2: version 2 has a sign",
    ),
    "both_share_kinds": (
        change_last(events.SharesRevealed, survivors=b"\x0b"),
        "P3: both share kinds of positions=[2, 3]",
    ),
    "mask_reuse": (
        [*CORRECT, events.UploadReceived(b"run-2", 1, b"other")],
        "P3: site 1 sent two vectors",
    ),
    "blob_reaches_majority_after_publication": (
        [
            *change_last(events.BlobsListed, digests=frozenset()),
            events.BlobsListed(2, "b", frozenset({b"model"})),
        ],
        "P1: version 2 was published when blob",
    ),
    "version_gap": ([*create_round(1), *create_round(3)], "P1: version gap: version 2"),
    "changed_version": ([*CORRECT, events.VersionRead(1, 2, b"fork")], "P1: version 2 changed"),
    "lost_version": (
        change_last(events.ChainListed, manifest_digests=(get_digest(0), get_digest(1))),
        "P1: version 2 was published and later disappeared",
    ),
    "lost_blob": ([*CORRECT, events.BlobLost(1, b"model")], "P1: no replica holds blob"),
    "below_threshold": (
        change_last(events.VersionAudited, survivors=(0, 1)),
        "P4: version 2 has survivor_count=2",
    ),
    "publication_without_majority": (
        [*CORRECT, *create_fault("ab", 205, 220)],
        "P4: version 2 was published without a majority",
    ),
    "late_publication": (
        change_last(events.AttemptEnded, record=replace(create_record(2, version=2), ended_at=270)),
        "P4: attempt 2 ended after 70.0 s",
    ),
    "backward_read": (
        [*CORRECT, events.VersionRead(0, 1, get_digest(1))],
        "P5: site 0 read version 1 after version 2",
    ),
    "lost_committed_upload": (
        [*CORRECT, events.UploadCommitted(b"run-2", 3)],
        "P6: version 2 lost the committed upload of site 3",
    ),
    "abort_under_minority_fault": (
        [*CORRECT, *create_fault("a", 302, 304), ABORT],
        "P6: attempt 3 aborted with too_few_survivors",
    ),
    "abort_under_degraded_replica": (
        [*CORRECT, *create_fault("a", 302, 304, is_degradation=True), ABORT],
        "P6: attempt 3 aborted with too_few_survivors",
    ),
    "retry_abort_without_an_opened_vector": (
        [*CORRECT, *create_fault("a", 302, 304), create_abort(3, AbortReason.RETRY_RULE)],
        "P6: attempt 3 aborted with retry_rule",
    ),
    "missed_floor_without_a_dropout": (MISSED_FLOOR, "P6: attempt 3 aborted with missed_floor"),
    "second_deferral": (
        [*create_deferral(1, 0), *create_deferral(2, 0)],
        "P6: attempt 2 aborted with uploads_deferred",
    ),
    "deferral_after_the_first_round": (
        [*CORRECT, *create_deferral(3, 2)],
        "P6: attempt 3 aborted with uploads_deferred",
    ),
    "retry_isolates_a_site": (
        [*CORRECT, *create_opened_vector(3, range(8)), *create_opened_vector(4, range(7))],
        "P3: the sums that were opened for version 3 isolate",
    ),
    "published_outlier": (
        [*CORRECT, events.UploadStarted(b"run-2", 1, is_buggy=True)],
        "P7: version 2 includes the buggy update of site 1",
    ),
    "revealed_outlier": (
        [*OUTLIER_ABORT, events.SharesRevealed(b"run-3", 1, b"\x0f", b"\x07", opens_vector=True)],
        "P7: the vector of run",
    ),
    "unnamed_outlier": (
        [*omit_live_site(), events.BuggyUpdateProduced(2, 3)],
        "P7: attempt 2 does not name the buggy site 3",
    ),
    "outlier_costs_an_attempt": (OUTLIER_ABORT, "P7: buggy sites cost attempt 3"),
    "fault_not_injected": ([*CORRECT, events.RunFailed("faults[0]")], "run: faults[0]"),
}
ALLOWED = {
    "correct": CORRECT,
    "lagging_reader": [*CORRECT, events.VersionRead(1, 1, get_digest(1))],
    "minority_fault": [*CORRECT, *create_fault("a", 205, 220)],
    "degraded_majority": [*CORRECT, *create_fault("ab", 205, 220, is_degradation=True)],
    "named_outlier": NAMED_OUTLIER,
    "deferral_in_the_first_round": [*create_deferral(1, 0), events.ChainListed((get_digest(0),))],
    "too_many_outliers": [
        *OUTLIER_ABORT,
        events.AttemptPlanned(3, (0, 1, 2, 3), is_feasible=False),
    ],
    "missed_floor_after_a_dropout": create_missed_floor(range(4), [0], [0]),
    "site_with_too_slow_a_link": omit_live_site(**create_link_fields(up_rate=40.0)),
    "site_with_a_long_download": [*OMITTED_SITE, *create_transfer("download", {0: 500})],
    "site_with_a_delayed_upload": [*OMITTED_SITE, *DELAYED_UPLOAD],
    "site_with_a_long_training": [*OMITTED_SITE, *create_training(0, 6)],
    "site_with_an_unfinished_training": omit_live_site(**create_link_fields(train_seconds=20)),
    "abort_from_long_downloads": [
        *SLOW_SAMPLE,
        *create_transfer("download", {0: 500}, attempt=3, site=2),
        *create_transfer("download", {0: 500}, attempt=3, site=3),
    ],
    "site_without_the_frozen_part": PENDING_FROZEN_PART,
    "frozen_part_reported_late": [*PENDING_FROZEN_PART, events.FrozenPartReported(3, time=201)],
    "retry_repeats_the_opened_set": create_retry(range(10), range(10, 16)),
    "retry_differs_by_a_quarter": create_retry(range(17), range(4)),
    "retry_omits_an_earlier_failure": create_retry(range(10), [15], earlier_failures=[15]),
    "site_that_has_not_returned": [
        event for event in omit_live_site() if not isinstance(event, events.SiteReturned)
    ],
    "site_omitted_after_an_outage": [*omit_live_site(), *create_fault("ab", 190, 195)],
    "sums_on_two_bases": [
        *CORRECT,
        *create_opened_vector(3, range(8)),
        *create_opened_vector(4, range(7), b"replacement"),
    ],
    "retry_without_three_sites": [
        *CORRECT,
        *create_opened_vector(3, range(8)),
        *create_opened_vector(4, range(5)),
    ],
    "retry_abort_after_an_opened_vector": [*RETRY_ABORT, events.SiteDropped(4, 0)],
    "abort_without_majority": [
        *CORRECT,
        *create_fault("a", 302, 306),
        *create_fault("b", 303, 305, index=1),
        ABORT,
    ],
    "abort_from_dropouts": [
        *CORRECT,
        *create_fault("a", 302, 304),
        events.AttemptPlanned(3, (0, 1, 2, 3), is_feasible=False),
        *(events.SiteDropped(3, site) for site in (2, 3)),
        ABORT,
    ],
}


@pytest.mark.parametrize("name", INJECTED_VIOLATIONS)
def test_injected_violation_is_reported(name):
    history, expected_prefix = INJECTED_VIOLATIONS[name]

    violations = check_history(events.History(history), LIMITS)

    assert any(violation.startswith(expected_prefix) for violation in violations), violations


@pytest.mark.parametrize("name", ALLOWED)
def test_allowed_history_has_no_violation(name):
    assert check_history(events.History(ALLOWED[name]), LIMITS) == []


@pytest.mark.parametrize(("training_seconds", "expected_sites"), [(4.5, [3]), (12, [])])
def test_retry_of_a_deferral_may_omit_only_a_site_that_was_too_slow(
    training_seconds, expected_sites
):
    deferral = create_abort(1, AbortReason.UPLOADS_DEFERRED, [3]).record
    history = [
        *create_round(2)[3:],
        create_plan(1, **create_link_fields(sites=(2, 3))),
        *create_training(0, training_seconds, attempt=1),
        events.AttemptEnded(replace(deferral, base_version=1)),
        create_plan(2, **create_link_fields()),
    ]

    violations = check_history(events.History(history), LIMITS)

    assert [text for text in violations if "omits" in text] == [
        f"P6: version 2 omits the live sites=[{site}]" for site in expected_sites
    ]


@pytest.mark.parametrize(("mbps", "expected_floor"), [(1000, 1e-5), (20, 1e-5), (2, 1e-4)])
def test_only_a_slow_link_raises_the_accuracy_floor(mbps, expected_floor):
    scenario = parse_scenario(
        "versions = 1\nfederation = {sites = 3}\nmodel = {parameters = 20_000_000}\n"
        f"links = [{{fraction = 1, down_mbps = {mbps}, up_mbps = {mbps}}}]"
    )

    assert select_accuracy_floor(scenario, 600) == expected_floor
