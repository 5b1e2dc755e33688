"""Trains LoRA adapters on a frozen Chronos-Bolt. `python chronos_lora.py` writes the initial model.

Only that command reads the model hub. A site builds the architecture from `chronos/config.json`,
and gets the pretrained values from the federation.
"""

import argparse
import functools
import time

import numpy as np
import torch
from chronos.chronos_bolt import ChronosBoltModelForForecasting
from network import HORIZON_DAYS
from peft import LoraConfig, inject_adapter_in_model
from sales import add_sales_options
from transformers import T5Config
from windows import load_windows

from secagg.adapters.pytorch import create_evaluator, create_trainer, save_model

CONFIG_DIRECTORY = "chronos"
LORA_RANK = 4

parser = argparse.ArgumentParser(description=__doc__)
add_sales_options(parser)
parser.add_argument("--device", default="cuda" if torch.cuda.is_available() else "cpu")
parser.add_argument(
    "--pretrained", default="amazon/chronos-bolt-tiny", help="A hub name or a directory."
)


def add_adapters(network):
    """PEFT sets `requires_grad=False` on every other parameter, so `save_model` freezes those."""
    network.get_input_embeddings = lambda: network.shared  # PEFT calls it; Chronos-Bolt lacks it.
    config = LoraConfig(r=LORA_RANK, lora_alpha=2 * LORA_RANK, target_modules=["q", "v"])
    return inject_adapter_in_model(config, network)


def build_network():
    """The values are random until the adapter, or `load_model`, loads the federation's."""
    return add_adapters(ChronosBoltModelForForecasting(T5Config.from_pretrained(CONFIG_DIRECTORY)))


def fit(module, context):
    windows = load_windows(context.site_id, options)
    generator = np.random.default_rng([context.version, *context.site_id.encode()])
    parameters = [parameter for parameter in module.parameters() if parameter.requires_grad]
    optimizer = torch.optim.Adam(parameters, context.config.get("learning_rate", 1e-3))
    module.eval()  # Without dropout, a call that is repeated has the same result.
    losses = []
    for _ in range(context.config.get("step_count", 30)):
        started_at = time.time()
        history, _, targets = windows.sample_batch(generator, context.config.get("batch_size", 64))
        optimizer.zero_grad()
        loss = module(history, target=targets).loss
        loss.backward()
        torch.nn.utils.clip_grad_norm_(parameters, 1.0)
        optimizer.step()
        losses.append(loss.item())
        if time.time() + 2 * (time.time() - started_at) > context.deadline:
            break
    return len(windows), {"loss": np.mean(losses)}


@functools.cache
def get_trainer():
    return create_trainer(build_network().to(options.device), fit)


def train(model, context):
    return get_trainer()(model, context)


def measure_wape(module, context):
    median_index = module.chronos_config.quantiles.index(0.5)
    return load_windows(context.site_id, options).measure_wape(
        lambda history, _: module(history).quantile_preds[:, median_index, :HORIZON_DAYS]
    )


def evaluate(model, context):
    return create_evaluator(build_network().to(options.device), measure_wape)(model, context)


options = parser.parse_args()

if __name__ == "__main__":
    pretrained = ChronosBoltModelForForecasting.from_pretrained(options.pretrained)
    pretrained.config.save_pretrained(CONFIG_DIRECTORY)
    save_model(add_adapters(pretrained), "model.safetensors")
    print(f"Wrote model.safetensors, and {CONFIG_DIRECTORY}/config.json for the sites.")
