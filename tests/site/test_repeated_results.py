"""What a site's records show about a second result on one base, and about earlier policies."""

import numpy as np
import pytest

from secagg import TrainResult
from secagg.protocol.rounds.known_sums import BaseId
from secagg.site.rounds import base_records
from secagg.site.rounds.base_records import BaseRecord, compute_update_fingerprint, insert_record
from secagg.site.rounds.guard import GuardState, SupersededPolicy
from secagg.site.training import TrainedUpdate
from tests.protocol.membership_fixtures import create_model

VALUE_COUNT = 10_000
BASE_ID = BaseId(0, b"head", b"model")
FORMAT_4_FINGERPRINT = "8fbde31b88df4a285c85d4e375704eedbc08fb5789df6d11348f10df16e0a2c6"


def compute_fingerprint(values):
    base = create_model({"weight": np.zeros(VALUE_COUNT, np.float32)})
    update = TrainedUpdate(base, TrainResult({"weight": values}, 100))
    return compute_update_fingerprint(bytes(32), base, update)


@pytest.mark.parametrize("seed", range(5))
def test_fingerprint_covers_a_sign_that_changes_no_norm(seed):
    generator = np.random.default_rng(seed)
    values = generator.choice(np.float32([-1, 1]), VALUE_COUNT)
    record = BaseRecord(BASE_ID, update_fingerprint=compute_fingerprint(values))
    assert record.has_fingerprint(compute_fingerprint(values.copy()))

    values[generator.integers(4096, VALUE_COUNT)] *= -1

    assert not record.has_fingerprint(compute_fingerprint(values))


def test_fingerprint_of_format_4_still_matches():
    values = np.ones(VALUE_COUNT, np.float32)
    record = BaseRecord(BASE_ID, update_fingerprint=bytes.fromhex(FORMAT_4_FINGERPRINT))

    assert record.has_fingerprint(compute_fingerprint(values))
    assert not record.has_fingerprint(compute_fingerprint(2 * values))


def test_oldest_results_become_unknown_when_their_metrics_exceed_the_limit():
    metrics, records = {"m" * (base_records.MAX_EARLIER_METRIC_BYTES // 3): 1.0}, ()
    for version in range(6):
        base = BaseId(version, bytes([version]), b"model")
        record = BaseRecord(base, update_fingerprint=b"result", metrics=metrics)
        records = insert_record(records, record)

    assert [item.base.version for item in records if item.update_fingerprint] == [5, 4, 3]
    assert [item.base.version for item in records if item.metrics] == [5, 4, 3]


@pytest.mark.parametrize(
    ("version", "min_time", "expected"),
    [(5, 0, 1), (6, 0, 2), (10, 0, 3), (5, 101, 2), (5, 201, 3)],
)
def test_superseded_policy_covers_no_later_version_and_expires(version, min_time, expected):
    superseded = (SupersededPolicy(1, 5, 100.0), SupersededPolicy(2, 9, 200.0))
    state = GuardState(policy_serial=3, superseded_policies=superseded)

    assert state.get_min_evaluation_serial(version, min_time) == expected
