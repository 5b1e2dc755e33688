"""A dense network that forecasts the daily demand of any item from that item's own history.

No parameter belongs to one item or store, so every site trains all of them, and the sum of the
updates hides each site's part. The default size is 20.3M parameters.
"""

import math
from collections.abc import Mapping

import numpy as np
import torch
from torch import nn

HISTORY_DAYS = 112
HORIZON_DAYS = 28
DEFAULT_WIDTH = 1000
DEFAULT_BLOCK_COUNT = 10
_FEATURE_COUNT = 2 * HISTORY_DAYS + 7 + 2 + 1
_MIN_SCALE = 0.05
"""In units a day. It keeps an item that hardly sells from dominating the loss."""


class ResidualBlock(nn.Module):
    def __init__(self, width):
        super().__init__()
        self.norm = nn.LayerNorm(width)
        self.first = nn.Linear(width, width)
        self.second = nn.Linear(width, width)

    def forward(self, hidden):
        return hidden + self.second(nn.functional.gelu(self.first(self.norm(hidden))))


class DemandForecaster(nn.Module):
    def __init__(self, width=DEFAULT_WIDTH, block_count=DEFAULT_BLOCK_COUNT):
        super().__init__()
        self.encoder = nn.Linear(_FEATURE_COUNT, width)
        self.blocks = nn.Sequential(*(ResidualBlock(width) for _ in range(block_count)))
        self.norm = nn.LayerNorm(width)
        self.decoder = nn.Linear(width, HORIZON_DAYS)
        # The untrained network forecasts the mean of the history.
        nn.init.zeros_(self.decoder.weight)
        nn.init.zeros_(self.decoder.bias)

    @classmethod
    def create_for_model(cls, model: Mapping[str, np.ndarray]):
        """Return an untrained network with the sizes of a federation's model."""
        block_names = {name.split(".")[1] for name in model if name.startswith("blocks.")}
        return cls(len(model["encoder.bias"]), len(block_names))

    def forward(self, history, first_days):
        """Return the logarithm of the expected demand relative to its scale, and that scale.

        `history` has a row of HISTORY_DAYS quantities for each series, with NaN for unknown days.
        `first_days` holds the day after each row, counted from 1970-01-01.
        """
        is_known = ~history.isnan()
        scale = history.nanmean(dim=1, keepdim=True).nan_to_num().clamp(min=_MIN_SCALE)
        year_angle = (2 * math.pi / 365.2425 * first_days)[:, None]
        features = [
            (history.nan_to_num() / scale).log1p(),
            is_known.float(),
            nn.functional.one_hot(first_days % 7, 7).float(),
            year_angle.sin(),
            year_angle.cos(),
            scale.log() / 4,
        ]
        hidden = self.blocks(self.encoder(torch.cat(features, dim=1)))
        return self.decoder(self.norm(hidden)), scale


def compute_loss(log_demand, scale, targets):
    """Return the mean Poisson deviance of the scaled demand. Its minimum is at the mean demand."""
    is_known = ~targets.isnan()
    actual, log_expected = (targets / scale)[is_known], log_demand[is_known]
    deviances = torch.xlogy(actual, actual) - actual * log_expected - actual + log_expected.exp()
    return 2 * deviances.mean()
