"""A PyTorch classifier. `python trainer.py` writes the initial model."""

import functools
import zlib

import torch
from torch import nn

from secagg import Ratio
from secagg.adapters.pytorch import create_evaluator, create_trainer, save_model

# The trial runs several sites on one machine, and their thread pools would compete for its cores.
torch.set_num_threads(1)

network = nn.Sequential(nn.Linear(2, 32), nn.BatchNorm1d(32), nn.ReLU(), nn.Linear(32, 2))


@functools.cache
def load_records(site_id):
    """Replace this with the site's own data. The label tells whether a point is in a circle."""
    generator = torch.Generator().manual_seed(zlib.crc32(site_id.encode()))
    points = torch.randn(2048, 2, generator=generator)
    return points, (points.norm(dim=1) < 1.2).long()


def fit(module, context):
    points, labels = load_records(context.site_id)
    optimizer = torch.optim.SGD(module.parameters(), lr=0.1)
    module.train()
    losses = []
    for rows in torch.randperm(len(labels)).split(64):
        optimizer.zero_grad()
        loss = nn.functional.cross_entropy(module(points[rows]), labels[rows])
        loss.backward()
        optimizer.step()
        losses.append(loss.item())
    return len(labels), {"loss": sum(losses) / len(losses)}


def measure_accuracy(module, context):
    points, labels = load_records(f"{context.site_id}/held-out")
    return {"accuracy": Ratio((module(points).argmax(dim=1) == labels).sum(), len(labels))}


train = create_trainer(network, fit)
evaluate = create_evaluator(network, measure_accuracy)

if __name__ == "__main__":
    save_model(network, "model.safetensors")
