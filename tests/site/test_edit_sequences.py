"""The retry rule over sequences of edits, reverts and dropouts.

A step is `[COMMAND@VERSION][-SITE_INDEX]` and publishes one version. That site misses its round.
"""

import dataclasses
import random

import numpy as np
import pytest
from msgspec.structs import replace

from tests.site.test_edited_replacements import PARAMETER_COUNT, REPLACEMENT, Federation

RESET_VALUE_COUNT = PARAMETER_COUNT * 3 // 10


def run_step(federation, step):
    """Return the survivors, or None if the round waits."""
    command, _, site_index = step.partition("-")
    absent = [int(site_index)] if site_index else []
    if not command:
        return federation.run_round(absent)
    name, source_version = command.split("@")
    version = federation.versions[int(source_version)]
    if name == "revert":
        revert = replace(REPLACEMENT, source_version=int(source_version))
        return federation.run_round(absent, version, revert)
    values, generator = version.values.copy(), np.random.default_rng([7, len(federation.versions)])
    values[-RESET_VALUE_COUNT:] = generator.normal(0, 0.5, RESET_VALUE_COUNT)
    return federation.run_round(absent, dataclasses.replace(version, values=values))


def generate_steps(seed, dropout_probability=0.0):
    """The last step always has a dropout, and each other one with `dropout_probability`."""
    generator = random.Random(seed)
    names = ["", "", "", generator.choice(["", "revert"]), "reset"]
    names += generator.choices(["", "revert", "reset"], [2, 3, 1], k=generator.randint(1, 4))
    steps = []
    for head, name in enumerate(names):
        command = f"{name}@{generator.randint(max(0, head - 3), head)}" if name else ""
        has_dropout = generator.random() < dropout_probability or head == len(names) - 1
        steps.append(f"{command}-{generator.randrange(5) if has_dropout else ''}")
    return steps


def count_exposures(steps, site_count=9, min_survivors=6):
    federation = Federation(site_count, min_survivors)
    for step in steps:
        if not (run_step(federation, step) or run_step(federation, step.partition("-")[0])):
            pytest.fail(f"{step=} of {steps=} stalls with every site live")
    return federation.exposure_count


@pytest.mark.parametrize(
    "steps",
    [
        "- - - reset@3 revert@2 -1",
        "- - - revert@1 reset@3 revert@3-1",
        "- - - - reset@2 revert@4 revert@5-1",
        "- - - reset@3 - revert@2 -1",
        "- - - reset@3 revert@3 - revert@4-1",
        "- - - revert@2 reset@4 revert@3-1",
        "- - - reset@3 reset@4 revert@3 -1",
        "- - - reset@3 reset@2 -1",
    ],
)
def test_dropout_after_an_edit_and_reverts_exposes_no_site(steps):
    assert count_exposures(steps.split()) == 0


@pytest.mark.parametrize("dropout_probability", [0.0, 0.25])
@pytest.mark.parametrize("seed", range(150, 200))
def test_random_sequence_exposes_no_site(seed, dropout_probability):
    assert count_exposures(generate_steps(seed, dropout_probability)) == 0


def test_small_federation_waits_after_a_revert_to_an_edited_branch():
    steps = "- - - revert@3 reset@1 revert@4 revert@5-4"

    assert count_exposures(steps.split(), 5, 4) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SEC-55: the set is only possible")
@pytest.mark.parametrize("steps", ["- - - - reset@4 revert@2 - -1", "- - - - reset@4 reset@3 -2"])
def test_edit_and_reverts_expose_no_site_of_a_small_federation(steps):
    assert count_exposures(steps.split(), 5, 4) == 0


@pytest.mark.parametrize("seed", range(10))
def test_reverts_without_a_replacement_create_no_origin(seed):
    federation = Federation(9, 6)
    for step in generate_steps(seed, dropout_probability=0.25):
        assert run_step(federation, step.replace("reset", "revert"))

    assert not any(item.origin_digest for items in federation._records.values() for item in items)


@pytest.mark.parametrize(("site_count", "min_survivors"), [(5, 4), (9, 6)])
@pytest.mark.parametrize("repeated_count", range(2))
def test_edit_that_undoes_training_keeps_its_origin(repeated_count, site_count, min_survivors):
    federation = Federation(site_count, min_survivors)
    for _ in range(8):
        federation.run_round()
    values = federation.versions[4].values.copy()
    values[RESET_VALUE_COUNT:] -= 3 * (federation.versions[5].values - values)[RESET_VALUE_COUNT:]
    edited = dataclasses.replace(federation.versions[4], values=values)
    for replacement in (edited, *[None] * repeated_count):
        assert federation.run_round((), replacement)

    federation.run_round([0])

    assert federation.exposure_count == 0
