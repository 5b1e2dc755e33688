"""The differential privacy that the authority signs for a task, and what it refuses."""

import re

import pytest
from msgspec.structs import replace

from secagg.administration.authority.policy import derive_policy
from secagg.administration.privacy.tasks import (
    PrivacyOptions,
    apply_private_threat_model,
    derive_task_privacy,
)
from secagg.errors import ConfigurationError
from secagg.protocol.tasks.permission import find_privacy_violation
from tests.protocol.memory_task import create_privacy, create_request

PRIVACY = {"dp_clip_norm": 1.0, "dp_noise_multiplier": 4.0, "dp_max_epsilon": 8.0}
OWN_BUDGET = {"dp_noise_multiplier": 2.0, "dp_max_epsilon": 3.0}


def create_policy(**values):
    return derive_policy("", 0, b"", list("abcdef"), values)


def derive_privacy(is_any_job_private, **options):
    policies = [create_policy(max_sample_count=9), *[create_policy(**PRIVACY)] * is_any_job_private]
    privacy = derive_task_privacy(PrivacyOptions(**options), policies[0], policies, 0)
    request = create_request(privacy=privacy, waives_privacy=options.get("is_exact", False))
    request = apply_private_threat_model(request, policies, has_explicit_colluder_count=False)
    if violation := find_privacy_violation(request, policies):
        raise ConfigurationError(violation)
    return privacy


def test_task_is_exact_by_default_only_while_no_job_is_private():
    assert derive_privacy(False) is derive_privacy(True, is_exact=True) is None


@pytest.mark.parametrize(("model_count", "expected_epsilon"), [(0, 3), (1, 8)])
def test_sum_takes_the_smallest_budget_and_an_evaluation_that_of_its_job(
    model_count, expected_epsilon
):
    policies = [create_policy(**PRIVACY), create_policy(**PRIVACY | OWN_BUDGET)]

    privacy = derive_task_privacy(
        PrivacyOptions(dp_clip_norms="a=1"), policies[0], policies, model_count
    )

    assert privacy.max_epsilon == expected_epsilon


def test_noise_allows_for_the_colluders_of_every_private_job():
    policies = [create_policy(**PRIVACY, max_colluding_sites=count) for count in (0, 1)]
    request = create_request(privacy=create_privacy("a=1"), threat_model="semi_honest")

    changed = apply_private_threat_model(request, policies, has_explicit_colluder_count=False)

    assert (changed.max_colluding_sites, changed.threat_model) == (1, "malicious")
    assert changed.covers_organizations and find_privacy_violation(changed, policies) is None
    explicit = apply_private_threat_model(request, policies, has_explicit_colluder_count=True)
    assert "expected at least 1" in find_privacy_violation(explicit, policies)
    for changes in ({"threat_model": "semi_honest"}, {"covers_organizations": False}):
        assert "would void" in find_privacy_violation(replace(changed, **changes), policies)


def test_task_takes_the_budget_of_a_private_job_or_its_own():
    inherited = derive_privacy(True, dp_clip_norms="a=1", dp_noise_multiplier=9)
    own = derive_privacy(False, dp_clip_norms="a=1", **OWN_BUDGET)

    assert (inherited.noise_multiplier, inherited.max_epsilon) == (9, 8)
    assert inherited.max_rho == create_policy(**PRIVACY).dp_max_rho
    assert own == derive_privacy(True, dp_clip_norms="a=1", **OWN_BUDGET)
    assert own.max_rho == create_policy(**PRIVACY | OWN_BUDGET).dp_max_rho


@pytest.mark.parametrize(
    ("is_any_job_private", "options", "expected_message"),
    [
        (True, {"dp_clip_norms": None}, "--dp-clip-norm NAME=NORM for each name, or sign --exact"),
        (False, {"dp_clip_norms": None, "dp_delta": 1e-9}, "dp_delta also needs --dp-clip-norm"),
        (False, {}, "also needs --dp-noise-multiplier and --dp-max-epsilon"),
        (True, {"is_exact": True}, "--exact adds no noise"),
        (True, {"dp_clip_norms": "a=1/2"}, "a sum has no ratios"),
        (True, {"dp_clip_norms": "a[400x400]=1"}, "160,000 values, expected at most 100,000"),
        (True, {"dp_noise_multiplier": 0.0}, "expected a number from 0.1 to 100"),
        (True, {"dp_noise_multiplier": 0.1}, "one upload with dp_noise_multiplier=0.1 already"),
        (True, {"dp_max_epsilon": 9}, "exceeds the budget of the job default"),
        (True, {"dp_delta": 0.01}, "exceeds the budget of the job default"),
    ],
)
def test_impossible_options_are_refused(is_any_job_private, options, expected_message):
    with pytest.raises(ConfigurationError, match=re.escape(expected_message)):
        derive_privacy(is_any_job_private, **{"dp_clip_norms": "a=1"} | options)


@pytest.mark.parametrize(
    ("values", "expected_message"),
    [
        (PRIVACY | {"evaluate_every": 2}, "evaluate_every also needs dp_evaluation_clip_norms"),
        ({"dp_evaluation_clip_norms": "a=1"}, "adds no noise without dp_clip_norm"),
        (PRIVACY | {"dp_evaluation_clip_norms": "a=1", "evaluation_is_exact": True}, "excludes"),
    ],
)
def test_policy_never_schedules_exact_evaluations_silently(values, expected_message):
    with pytest.raises(ConfigurationError, match=expected_message):
        create_policy(**values)
