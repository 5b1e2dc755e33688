"""Train a workload in plaintext, and record what the decoder would learn in each round.

    python benchmarks/upload_bits/record.py forecaster DIRECTORY --round-count 12

DIRECTORY gets `0.safetensors`, the initial model, and for each round `N.npz`: the weighted mean
update as a flat vector, and each participant's sample count and magnitudes. replay.py reads them.
"""

import argparse
import functools
import math
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from safetensors.numpy import save

from secagg import forecaster
from secagg.protocol.vector.model import Model, Segment
from secagg.simulation.workload.scenario import parse_scenario
from secagg.simulation.workload.synthetic_updates import SyntheticSource

SITE_COUNT, SAMPLE_SIZE, DROPOUT_FRACTION = 2400, 600, 0.05
PEAK_LEARNING_RATE = 1e-3


def get_arrays(model):
    return {
        tensor.name: model.get_values(index).reshape(tensor.shape)
        for index, tensor in enumerate(model.tensors)
    }


def subtract_base(model, trained):
    arrays = get_arrays(model)
    return [(trained[name] - arrays[name]).ravel() for name in arrays]


class SyntheticWorkload:
    """The simulator's Gaussian updates."""

    def __init__(self, round_count):
        text = "versions = 1\nfederation.sites = 2400\n"
        text += "model = { parameters = 20_000_000, tensors = 24 }"
        self._source = SyntheticSource(parse_scenario(text))

    def create_model(self):
        return self._source.create_initial_model()

    def compute_update(self, model, version, site_index, sample_count):
        update = self._source.create_update(model, version, site_index, sample_count)
        parts = [np.empty(tensor.size) for tensor in model.tensors]
        for index, tensor in enumerate(model.tensors):
            update.read_segment(Segment(index, 0, tensor.size, tensor.vector_offset), parts[index])
        return parts


class ForecasterWorkload:
    def __init__(self, round_count):
        self._config = forecaster.ForecasterConfig.for_parameter_count(20_000_000, SITE_COUNT)

    def create_model(self):
        return forecaster.create_model(self._config)

    def compute_update(self, model, version, site_index, sample_count):
        data = forecaster.generate_site_data(self._config, site_index, sample_count)
        return subtract_base(model, forecaster.train_model(get_arrays(model), data, version)[0])


def get_learning_rate(version, round_count):
    """It rises linearly for a fifth of the rounds, and then follows a cosine to 2%."""
    warm_up_count = round_count // 5
    progress = max(0, version - warm_up_count) / (round_count - warm_up_count)
    decay = 0.02 + 0.49 * (1 + math.cos(math.pi * progress))
    return PEAK_LEARNING_RATE * min((version + 1) / warm_up_count, 1) * decay


class AdamWorkload:
    """A ReLU network of 150,000 parameters learns a random teacher on shifted inputs."""

    WIDTHS, STEP_COUNT, BATCH_SIZE = (64, 384, 320, 8), 10, 32

    def __init__(self, round_count):
        self._round_count, self._teacher = round_count, self._create_layers(1)

    def _create_layers(self, seed):
        generator, model = np.random.default_rng(seed), {}
        for index, shape in enumerate(zip(self.WIDTHS, self.WIDTHS[1:], strict=False)):
            weight = generator.standard_normal(shape, np.float32)
            model[f"{index}.weight"] = weight * math.sqrt(2 / shape[0])
            model[f"{index}.bias"] = np.zeros(shape[1], np.float32)
        return model

    def create_model(self):
        return self._create_layers(0)

    def _compute_activations(self, model, inputs):
        activations = [inputs]
        for index in range(len(self.WIDTHS) - 1):
            output = activations[-1] @ model[f"{index}.weight"] + model[f"{index}.bias"]
            activations.append(output if index == len(self.WIDTHS) - 2 else np.maximum(output, 0))
        return activations

    def _compute_gradients(self, model, inputs):
        *activations, output = self._compute_activations(model, inputs)
        gradient, gradients = output - self._compute_activations(self._teacher, inputs)[-1], {}
        for index, activation in reversed(list(enumerate(activations))):
            gradients[f"{index}.weight"] = activation.T @ gradient
            gradients[f"{index}.bias"] = gradient.sum(axis=0)
            gradient = gradient @ model[f"{index}.weight"].T * (activation > 0)
        return gradients

    def compute_update(self, model, version, site_index, sample_count):
        shift = np.random.default_rng(site_index).standard_normal(self.WIDTHS[0], np.float32) / 2
        generator, trained = np.random.default_rng([version, site_index]), model.copy_arrays()
        means, squares = dict.fromkeys(trained, 0.0), dict.fromkeys(trained, 0.0)
        learning_rate = get_learning_rate(version, self._round_count)
        for step in range(1, self.STEP_COUNT + 1):
            inputs = shift + generator.standard_normal((self.BATCH_SIZE, len(shift)), np.float32)
            rate = learning_rate * math.sqrt(1 - 0.999**step) / (1 - 0.9**step)
            for name, gradient in self._compute_gradients(trained, inputs).items():
                means[name] = 0.9 * means[name] + 0.1 * gradient
                squares[name] = 0.999 * squares[name] + 0.001 * gradient * gradient
                trained[name] -= rate * means[name] / (np.sqrt(squares[name]) + 1e-8)
        return subtract_base(model, trained)


class TransformerWorkload:
    """A transformer of 236,000 parameters predicts tokens, under Adam. It requires PyTorch."""

    def __init__(self, round_count):
        self._round_count = round_count

    def create_model(self):
        import transformer

        return transformer.create_model()

    def compute_update(self, model, version, site_index, sample_count):
        import transformer

        learning_rate = get_learning_rate(version, self._round_count)
        trained = transformer.train_model(model.copy_arrays(), site_index, version, learning_rate)
        return subtract_base(model, trained)


WORKLOADS = {
    "synthetic": SyntheticWorkload,
    "forecaster": ForecasterWorkload,
    "adam": AdamWorkload,
    "transformer": TransformerWorkload,
}


def create_sample_counts(distribution):
    uniform = np.random.default_rng(0).random(SITE_COUNT)
    if distribution == "pareto":
        return np.minimum(2000 * (1 - uniform) ** (-1 / 1.1), 12e6).astype(np.int64)
    return (2000 * 500**uniform).astype(np.int64)


def sum_updates(workload, model_bytes, version, sites):
    """`sites` holds (index, sample count, whether it survives). Returns the sum and magnitudes."""
    model, magnitudes = Model(model_bytes), []
    total = np.zeros(model.parameter_count)
    for site_index, sample_count, is_survivor in sites:
        parts = workload.compute_update(model, version, site_index, sample_count)
        magnitudes.append([max(part.max(), -part.min()) for part in parts])
        for tensor, part in zip(model.tensors, parts, strict=True):
            if is_survivor:
                total[tensor.vector_offset :][: tensor.size] += part * np.float32(sample_count)
    return total, magnitudes


def record_rounds(arguments):
    workload = WORKLOADS[arguments.workload](arguments.round_count)
    model = Model(bytearray(save(workload.create_model())))
    arguments.directory.mkdir(parents=True)
    (arguments.directory / "0.safetensors").write_bytes(model.data)
    generator, all_counts = np.random.default_rng(1), create_sample_counts(arguments.counts)
    for version in range(arguments.round_count):
        sample = generator.choice(SITE_COUNT, SAMPLE_SIZE, replace=False)
        counts, is_survivor = all_counts[sample], generator.random(SAMPLE_SIZE) > DROPOUT_FRACTION
        sites = np.array_split(np.column_stack([sample, counts, is_survivor]), arguments.processes)
        with ProcessPoolExecutor(arguments.processes) as pool:
            function = functools.partial(sum_updates, workload, bytes(model.data), version)
            totals, magnitudes = zip(*pool.map(function, [x.tolist() for x in sites]), strict=True)
        mean = (sum(totals) / counts[is_survivor].sum()).astype(np.float32)
        np.savez(
            arguments.directory / f"{version + 1}.npz",
            mean=mean,
            sample_counts=counts,
            is_survivor=is_survivor,
            magnitudes=np.concatenate(magnitudes).astype(np.float64),
        )
        for index, tensor in enumerate(model.tensors):
            model.get_values(index)[:] += mean[tensor.vector_offset :][: tensor.size]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--round-count", type=int, default=12)
    parser.add_argument("--counts", choices=("loguniform", "pareto"), default="loguniform")
    parser.add_argument("--processes", type=int, default=2)
    record_rounds(parser.parse_args())
