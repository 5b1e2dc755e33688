from secagg.administration.report import count_exclusions, group_exclusions
from secagg.protocol.operations import Exclusion
from tests.protocol.membership_fixtures import Membership
from tests.support.attempt_records import create_record


def test_site_that_fails_now_precedes_dropouts_and_earlier_failures():
    records = [create_record(number, {Exclusion.TRAINING_FAILED: [0, 2]}) for number in (1, 2, 3)]
    records.append(create_record(4, {Exclusion.DISCONNECTED: [1, 2], Exclusion.OUTLIER: [19]}))

    sites = count_exclusions(records, Membership(20, 3).roster)

    assert [(site.site_id, site.count, site.last_attempt) for site in sites] == [
        ("site-19", 1, 4),
        ("site-2", 4, 4),
        ("site-1", 1, 4),
        ("site-0", 3, 3),
    ]


def test_groups_with_a_bug_precede_dropouts():
    record = create_record(4, {Exclusion.DISCONNECTED: [1], Exclusion.OUTLIER: [19, 20]})

    groups = group_exclusions(record, Membership(20, 3).roster)

    assert [(group.reason, group.site_ids) for group in groups] == [
        ("outlier", ["site-19"]),
        ("disconnected", ["site-1"]),
    ]
