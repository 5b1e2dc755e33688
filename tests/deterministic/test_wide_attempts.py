"""An attempt in which every tensor is wide passes through ingest and distributed unmasking."""

import numpy as np

from secagg.coordinator import unmasking
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

PARAMETER_COUNT = 2**20 + 5


def test_nonnegative_model_with_high_words_is_published(monkeypatch):
    monkeypatch.setattr(unmasking, "_MIN_DISTRIBUTED_MASK_BYTES", 0)
    encode, requested_starts = unmasking.encode, []

    def record_request(request):
        requested_starts.append(getattr(request, "start", 0))
        return encode(request)

    monkeypatch.setattr(unmasking, "encode", record_request)
    layout = Layout(site_count=4, sample_size=4, min_survivors=3, parameter_count=PARAMETER_COUNT)
    with open_world("wide", layout) as world:
        world.workload.scales_by_version[0] = -1.0

        world.wait_for_version(1, layout.round_seconds)

        assert max(requested_starts) >= PARAMETER_COUNT
        expected = world.workload.compute_mean(range(4), 0, np.zeros(PARAMETER_COUNT, np.float32))
        np.testing.assert_allclose(world.checker._values, expected, rtol=0.01)
