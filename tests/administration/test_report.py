from secagg.administration.report import count_exclusions
from secagg.protocol.operations import AttemptRecord, Exclusion
from secagg.protocol.wire import pack_indexes
from tests.protocol.membership_fixtures import Membership


def create_record(attempt, indexes_by_reason):
    return AttemptRecord(
        attempt=attempt,
        base_version=0,
        opened_at=0.0,
        ended_at=1.0,
        sampled_count=20,
        survivor_count=5,
        exclusions={reason: pack_indexes(items) for reason, items in indexes_by_reason.items()},
        modulus_bits=32,
        mask_degree=4,
    )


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
