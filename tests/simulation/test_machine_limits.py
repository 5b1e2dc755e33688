import math

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from secagg.errors import ConfigurationError
from secagg.simulation.machine_limits import MachineLimits, plan_fleet
from secagg.simulation.workload.scenario import parse_scenario

SCENARIO = parse_scenario("""
versions = 1
federation = {sites = 24_000, sample_size = 6_000}
model = {parameters = 2_000_000}
links = [{fraction = 1, down_mbps = 2, up_mbps = 2}]
""")


@settings(derandomize=True, deadline=None)
@given(st.integers(1, 128), st.integers(15_000, 2**20))
def test_no_proxy_exceeds_the_descriptor_limit(core_count, descriptor_count):
    size = plan_fleet(SCENARIO, MachineLimits(core_count, descriptor_count, 2**40))

    site_count = math.ceil(24_000 / size.host_count) * math.ceil(size.host_count / size.proxy_count)
    assert 16 * site_count < descriptor_count
    assert size.host_count >= core_count


@pytest.mark.parametrize(
    ("limits", "expected_message"),
    [
        (MachineLimits(32, 1024, 2**40), "at least 2928 open files .* limit is 1024"),
        (MachineLimits(32, 20_000, 2**33), "GiB of memory, but this machine has 8.0 GiB"),
    ],
)
def test_scenario_that_cannot_fit_is_refused(limits, expected_message):
    with pytest.raises(ConfigurationError, match=expected_message):
        plan_fleet(SCENARIO, limits)
