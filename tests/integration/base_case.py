"""The four-site base case. Sites are named A to D; `site-4` is D."""

import numpy as np

from secagg import TrainResult

UPDATES = {
    "site-1": ([1, -2], 1000),
    "site-2": ([3, 0], 3000),
    "site-3": ([-1, 4], 6000),
    "site-4": ([7, 7], 5000),
}
ALL_SITES = list(UPDATES)
SITE_A, SITE_B, SITE_C, SITE_D = ALL_SITES
SITES_WITHOUT_D = ALL_SITES[:3]
MEAN_OF_ALL = [2.6, 3.8]
MEAN_WITHOUT_D = [0.4, 2.2]


def get_update(site_id):
    """Sites beyond the fourth repeat the base case."""
    return UPDATES[ALL_SITES[(int(site_id.split("-")[1]) - 1) % 4]]


def train(model, context):
    """Mutates and returns its input. A longer `weight` repeats the two values."""
    values, sample_count = get_update(context.site_id)
    model["weight"] += np.resize(np.float32(values), model["weight"].shape)
    return TrainResult(model=model, sample_count=sample_count)


def compute_mean(site_ids):
    values, sample_counts = zip(*map(get_update, site_ids), strict=True)
    return np.average(values, axis=0, weights=sample_counts)


def assert_version(deployment, version, expected_survivors=None, expected_mean=None):
    """The step from the previous version must be the mean of the published survivor list."""
    record = deployment.wait_for_version(version)
    if expected_survivors is not None:
        assert sorted(record.survivor_ids) == sorted(expected_survivors)
    mean = compute_mean(record.survivor_ids) if expected_mean is None else expected_mean
    base, weight = (deployment.read_model(item)["weight"] for item in (version - 1, version))
    errors = np.abs(weight.astype(np.float64) - base - np.resize(mean, weight.shape))
    assert errors.max() <= record.manifest.error_bound
    assert np.all(errors <= 1e-5 * 7 + np.spacing(np.abs(weight)))
    return record
