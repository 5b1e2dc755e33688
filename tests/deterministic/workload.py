"""What the simulated sites train, and the exact mean that a version must equal."""

import asyncio

import numpy as np

from secagg.site.training import TrainedUpdate, TrainResult


class Workload:
    def __init__(self, generator):
        self._generator = generator
        self.max_training_seconds = 0.05
        self.scales_by_version = {}
        """Multiplies every site's change from that base version."""
        self.scales_by_site, self.sample_counts_by_site = {}, {}
        """By roster index: a further factor of the site's change, and its sample count."""
        self.bugs_by_site = {}
        """By roster index: a coroutine function that replaces the site's correct result."""

    def get_scale(self, version):
        return self.scales_by_version.get(version, 1.0)

    def create_result(self, site_index, version, base_values):
        """Every site and version has its own change.

        A positive scale lowers all values, because a nonnegative tensor would get more bits.
        """
        angles = np.arange(1, len(base_values) + 1) * (1 + site_index + 0.37 * version)
        scale = self.get_scale(version) * self.scales_by_site.get(site_index, 1.0)
        change = scale * (np.sin(angles) + 1)
        values = (base_values - change).astype(np.float32)
        sample_count = self.sample_counts_by_site.get(site_index, 100 + 7 * (site_index % 16))
        return TrainResult({"weight": values}, sample_count)

    def compute_mean(self, site_indexes, version, base_values):
        results = [self.create_result(index, version, base_values) for index in site_indexes]
        values = np.array([result.model["weight"] for result in results], np.float64)
        return np.average(values, axis=0, weights=[result.sample_count for result in results])

    async def produce_update(self, site_index, model, context):
        await asyncio.sleep(self._generator.random() * self.max_training_seconds)
        result = self.create_result(site_index, context.version, model.get_values(0))
        if (apply_bug := self.bugs_by_site.get(site_index)) is not None:
            result = await apply_bug(result)
        return TrainedUpdate(model, result)
