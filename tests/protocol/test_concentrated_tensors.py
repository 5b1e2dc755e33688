"""Large tensors that few sites train, and that the others only decay, beside a common trunk."""

import random

import numpy as np
import pytest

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


def test_single_miss_marks_no_tensor():
    cluster = create_head_cluster()

    assert [len(records) for records in run_rounds(cluster, [0, 7])] == [2, 1]
    assert list_concentrated_tensors(cluster.view.state) == []


def test_late_upload_removes_the_extra_bits():
    cluster = create_head_cluster()
    run_rounds(cluster, [0, 1])
    assert list_concentrated_tensors(cluster.view.state) == [2]
    cluster.vanishes_at, cluster.hung_from = {}, {7: Phase.UPLOAD}

    cluster.run_round()

    assert list_concentrated_tensors(cluster.view.state) == []
