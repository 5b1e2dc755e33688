"""Prints a store's forecasts from the production model: `python forecast.py SITE_DIRECTORY JOB`."""

import sys

import numpy as np
from store import predict_sales

import secagg

PLANNED_DAYS = np.array([[3.0, 0, 4000], [2.5, 1, 5000]])
"""The price, the promotion and the expected visitors of each day."""

model = secagg.Client(sys.argv[1], job=sys.argv[2]).load_model(tag="production")
for day, sales in enumerate(predict_sales(model, PLANNED_DAYS), 1):
    print(f"day {day}: {sales:.2f} units")
