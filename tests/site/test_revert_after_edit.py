"""A revert to a version that nobody replaced, in a federation that once had an edit."""

import dataclasses
import zlib

import numpy as np
from msgspec.structs import replace

from tests.site.test_edited_replacements import REPLACEMENT, Federation


def create_records(site_index):
    generator = np.random.default_rng(zlib.crc32(f"org{site_index + 1}-1".encode()))
    inputs = generator.standard_normal((generator.integers(300, 900), 64))
    weight = np.random.default_rng(1).standard_normal((64, 200))
    return inputs, inputs @ generator.normal(weight, 0.5)[:, :100]


def test_plain_revert_after_an_earlier_edit_does_not_stop_training(monkeypatch):
    def run_regression_round(absent=(), base=None, signed_base=REPLACEMENT):
        weight = (base or federation.versions[-1]).values.reshape(100, 64)
        survivors = federation.run_round(absent, base, signed_base)
        assert survivors
        inputs, targets = map(np.vstack, zip(*map(create_records, survivors), strict=True))
        gradient = (inputs @ weight.T - targets).T @ inputs / len(inputs)
        federation.versions[-1].values[:] = (weight - 0.03 * gradient).ravel()

    monkeypatch.setattr("tests.site.test_edited_replacements.PARAMETER_COUNT", 6400)
    federation = Federation(7, 5)
    federation.versions[0].values[:] = np.random.default_rng(0).normal(0, 0.1, 6400)
    run_regression_round()
    values = federation.versions[1].values.copy()
    values[-1920:] = np.random.default_rng(2).normal(0, 0.1, 1920)
    run_regression_round((), dataclasses.replace(federation.versions[1], values=values))
    for absent in ((), (0, 1), ()):
        run_regression_round(absent)

    run_regression_round((), federation.versions[2], replace(REPLACEMENT, source_version=2))
    run_regression_round()
