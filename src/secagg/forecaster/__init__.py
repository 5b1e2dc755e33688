"""A demand forecaster with seeded synthetic retail data, for the demo and for simulations."""

from secagg.forecaster.config import ForecasterConfig
from secagg.forecaster.data import SiteData, generate_record_counts, generate_site_data
from secagg.forecaster.evaluation import (
    evaluate_model,
    evaluate_seasonal_naive,
    evaluate_site,
    evaluate_training_alone,
    run_plaintext_round,
)
from secagg.forecaster.model import Model, create_model, predict_sales
from secagg.forecaster.shared_items import select_shared_items
from secagg.forecaster.training import train_model

__all__ = [
    "ForecasterConfig",
    "Model",
    "SiteData",
    "create_model",
    "evaluate_model",
    "evaluate_seasonal_naive",
    "evaluate_site",
    "evaluate_training_alone",
    "generate_record_counts",
    "generate_site_data",
    "predict_sales",
    "run_plaintext_round",
    "select_shared_items",
    "train_model",
]
