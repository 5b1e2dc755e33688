"""Live sites need at most three attempts, however much a tensor differs between samples."""

import collections

import numpy as np

from secagg import TrainResult

SITE_COUNT, VERSION_COUNT = 12, 3


def train_own_head(model, context):
    """Each site changes its head 1e40 times as much as it changes the others."""
    own_name = f"head{int(context.site_id.split('-')[1]) - 1}.weight"
    for name, values in model.items():
        values[context.version] += 0.01 if name in (own_name, "trunk") else 1e-42
    return TrainResult(model, 1000)


def test_third_attempt_keeps_the_sample_of_the_second(create_deployment):
    names = ["trunk", *(f"head{index}.weight" for index in range(SITE_COUNT))]
    deployment = create_deployment(
        SITE_COUNT,
        model={name: np.zeros(VERSION_COUNT) for name in names},
        sample_size=4,
        max_versions=VERSION_COUNT,
    )

    deployment.start_training(train_own_head)
    deployment.wait_for_version(VERSION_COUNT)

    counts = collections.Counter(record.base_version for record in deployment.list_attempts())
    assert max(counts.values()) <= 3
