"""The demo's demand forecaster and its synthetic data."""
