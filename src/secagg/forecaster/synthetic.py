"""Seeded simulation of one site's daily sales and inventory.

Item traits and the calendar are common to all sites, which is why sites gain from training
together. Assortment, traffic, weekly profile, pricing and replenishment differ by site.
"""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from secagg.forecaster.config import WEEK_DAYS, ForecasterConfig

_CATALOG_STREAM, _SITE_STREAM = 1, 2
_WEEKDAY_EFFECTS = np.array([-0.15, -0.2, -0.12, -0.03, 0.15, 0.3, 0.05])
_HOLIDAY_INTERVAL_DAYS = 23
_PAYDAY_INTERVAL_DAYS = 15
_DELIVERY_INTERVAL_DAYS = 3
_POPULARITY_EXPONENT = 0.7
_DEMAND_DISPERSION_SHAPE = 30.0


@dataclass(frozen=True)
class SalesHistory:
    """Calendar arrays have the shape (days, 1), and observations (days, items)."""

    item_ids: NDArray[np.intp]
    weekday: NDArray[np.intp]
    is_holiday: NDArray[np.bool_]
    is_payday: NDArray[np.bool_]
    log_price: NDArray[np.float64]
    """Logarithm of the shelf price divided by the list price."""
    is_promoted: NDArray[np.bool_]
    opening_inventory: NDArray[np.float64]
    sales: NDArray[np.float64]
    """Demand, limited to `opening_inventory`."""


@dataclass(frozen=True)
class _Catalog:
    """Traits by item ID. Effects are additive in log demand."""

    popularity: NDArray[np.float64]
    mean_demand: NDArray[np.float64]
    price_elasticity: NDArray[np.float64]
    promotion_effect: NDArray[np.float64]
    weekend_effect: NDArray[np.float64]
    holiday_effect: NDArray[np.float64]
    payday_effect: NDArray[np.float64]


def simulate_sales(
    config: ForecasterConfig, site_index: int, item_count: int, day_count: int
) -> SalesHistory:
    """Simulate the `day_count` days before a final date that is common to all sites."""
    catalog = _generate_catalog(config.seed, config.item_count)
    generator = np.random.default_rng([config.seed, _SITE_STREAM, site_index])
    # The smallest exponential keys are a weighted sample without replacement.
    keys = generator.exponential(size=config.item_count) / catalog.popularity
    item_ids = np.sort(np.argpartition(keys, item_count - 1)[:item_count])

    days = np.arange(-day_count, 0)[:, None]
    weekday = days % WEEK_DAYS
    is_holiday = days % _HOLIDAY_INTERVAL_DAYS == 0
    is_payday = days % _PAYDAY_INTERVAL_DAYS < 2
    log_price, is_promoted = _generate_prices(generator, day_count, item_count)

    traffic = generator.lognormal(0, 0.3)
    weekday_effects = _WEEKDAY_EFFECTS + generator.normal(0, 0.06, WEEK_DAYS)
    price_sensitivity = generator.uniform(0.8, 1.2)
    base_demand = traffic * catalog.mean_demand[item_ids] * generator.lognormal(0, 0.3, item_count)
    expected_demand = base_demand * np.exp(
        weekday_effects[weekday]
        + catalog.weekend_effect[item_ids] * (weekday >= 5)
        + catalog.holiday_effect[item_ids] * is_holiday
        + catalog.payday_effect[item_ids] * is_payday
        + catalog.promotion_effect[item_ids] * is_promoted
        - catalog.price_elasticity[item_ids] * price_sensitivity * log_price
        + _generate_drift(generator, day_count, item_count)
    )
    noise = generator.gamma(
        _DEMAND_DISPERSION_SHAPE, 1 / _DEMAND_DISPERSION_SHAPE, expected_demand.shape
    )
    demand = generator.poisson(expected_demand * noise)
    inventory = _simulate_inventory(generator, demand, base_demand * (1 + 1.5 * is_promoted))
    return SalesHistory(
        item_ids=item_ids,
        weekday=weekday,
        is_holiday=is_holiday,
        is_payday=is_payday,
        log_price=log_price,
        is_promoted=is_promoted,
        opening_inventory=inventory,
        sales=np.minimum(demand, inventory),
    )


@lru_cache(maxsize=1)
def _generate_catalog(seed: int, item_count: int) -> _Catalog:
    generator = np.random.default_rng([seed, _CATALOG_STREAM])
    return _Catalog(
        popularity=np.arange(1.0, item_count + 1) ** -_POPULARITY_EXPONENT,
        mean_demand=generator.lognormal(2.2, 0.8, item_count),
        price_elasticity=generator.uniform(0.4, 2.4, item_count),
        promotion_effect=generator.uniform(0.05, 0.6, item_count),
        weekend_effect=generator.normal(0, 0.25, item_count),
        holiday_effect=generator.normal(0.2, 0.35, item_count),
        payday_effect=generator.normal(0.1, 0.1, item_count),
    )


def _generate_prices(
    generator: np.random.Generator, day_count: int, item_count: int
) -> tuple[NDArray[np.float64], NDArray[np.bool_]]:
    """Return (log_price, is_promoted). Both change weekly, on a different weekday by item."""
    shape = (day_count // WEEK_DAYS + 2, item_count)
    is_promoted = generator.random(shape) < generator.uniform(0.06, 0.2)
    discount = is_promoted * generator.uniform(0.1, 0.35, shape)
    log_price = generator.normal(0, 0.05, shape) + np.log1p(-discount)
    weeks = (
        np.arange(day_count)[:, None] + generator.integers(0, WEEK_DAYS, item_count)
    ) // WEEK_DAYS
    return np.take_along_axis(log_price, weeks, 0), np.take_along_axis(is_promoted, weeks, 0)


def _generate_drift(
    generator: np.random.Generator, day_count: int, item_count: int
) -> NDArray[np.float64]:
    """Return an unobserved first-order autoregressive component of log demand."""
    drift = generator.normal(0, 0.04, (day_count, item_count))
    for day in range(1, day_count):
        drift[day] += 0.97 * drift[day - 1]
    return drift


def _simulate_inventory(
    generator: np.random.Generator, demand: NDArray[np.int64], planned_demand: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Return the opening inventory under order-up-to replenishment with missed deliveries."""
    day_count, item_count = demand.shape
    order_level = np.ceil(generator.uniform(5, 9) * planned_demand) + 1
    schedule = np.arange(day_count)[:, None] + np.arange(item_count)
    is_delivered = schedule % _DELIVERY_INTERVAL_DAYS == 0
    is_delivered &= generator.random(demand.shape) > generator.uniform(0.02, 0.12)
    inventory: NDArray[np.float64] = order_level * is_delivered
    inventory[0] = order_level[0]
    for day in range(1, day_count):
        np.maximum(inventory[day], inventory[day - 1] - demand[day - 1], out=inventory[day])
    return inventory
