"""Measure what differential privacy costs: the forecaster's held-out error, and a site's CPU time.

`error` trains the dense synthetic forecaster on 40 of 160 sites through the production encoder and
decoder. A version gets the noise of the main job, which counts 540 of 600 sampled sites, and the
epsilon is that of a site in a quarter of the rounds. `upload` times one upload of 20M values.
Run it as `python -m benchmarks.privacy_cost error`.
"""

import os

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import argparse
import math
import multiprocessing
import time

import numpy as np

from benchmarks.server_momentum import SAMPLE_SIZE, SITE_COUNT, load_sites
from secagg import TrainResult, forecaster
from secagg.administration.privacy.accounting import compute_epsilon
from secagg.administration.privacy.policy import DEFAULT_DELTA
from secagg.cli.output import print_table
from secagg.forecaster.model import compute_gradients
from tests.protocol.aggregation import Aggregation, read_upload
from tests.protocol.membership_fixtures import get_membership
from tests.protocol.private_aggregation import PrivateAggregation

ROUND_COUNT, ITEM_COUNT = 60, 1000
CLIP_NORM = 2.0
"""About the median norm of an update."""
MULTIPLIERS = [None, 2, 4, 8, 16]


def compute_noise_factor(sample_size, min_survivors, survivor_count):
    """Return a version's noise in each value, for a multiplier and a clip norm of 1."""
    policy = get_membership(sample_size, min_survivors).policy
    return 1 / math.sqrt((min_survivors - policy.max_colluding_sites) * survivor_count)


def run_training(multiplier, seed):
    (config, sites), generator = load_sites(ITEM_COUNT, seed), np.random.default_rng(seed)
    scale = compute_noise_factor(600, 400, 540) / compute_noise_factor(SAMPLE_SIZE, 27, SAMPLE_SIZE)
    model = forecaster.create_model(config)
    for index in range(ROUND_COUNT):
        results = []
        for site_index in generator.choice(SITE_COUNT, SAMPLE_SIZE, replace=False):
            site = sites[site_index]
            trained, _ = forecaster.train_model(model, site, index, site.training.item_ids)
            results.append(TrainResult(trained, site.record_count))
        if multiplier is None:
            aggregation = Aggregation(model, results)
        else:
            aggregation = PrivateAggregation(model, results, CLIP_NORM, multiplier * scale)
        aggregation.seed = seed * ROUND_COUNT + index
        model = aggregation.aggregate().model.copy_arrays()
    held_out = [site.held_out for site in sites[::2]]
    losses = [compute_gradients(model, records).loss for records in held_out]
    return np.average(losses, weights=list(map(len, held_out)))


def measure_error(seeds, process_count):
    keys = [(multiplier, seed) for seed in seeds for multiplier in MULTIPLIERS]
    with multiprocessing.get_context("fork").Pool(process_count) as pool:
        losses = dict(zip(keys, pool.starmap(run_training, keys), strict=True))
    upload_count, rows = ROUND_COUNT * SAMPLE_SIZE / SITE_COUNT, []
    for multiplier in MULTIPLIERS[1:]:
        epsilon = compute_epsilon(upload_count / (2 * multiplier**2), DEFAULT_DELTA)
        increases = (losses[multiplier, seed] / losses[None, seed] - 1 for seed in seeds)
        rows.append((multiplier, f"{epsilon:.1f}", ", ".join(f"{x:+.1%}" for x in increases)))
    print_table(("MULTIPLIER", "EPSILON", "HELD-OUT LOSS"), rows)


def measure_upload():
    base = {"w": np.zeros(20_000_000, np.float32)}
    trained = {"w": np.random.default_rng(0).standard_normal(len(base["w"]), np.float32)}
    aggregation = PrivateAggregation(base, [TrainResult(trained, 1)] * 3, 1.0, 1.0)
    upload_format = aggregation.create_format()
    for _ in range(3):
        started_at = time.process_time()
        read_upload(aggregation.create_upload(upload_format, 0))
        print(f"{time.process_time() - started_at:.2f} core-seconds, with one mask")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measure", choices=["error", "upload"])
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    if options.measure == "error":
        measure_error(options.seeds, options.processes)
    else:
        measure_upload()


if __name__ == "__main__":
    main()
