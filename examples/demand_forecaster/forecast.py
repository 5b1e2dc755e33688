"""Prints, as CSV, each item's expected demand for the days after the last date of the sales."""

import argparse
import sys
from pathlib import Path

import numpy as np
import torch
from network import HISTORY_DAYS, HORIZON_DAYS, DemandForecaster
from safetensors.torch import load_file
from sales import SalesError, add_sales_options, read_sales

BATCH_SIZE = 1024


@torch.inference_mode()
def forecast_demand(network, sales):
    next_day = sales.first_day + sales.quantities.shape[1]
    padded = np.pad(sales.quantities, [(0, 0), (HISTORY_DAYS, 0)], constant_values=np.nan)
    forecasts = []
    for history in torch.from_numpy(padded[:, -HISTORY_DAYS:]).split(BATCH_SIZE):
        log_demand, scale = network(history, torch.full([len(history)], next_day))
        forecasts.append(scale * log_demand.exp())
    dates = np.arange(next_day, next_day + HORIZON_DAYS).astype("datetime64[D]")
    return sales.series.loc[sales.series.index.repeat(HORIZON_DAYS)].assign(
        date=np.tile(dates, len(sales.series)), forecast=torch.cat(forecasts).flatten().numpy()
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", help="A file from `secagg model get`.")
    add_sales_options(parser)
    options = parser.parse_args()
    try:
        sales = read_sales(Path(options.sales), options)
        tensors = load_file(options.model)
    except (SalesError, OSError) as error:
        sys.exit(f"error: {error}")
    network = DemandForecaster.create_for_model(tensors)
    network.load_state_dict(tensors)
    forecast_demand(network, sales).to_csv(sys.stdout.buffer, index=False, float_format="%.3f")


if __name__ == "__main__":
    main()
