import contextlib
import re
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from secagg.errors import ConfigurationError
from secagg.simulation.workload.scenario import parse_scenario, read_scenario, round_to_count

MINIMAL = "versions = 2\nfederation = {sites = 10}\nmodel = {parameters = 100}\n"
SCENARIO_PATHS = sorted((Path(__file__).parents[2] / "scenarios").glob("*.toml"))
LINK = "[[links]]\nfraction = 1\ndown_mbps = 1\nup_mbps = 1\n"


def format_fault(action, target, attempt=1):
    return (
        f'[[faults]]\nattempt = {attempt}\nphase = "keys"\n'
        f'action = "{action}"\ntarget = "{target}"\n'
    )


@pytest.mark.parametrize("path", SCENARIO_PATHS, ids=lambda path: path.stem)
def test_shipped_scenario_is_valid(path):
    assert read_scenario(path).versions >= 1


def test_defaults():
    scenario = parse_scenario(MINIMAL + format_fault("kill", "leader"))

    assert scenario.attempt_limit == 6
    assert scenario.federation.replicas == 3
    assert scenario.faults[0].progress == 0.5
    assert scenario.model.scale_range == (1e-4, 1e-1)
    assert scenario.merge_settings() == {"back_to_back": True, "sample_size": 10}


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        (MINIMAL + "colour = 1", "colour"),
        (MINIMAL + "[timing]\nround_secs = 1", "round_secs"),
        (MINIMAL + "[timing]\nround_seconds = 1", "round_seconds=1"),
        (MINIMAL + "[timing]\nround_seconds = nan", "timing.round_seconds"),
        (MINIMAL + "[timing]\ntrain_seconds = [2, 1]", "timing.train_seconds"),
        (MINIMAL + "[settings]\nmodulus = 16", "modulus"),
        (MINIMAL + "[settings]\npaused = true", "settings.paused"),
        (MINIMAL + "[settings]\nmax_versions = 1", "settings.max_versions=1"),
        (MINIMAL + "settings = {round_seconds = 9}\ntiming = {round_seconds = 10}", "contradicts"),
        (MINIMAL + "max_attempts = 1", "max_attempts=1"),
        (MINIMAL + "records = {min = 5, max = 4}", "records.min=5"),
        (MINIMAL + 'records = {distribution = "normal"}', "records.distribution"),
        (MINIMAL + "links = [{fraction = 0.5, down_mbps = 1, up_mbps = 1}]", "links.fraction"),
        (MINIMAL + "links = [{fraction = 1, down_mbps = 0, up_mbps = 1}]", "links[0].down_mbps"),
        (MINIMAL + '[[dropouts]]\nphase = "mid_upload"\nfraction = 0.6\n' * 2, "sum to 1.2"),
        (MINIMAL + format_fault("wipe", "majority"), "disks of a majority"),
        (MINIMAL + format_fault("rollback", "all"), "disks of a majority"),
        (MINIMAL + format_fault("wipe", "leader") + format_fault("wipe", "follower"), "faults[1]"),
        (MINIMAL + format_fault("kill", "leader", attempt=7), "faults[0].attempt=7"),
        (MINIMAL.replace("10}", "10, replicas = 1}") + format_fault("wipe", "leader"), "majority"),
        (MINIMAL.replace("10}", "10, replicas = 1}") + format_fault("kill", "follower"), "=1"),
        (MINIMAL.replace("10}", "10, replicas = 2}"), "federation.replicas"),
        (MINIMAL.replace("10}", "10, sample_size = 11}"), "sample_size=11"),
        (MINIMAL.replace("10}", "10, organizations = 11}"), "organizations=11"),
        (MINIMAL.replace("100}", "100, tensors = 101}"), "model.tensors=101"),
        (MINIMAL + LINK + "rate_range = [1, 0.5]", "links[0].rate_range[0]=1"),
        (MINIMAL + LINK + "rate_range = [0, 1]", "links[0].rate_range[0]"),
        (MINIMAL + LINK + "rate_seconds = 5", "requires rate_range"),
        (MINIMAL + format_fault("throttle", "leader"), "requires mbps"),
        (MINIMAL + format_fault("slow_disk", "leader"), "requires fsync_seconds"),
        (MINIMAL + format_fault("hang", "leader"), "requires process"),
        (MINIMAL + format_fault("kill", "leader") + "mbps = 1", "faults[0].mbps applies"),
        (MINIMAL + format_fault("corrupt_upload", "leader"), "expected 'upload'"),
        (MINIMAL + format_fault("lose_region", "leader"), "requires regions"),
        (MINIMAL + 'regions = [{name = "a"}]', "regions.replicas values sum to 1"),
        (MINIMAL + 'regions = [{name = "a", replicas = 2}, {name = "a"}]', "repeat"),
        (MINIMAL + 'regions = [{name = "a", replicas = 3, site_fraction = 0.5}]', "sum to 0.5"),
        (MINIMAL + 'replica_links = [{between = ["replica-1", "a"]}]', "replica_links[0].between"),
        (MINIMAL + "replica_links = [{loss = 1}]", "replica_links[0].loss"),
        (MINIMAL + "bugs = [{count = 1}]", "requires update_factor or sample_count"),
        (MINIMAL + "bugs = [{update_factor = 100}]", "bugs[0].update_factor"),
        (MINIMAL + "bugs = [{sample_count = 5_000_000}]", "expected at least 447213596"),
        (MINIMAL + "bugs = [{update_factor = 1e6, count = 11}]", "bugs[0].count=11"),
        (MINIMAL.replace("10}", "9}") + "bugs = [{update_factor = 1e6}]", "sample_size=9"),
        ("versions = ", "Invalid value"),
    ],
)
def test_invalid_scenario_is_refused(text, expected_message):
    with pytest.raises(ConfigurationError, match=re.escape(expected_message)):
        parse_scenario(text)


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.integers(0, 900), st.text(alphabet='[]{}=,."0-9e\nax', max_size=4))
def test_mutated_scenario_raises_only_configuration_error(offset, replacement):
    text = SCENARIO_PATHS[0].read_text()
    with contextlib.suppress(ConfigurationError):
        assert parse_scenario(text[:offset] + replacement + text[offset + 2 :]).versions >= 1


@pytest.mark.parametrize(
    ("fraction", "total", "expected"),
    [(0.1, 600, 60), (0.15, 10, 2), (0.35, 90, 32), (0.04, 10, 0)],
)
def test_round_to_count(fraction, total, expected):
    assert round_to_count(fraction, total) == expected
