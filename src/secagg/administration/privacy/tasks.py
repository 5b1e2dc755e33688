"""The differential privacy that the authority signs for one task.

This module derives the defaults. `find_privacy_violation` decides whether a request is permitted.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from secagg.administration.privacy.policy import add_privacy
from secagg.administration.settings import parse_settings
from secagg.errors import ConfigurationError
from secagg.protocol.membership import Policy
from secagg.protocol.privacy.clip_norms import parse_clip_norms, validate_value_count
from secagg.protocol.tasks.request import TaskPrivacy, TaskRequest

_NUMBER_KEYS = ("dp_noise_multiplier", "dp_max_epsilon", "dp_delta")


@dataclass(frozen=True, kw_only=True)
class PrivacyOptions:
    dp_clip_norms: str | None = None
    """Such as "days=400,by_weekday[7]=5e4". It turns on differential privacy. For an evaluation,
    the default is the job's `dp_evaluation_clip_norms`."""
    dp_noise_multiplier: float | None = None
    dp_max_epsilon: float | None = None
    dp_delta: float | None = None
    """These three default to those of the evaluated job, or of the job with the smallest budget."""
    is_exact: bool = False
    """Add no noise, although a job is private or a site has spent part of its budget."""


def derive_task_privacy(
    options: PrivacyOptions, policy: Policy, all_policies: Sequence[Policy], model_count: int
) -> TaskPrivacy | None:
    """`policy` is that of the task's job, and `model_count` is 0 for a sum."""
    numbers = {key: value for key in _NUMBER_KEYS if (value := getattr(options, key)) is not None}
    text = options.dp_clip_norms
    if options.is_exact:
        if numbers or text is not None:
            raise ConfigurationError("--exact adds no noise, so it excludes the --dp- options")
        return None
    if text is None and model_count:
        text = policy.dp_evaluation_clip_norms
    private_policies = [item for item in all_policies if item.is_private]
    if text is None:
        if numbers:
            raise ConfigurationError(f"{min(numbers)} also needs --dp-clip-norm NAME=NORM")
        return None
    clip_norms = parse_clip_norms(text)
    validate_value_count(clip_norms, max(1, model_count))
    if not model_count and (names := [item.name for item in clip_norms if len(item.norms) > 1]):
        raise ConfigurationError(
            f"{names[0]!r} has two clip norms, but a sum has no ratios if it is private; "
            "return the parts under two names"
        )
    defaults = policy
    if not (model_count and policy.is_private):  # The sites of any job may take part.
        defaults = min(private_policies, key=lambda item: item.dp_max_rho, default=policy)
    limits = _derive_limits(parse_settings(numbers), defaults)
    return TaskPrivacy.from_policy(limits, clip_norms)


def apply_private_threat_model(
    request: TaskRequest, all_policies: Sequence[Policy], *, has_explicit_colluder_count: bool
) -> TaskRequest:
    """A private task's charge is true only if its noise allows for each private job's colluders."""
    if request.privacy is None:
        return request
    for policy in (item for item in all_policies if item.is_private):
        if (
            policy.max_colluding_sites > request.max_colluding_sites
            and not has_explicit_colluder_count
        ):
            request = replace(request, max_colluding_sites=policy.max_colluding_sites)
        if policy.covers_organizations:
            request = replace(request, covers_organizations=True)
        if policy.threat_model == "malicious":
            request = replace(request, threat_model=policy.threat_model)
    return request


def _derive_limits(numbers: dict[str, float], defaults: Policy) -> Policy:
    values = {key: getattr(defaults, key) for key in _NUMBER_KEYS} | numbers
    if None in (values["dp_noise_multiplier"], values["dp_max_epsilon"]):
        raise ConfigurationError(
            "no job has differential privacy, so --dp-clip-norm also needs --dp-noise-multiplier "
            "and --dp-max-epsilon"
        )
    unlimited = replace(defaults, max_sample_count=None, max_update_norm=None, evaluate_every=None)
    limits = add_privacy(unlimited, values | {"dp_clip_norm": 1.0})
    if numbers.keys() <= {"dp_noise_multiplier"}:  # Another library version may round differently.
        return replace(limits, dp_max_rho=defaults.dp_max_rho)
    return limits
