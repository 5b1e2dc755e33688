"""No step that a coordinator can choose turns the sum into a function of one chosen site."""

import numpy as np
import pytest

from secagg.protocol.kernel import CHECKSUM_PRIME, compute_checksum
from secagg.protocol.operations import AbortReason
from secagg.site.training import TrainResult
from tests.protocol.aggregation import Aggregation
from tests.support.decoding import decode_version


def unmask_with_step(
    updates,
    step,
):
    """Return the aggregation of one site for each row of `updates`, its format, sum and trailer."""
    results = [TrainResult({"weight": row}, 1) for row in updates]
    aggregation = Aggregation({"weight": np.zeros(updates.shape[1])}, results)
    upload_format = aggregation.create_format(steps=(step,), widths=bytes([32]))
    total = aggregation.sum_uploads(upload_format)
    trailer = aggregation.remove_masks(upload_format, total, aggregation.survivors)
    return aggregation, upload_format, total.words, trailer


@pytest.mark.parametrize("step", [32.0, 512.0])
def test_coarse_step_singles_out_no_site_among_equal_contributors(step):
    updates = np.random.default_rng(0).normal(size=(600, 4096))

    _, _, words, _ = unmask_with_step(updates, step)

    correlations = np.corrcoef(words.view(np.int32), updates)[0, 1:]
    assert np.abs(correlations).max() < 0.12  # The exact sum has 0.04, plus sampling noise.


def test_fine_step_that_overflows_other_sites_does_not_expose_the_smallest():
    """The large values are multiples of 2^32 steps, so they would vanish from the sum."""
    small = np.random.default_rng(0).integers(-1000, 1000, 256)
    updates = np.array([small, np.full(256, 2.0**70), np.full(256, -(2.0**70))])

    aggregation, upload_format, words, trailer = unmask_with_step(updates, 1.0)

    assert not (words.view(np.int32) == small).any()
    totals = upload_format.trailer.decode_totals(upload_format.trailer.to_bytes(trailer))
    small_checksum = compute_checksum(small, 0, upload_format.checksum_seed)
    assert totals.vector_checksum != small_checksum % CHECKSUM_PRIME
    failure = decode_version(
        upload_format,
        words,
        trailer,
        aggregation.base,
        aggregation.policy,
        survivor_positions=aggregation.survivors,
        has_slow_downloads=False,
    )
    assert failure.reason is AbortReason.CHECKSUM_MISMATCH
