"""Selects the items whose embedding rows several sites of every survivor set change."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from secagg.errors import ConfigurationError

MIN_SELLER_COUNT = 3


def select_shared_items(assortments: Sequence[ArrayLike], min_survivors: int) -> NDArray[np.intp]:
    """Return the IDs of the items that MIN_SELLER_COUNT of any `min_survivors` sites sell.

    `assortments` holds the item IDs in the training records of every site of the federation.
    """
    if not 1 <= min_survivors <= len(assortments):
        raise ConfigurationError(
            f"min_survivors={min_survivors} is invalid: expected 1 to {len(assortments)}, "
            "the number of assortments"
        )
    listings = np.concatenate([np.unique(np.asarray(ids, np.intp)) for ids in assortments])
    item_ids, seller_counts = np.unique(listings, return_counts=True)
    max_absent_count = len(assortments) - min_survivors
    return item_ids[seller_counts - max_absent_count >= MIN_SELLER_COUNT]
