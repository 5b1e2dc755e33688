"""The published versions in memory, with training curves of bounded size."""

import math
from array import array
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from secagg.administration.queries.client import EncodedManifest
from secagg.protocol import chain

MAX_CURVE_POINT_COUNT = 240


@dataclass(frozen=True)
class Curve:
    name: str
    latest_version: int
    latest_value: float
    points: list[list[float]]
    """For each group of consecutive versions: first version, last version, mean, min, max."""


class VersionHistory:
    def __init__(self) -> None:
        self.items: list[EncodedManifest] = []
        """Indexed by version."""
        self.curves: list[Curve] = []
        self._samples: dict[str, array[float]] = defaultdict(lambda: array("d"))
        """For each metric, alternating versions and values."""

    def append_versions(self, items: Sequence[EncodedManifest]) -> None:
        """`items` must be linked with each other and follow the stored versions."""
        if self.items and items:
            chain.verify_link(len(self.items) - 1, self.items[-1].digest, items[0].manifest)
        self.items += items
        for item in items:
            for name, value in item.manifest.metrics.items():
                if math.isfinite(value):
                    self._samples[name].extend((item.manifest.version, value))
        self.curves = [create_curve(name, samples) for name, samples in self._samples.items()]


def create_curve(
    name: str, samples: Sequence[float], max_point_count: int = MAX_CURVE_POINT_COUNT
) -> Curve:
    """`samples` are alternating versions and values, in ascending order of versions."""
    versions, values = np.array(samples).reshape(-1, 2).T
    starts = np.arange(0, len(values), math.ceil(len(values) / max_point_count))
    sizes = np.diff(starts, append=len(values))
    columns = (
        versions[starts],
        versions[starts + sizes - 1],
        np.add.reduceat(values, starts) / sizes,
        np.minimum.reduceat(values, starts),
        np.maximum.reduceat(values, starts),
    )
    return Curve(name, int(versions[-1]), float(values[-1]), np.column_stack(columns).tolist())
