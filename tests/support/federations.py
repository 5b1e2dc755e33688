"""Small federation directories."""

import numpy as np

from secagg.administration.provisioning.federation import create_federation, create_numbered_rows


def create_small_federation(path, site_count=4, *, rows=None, model=None, **options):
    """Return a federation with one replica unless `options` say otherwise. Nothing is started."""
    model = {"weight": np.zeros(2, np.float32)} if model is None else model
    options.setdefault("replica_count", len(options.get("hosts", ())) or 1)
    return create_federation(path, model, rows or create_numbered_rows(site_count), **options)
