"""Large tensors that few sites train, and that the others only decay, beside a common trunk."""

import random

import numpy as np
import pytest

from secagg.protocol.messages import Report
from secagg.protocol.rounds.floor_margin import list_concentrated_tensors
from secagg.protocol.rounds.state import Phase
from secagg.site.training import TrainResult
from tests.protocol.membership_fixtures import seed_urandom
from tests.protocol.test_attempts import create_cluster

SITE_COUNT, HEAD_COUNT, VALUE_COUNT = 8, 3, 12_000
CHANGES = np.linspace(0, 1, VALUE_COUNT)
"""One value stays 0, so the precision of the dtype never limits a step."""


@pytest.fixture(autouse=True)
def seed_secrets():
    with seed_urandom(0):
        yield


def create_head_cluster():
    """Site i trains head i. A head changes far less than the trunk, so no histogram shows it."""
    cluster = create_cluster(SITE_COUNT, 6, value_count=VALUE_COUNT, head_count=HEAD_COUNT)

    def train(index, version, base_values):
        scales = [1, *(0.1 if head == index else 1e-4 for head in range(HEAD_COUNT))]
        arrays = cluster.view.base_model.get_arrays().items()
        model = {
            name: values - scale * CHANGES
            for (name, values), scale in zip(arrays, scales, strict=True)
        }
        return TrainResult(model, 100)

    cluster.train = train
    return cluster


def run_rounds(cluster, dropouts):
    """Return the records of each round. In each, one site of `dropouts` vanishes after the plan."""
    rounds = []
    for index in dropouts:
        cluster.vanishes_at = {index: Phase.UPLOAD}
        rounds.append(cluster.run_round())
    return rounds


def test_only_the_heads_keep_their_extra_bits_and_no_further_attempt_is_lost():
    cluster, generator = create_head_cluster(), random.Random(0)
    [[first]] = run_rounds(cluster, [7])

    rounds = run_rounds(cluster, [generator.randrange(SITE_COUNT) for _ in range(80)])

    assert sum(len(records) - 1 for records in rounds) == 2
    assert list_concentrated_tensors(cluster.view.state) == [1, 2, 3]
    extra_bits = 8 * (rounds[-1][0].upload_bytes - first.upload_bytes) / VALUE_COUNT
    assert 3 * HEAD_COUNT < extra_bits <= 8 * HEAD_COUNT + 2


def test_first_miss_marks_only_its_tensor():
    cluster = create_head_cluster()

    assert [len(records) for records in run_rounds(cluster, [0, 7, 0])] == [2, 1, 1]
    assert list_concentrated_tensors(cluster.view.state) == [1]


@pytest.mark.parametrize(("unsent_bits", "expected_tensors"), [(4, []), (40, [1])])
def test_late_upload_removes_the_extra_bits_only_if_they_are_its_cause(
    unsent_bits, expected_tensors
):
    cluster = create_head_cluster()
    run_rounds(cluster, [0])
    assert list_concentrated_tensors(cluster.view.state) == [1]

    def stall_upload(phase):
        if phase is Phase.UPLOAD:
            bytes_left = unsent_bits * VALUE_COUNT // 8
            report = Report(run=cluster.view.run.state.digest, upload_bytes_left=bytes_left)
            cluster.leader.receive_message(7, report)

    cluster.vanishes_at, cluster.hung_from, cluster.on_phase = {}, {7: Phase.UPLOAD}, stall_upload

    cluster.run_round()

    assert list_concentrated_tensors(cluster.view.state) == expected_tensors


def test_straggler_that_trains_a_head_alone_costs_one_attempt():
    cluster = create_head_cluster()
    cluster.hung_from = {0: Phase.UPLOAD}

    assert [len(cluster.run_round()) for _ in range(8)] == [2] + [1] * 7
