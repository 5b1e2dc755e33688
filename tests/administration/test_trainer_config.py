"""The text form of the trainer configuration, and its place in the signed policy."""

import random

import pytest

from secagg.administration.authority.membership import change_policy
from secagg.administration.authority.record import lock_authority
from secagg.administration.authority.trainer_config import (
    change_trainer_config,
    format_config_value,
    parse_config_value,
)
from secagg.errors import ConfigurationError
from tests.support.federations import create_small_federation


@pytest.fixture
def authority(tmp_path):
    with lock_authority(create_small_federation(tmp_path / "federation")) as authority:
        yield authority


@pytest.mark.parametrize(
    ("text", "expected"),
    [("True", True), ("3", 3), ("3.0", 3.0), ("1e-3", 0.001), ("adam", "adam"), ('"07"', "07")],
)
def test_value_has_the_type_of_its_text(text, expected):
    assert repr(parse_config_value("key", text)) == repr(expected)


def test_formatted_value_is_read_back():
    generator = random.Random(0)
    for _ in range(300):
        text = "".join(generator.choices('01.e-"\\ é\n', k=generator.randrange(5)))
        number = generator.gauss() * 10 ** generator.randrange(-300, 300)
        for value in (text, number, generator.randrange(-(2**63), 2**63), False):
            assert repr(parse_config_value("key", format_config_value(value))) == repr(value)


@pytest.mark.parametrize(
    ("key", "text"),
    [("", "1"), ("a b", "1"), ("a", "nan"), ("a", "1e999"), ("a", "9" * 30), ("a", '"open')],
)
def test_invalid_pair_is_refused(key, text):
    with pytest.raises(ConfigurationError, match="is invalid: expected"):
        parse_config_value(key, text)


def test_only_a_change_of_value_or_type_is_signed(authority):
    state = change_trainer_config(authority, authority.read_state(), {"rate": 1}).state

    assert change_trainer_config(authority, state, {"rate": 1}).state == state
    policy = change_trainer_config(authority, state, {"rate": 1.0}).state.policy
    assert (policy.serial, repr(policy.trainer_config)) == (2, "{'rate': 1.0}")


def test_other_changes_keep_the_configuration(authority):
    state = change_trainer_config(authority, authority.read_state(), {"a": 1, "b": 2}).state
    state = change_policy(authority, state, {"max_sample_count": 9}).state
    policy = change_trainer_config(authority, state, {"c": 3}, ["a"]).state.policy

    assert (policy.max_sample_count, policy.trainer_config) == (9, {"b": 2, "c": 3})


def test_unknown_key_and_oversized_configuration_are_refused(authority):
    with pytest.raises(ConfigurationError, match="'rate' is not set"):
        change_trainer_config(authority, authority.read_state(), {}, ["rate"])
    with pytest.raises(ConfigurationError, match="expected at most 2048"):
        change_trainer_config(authority, authority.read_state(), {"text": "x" * 2048})


@pytest.mark.parametrize(
    ("changes", "expected_notes"),
    [
        ({"rate": 1, "optimizer": "sgd"}, []),
        ({"rate": "0,02"}, ["rate was a number, 0.1, and is now a string."]),
        (
            {"round_seconds": 20},
            ["Only trainers read this round_seconds. `secagg settings set` changes the cluster's."],
        ),
    ],
)
def test_likely_mistake_gets_a_note(authority, changes, expected_notes):
    state = change_trainer_config(authority, authority.read_state(), {"rate": 0.1}).state

    assert change_trainer_config(authority, state, changes).notes == expected_notes
