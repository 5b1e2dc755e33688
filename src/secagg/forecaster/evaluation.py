"""Held-out accuracy of a model and of its baselines.

WAPE (weighted absolute percentage error) is sum(|forecast - sales|) / sum(sales), pooled over the
held-out records of the given sites. Lower is better.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from secagg.errors import ConfigurationError
from secagg.forecaster.config import ForecasterConfig
from secagg.forecaster.data import SiteData
from secagg.forecaster.model import Model, create_model, predict_sales
from secagg.forecaster.training import personalize_model, train_model
from secagg.protocol.evaluation import Ratio


def evaluate_model(model: Model, sites: Iterable[SiteData]) -> float:
    """Return the WAPE of `model`, after each site personalizes it on its training records."""
    return _compute_wape(
        sites, lambda site: predict_sales(personalize_model(model, site), site.held_out)
    )


def evaluate_site(model: Model, site: SiteData) -> dict[str, Ratio]:
    """Return one site's part of `evaluate_model`, as the result of an evaluator."""
    forecast = predict_sales(personalize_model(model, site), site.held_out)
    return {"wape": _sum_errors(site, forecast)}


def evaluate_seasonal_naive(sites: Iterable[SiteData]) -> float:
    """Return the WAPE of repeating the sales of seven days earlier, limited to the inventory."""
    return _compute_wape(sites, lambda site: site.held_out.previous_week_sales)


def evaluate_training_alone(
    config: ForecasterConfig, sites: Iterable[SiteData], pass_count: int
) -> float:
    """Return the WAPE when each site trains its own model for `pass_count` passes."""

    def predict_alone(site: SiteData) -> NDArray[Any]:
        model = create_model(config)
        for pass_index in range(pass_count):
            model, _ = train_model(model, site, pass_index, site.training.item_ids)
        return predict_sales(personalize_model(model, site), site.held_out)

    return _compute_wape(sites, predict_alone)


def run_plaintext_round(
    model: Model, sites: Sequence[SiteData], seed: int, shared_item_ids: ArrayLike = ()
) -> Model:
    """Return the result of one round of sample-weighted federated averaging, without masking."""
    total_count = sum(site.record_count for site in sites)
    sums = {name: tensor.astype(np.float64) for name, tensor in model.items()}
    for site in sites:
        trained, _ = train_model(model, site, seed, shared_item_ids)
        for name, tensor in trained.items():
            sums[name] += site.record_count / total_count * (tensor - model[name])
    return {name: tensor.astype(model[name].dtype) for name, tensor in sums.items()}


def _sum_errors(site: SiteData, forecast: NDArray[Any]) -> Ratio:
    records = site.held_out
    # No forecast can be met beyond the inventory; every method gets the same limit.
    errors = np.abs(np.minimum(forecast, records.opening_inventory) - records.sales)
    return Ratio(float(errors.sum(dtype=np.float64)), float(records.sales.sum(dtype=np.float64)))


def _compute_wape(
    sites: Iterable[SiteData], predict_site: Callable[[SiteData], NDArray[Any]]
) -> float:
    error_sum = sales_sum = 0.0
    for site in sites:
        ratio = _sum_errors(site, predict_site(site))
        error_sum += ratio.numerator
        sales_sum += ratio.denominator
    if sales_sum == 0:
        raise ConfigurationError("cannot compute WAPE: sites have no held-out sales")
    return error_sum / sales_sum
