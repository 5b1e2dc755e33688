import contextlib
import math

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from secagg.administration.authority.policy import derive_policy, list_policy_notes
from secagg.administration.settings import (
    POLICY_KEYS,
    apply_settings,
    format_value,
    parse_settings,
    split_assignments,
)
from secagg.errors import ConfigurationError
from secagg.protocol.settings import Settings

NUMERIC_KEYS = [
    "round_seconds",
    "max_versions",
    "min_changed_sites",
    "admitted_sample_count",
    "sample_size",
    "min_survivors",
    "max_colluding_sites",
    "min_organizations",
    "worker_count",
]


@pytest.mark.parametrize("key", NUMERIC_KEYS)
def test_meaningless_number_is_refused_with_key_and_range(key):
    values = [-1, math.nan, math.inf, -math.inf, True, "", 10**30]
    values += [] if key == "max_colluding_sites" else [0]
    for value in values + [str(value) for value in values]:
        with pytest.raises(ConfigurationError, match=rf"{key}=.* expected .* from \d+ to \d+"):
            parse_settings({key: value})


def test_strings_and_toml_values_are_equivalent():
    values = {
        "round_seconds": 8.5,
        "back_to_back": True,
        "metrics": ["loss", "MAE"],
        "sample_size": 9,
    }
    strings = ["round_seconds=8.5", "back_to_back = TRUE", "metrics=loss, MAE", "sample_size=9"]
    expected = values | {"metrics": ("loss", "MAE")}
    assert parse_settings(values) == parse_settings(split_assignments(strings)) == expected


@pytest.mark.parametrize(
    "expected", [Settings(), Settings(metrics=("MAE",), max_versions=10), Settings(metrics=())]
)
def test_every_field_is_read_back_from_its_printed_value(expected):
    strings = {
        key: format_value(key, value) for key, value in msgspec.structs.asdict(expected).items()
    }
    assert (
        apply_settings(Settings(max_versions=1, paused=True), parse_settings(strings)) == expected
    )


@pytest.mark.parametrize(
    ("values", "expected_message"),
    [
        ({"round_secs": 9}, "did you mean round_seconds"),
        ({"sample_size": 4.5}, "expected an integer"),
        ({"paused": "maybe"}, "expected true or false"),
        ({"threat_model": "honest"}, "expected malicious or semi_honest"),
        ({"metrics": "loss,loss"}, "distinct names"),
        ({"metrics": [1]}, "distinct names"),
    ],
)
def test_invalid_setting_is_refused(values, expected_message):
    with pytest.raises(ConfigurationError, match=expected_message):
        parse_settings(values)


@settings(derandomize=True, max_examples=300, deadline=None)
@given(
    st.sampled_from([*Settings.__struct_fields__, *POLICY_KEYS]),
    st.one_of(st.text(), st.integers(), st.floats(), st.lists(st.text()), st.none()),
)
def test_arbitrary_value_gives_typed_settings_or_configuration_error(key, value):
    with contextlib.suppress(ConfigurationError):
        parsed = apply_settings(Settings(), parse_settings({key: value}))
        assert msgspec.json.decode(msgspec.json.encode(parsed), type=Settings) == parsed


def list_organizations(site_counts):
    return [f"o{index}" for index, count in enumerate(site_counts) for _ in range(count)]


@pytest.mark.parametrize(
    ("site_counts", "expected", "has_collusion_note"),
    [
        ([1] * 4, (4, 3, 1, 1), False),
        ([1] * 100, (100, 67, 5, 5), False),
        ([96] + [6] * 384, (600, 400, 30, 30), False),
        ([200] + [5] * 440, (600, 400, 50, 50), False),
        ([4, 1, 1], (6, 4, 1, 4), True),
    ],
)
def test_policy_defaults(site_counts, expected, has_collusion_note):
    organizations = list_organizations(site_counts)
    policy = derive_policy("id", 0, bytes(32), organizations, {})
    assert msgspec.structs.astuple(policy)[3:7] == expected
    assert (
        any("does not cover" in note for note in list_policy_notes(policy, organizations))
        == has_collusion_note
    )


@settings(derandomize=True, max_examples=100, deadline=None)
@given(st.lists(st.integers(1, 12), min_size=3, max_size=12), st.data())
def test_organization_cap_is_the_least_that_fills_a_sample(site_counts, data):
    sample_size = data.draw(st.integers(3, sum(site_counts)))
    policy = derive_policy(
        "id", 0, bytes(32), list_organizations(site_counts), {"sample_size": sample_size}
    )
    cap = policy.max_sites_per_organization
    assert sum(min(count, cap) for count in site_counts) >= sample_size
    assert (
        cap == max(policy.max_colluding_sites, 1)
        or sum(min(count, cap - 1) for count in site_counts) < sample_size
    )


def test_removed_setting_names_its_replacement():
    with pytest.raises(ConfigurationError, match=r"modulus_bits no longer exists.*tolerance="):
        parse_settings({"modulus_bits": "24"})


@pytest.mark.parametrize("key", ["tolerance", "admitted_update_norm", "max_update_norm"])
def test_unset_policy_key_is_read_back_from_its_printed_value(key):
    assert parse_settings({key: format_value(key, None)}) == {key: None}
