"""Count the forecaster's rounds to a fixed held-out loss, with and without a server step.

Each round runs the production encoder and decoder in one process, with a tenth of the sample on
slow links. The target is the loss of plain averaging after 20 rounds. The records are synthetic,
and every stocked row is shared. Run it as `python -m benchmarks.server_momentum`.
"""

import os

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import argparse
import functools
import multiprocessing

import numpy as np

from secagg import TrainResult, forecaster
from secagg.cli.output import print_table
from secagg.forecaster.model import compute_gradients
from secagg.protocol.vector.delta import create_delta
from tests.protocol.aggregation import Aggregation
from tests.protocol.membership_fixtures import create_model

SITE_COUNT, SAMPLE_SIZE, ROUND_COUNT = 160, 40, 20
SLOW_POSITIONS = range(SAMPLE_SIZE // 10)
CATCH_UP_GAP = SITE_COUNT // SAMPLE_SIZE
"""The mean number of versions between two rounds of one site."""
PLAIN = (1.0, 0.0)
VARIANTS = [PLAIN, (1.0, 0.5), (1.0, 0.8), (1.5, 0.5), (2.0, 0.4), (2.0, 0.0)]
"""Pairs of `server_learning_rate` and `server_momentum`."""


@functools.cache
def load_sites(item_count, seed):
    config = forecaster.ForecasterConfig(SITE_COUNT, item_count=item_count, seed=seed)
    counts = forecaster.generate_record_counts(config, 2_000, 30_000)
    return config, [forecaster.generate_site_data(config, *pair) for pair in enumerate(counts)]


def run_training(item_count, variant, seed):
    """Return each round's held-out loss, and the bits a parameter that a slow site moves."""
    (config, sites), generator = load_sites(item_count, seed), np.random.default_rng(seed)
    held_out = [site.held_out for site in sites[::2]]
    models, deltas, losses, bits = [create_model(forecaster.create_model(config))], [], [], []
    for index in range(ROUND_COUNT):
        base, results = models[-1].copy_arrays(), []
        for site_index in generator.choice(SITE_COUNT, SAMPLE_SIZE, replace=False):
            site = sites[site_index]
            trained, _ = forecaster.train_model(base, site, index, site.training.item_ids)
            results.append(TrainResult(trained, site.record_count))
        aggregation = Aggregation(
            base,
            results,
            narrow_positions=SLOW_POSITIONS,
            has_slow_downloads=True,
            policy_changes={"server_learning_rate": variant[0], "server_momentum": variant[1]},
            previous=models[-2] if index and variant[1] else None,
            seed=index,
        )
        upload_format = aggregation.create_format()
        version = aggregation.aggregate(upload_format)
        models.append(version.model)
        deltas.append(version.delta)
        site_losses = [compute_gradients(version.model.get_arrays(), x).loss for x in held_out]
        losses.append(np.average(site_losses, weights=list(map(len, held_out))))
        if index >= CATCH_UP_GAP:
            catch_up = create_delta(models[-1 - CATCH_UP_GAP], models[-1], deltas[-CATCH_UP_GAP:])
            sizes = (aggregation.create_upload(upload_format, 0).size, deltas[-1], catch_up)
            bits.append([sizes[0], *map(len, sizes[1:])])
    return losses, 8 * np.mean(bits, axis=0) / config.parameter_count


def count_rounds(losses, target):
    """Return the first round from which the loss stays at or below `target`."""
    last_above = max((index for index, loss in enumerate(losses) if loss > target), default=-1)
    return str(last_above + 2) if last_above + 1 < len(losses) else "never"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--items", type=int, default=1000)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    keys = [(variant, seed) for seed in options.seeds for variant in VARIANTS]
    with multiprocessing.get_context("fork").Pool(options.processes) as pool:
        runs = pool.starmap(functools.partial(run_training, options.items), keys)
    results, rows = dict(zip(keys, runs, strict=True)), []
    for variant in VARIANTS:
        pairs = [(results[variant, seed], results[PLAIN, seed][0][-1]) for seed in options.seeds]
        rounds = ", ".join(count_rounds(losses, target) for (losses, _), target in pairs)
        last_loss = np.mean([losses[-1] for (losses, _), _ in pairs])
        bits = np.mean([bits for (_, bits), _ in pairs], axis=0)
        rows.append((*variant, rounds, f"{last_loss:.4f}", *(f"{item:.1f}" for item in bits)))
    headers = "LEARNING_RATE MOMENTUM ROUNDS LAST_LOSS UPLOAD_BITS DELTA_BITS CATCH_UP_BITS"
    print_table(headers.split(), rows)


if __name__ == "__main__":
    main()
