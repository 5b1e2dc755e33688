"""The fields of a policy that the keys `dp_*` set."""

from collections.abc import Mapping
from typing import Any

from msgspec.structs import replace

from secagg.administration.privacy.accounting import compute_epsilon, compute_max_rho
from secagg.errors import ConfigurationError
from secagg.protocol.membership import Policy
from secagg.protocol.privacy.spending import get_upload_rho, is_budget_spent

REQUIRED_KEYS = ("dp_clip_norm", "dp_noise_multiplier", "dp_max_epsilon")
PRIVACY_KEYS = (*REQUIRED_KEYS, "dp_delta", "dp_weight_cap", "dp_evaluation_clip_norms")
DEFAULT_DELTA = 1e-6
_SIZE_LIMIT_KEYS = ("max_sample_count", "max_update_norm")


def add_privacy(policy: Policy, values: Mapping[str, Any]) -> Policy:
    """Return `policy` with the privacy keys of `values`. A value of None is not set."""
    fields = {key: values.get(key) for key in PRIVACY_KEYS}
    missing_keys = [key for key in REQUIRED_KEYS if fields[key] is None]
    has_clip_norms = fields["dp_evaluation_clip_norms"] is not None
    if len(missing_keys) == len(REQUIRED_KEYS):
        if has_clip_norms:
            raise ConfigurationError(
                f"dp_evaluation_clip_norms adds no noise without {', '.join(REQUIRED_KEYS)}; set "
                "those too, or dp_evaluation_clip_norms=off"
            )
        return replace(policy, **fields)
    if missing_keys:
        raise ConfigurationError(
            f"differential privacy also needs {' and '.join(missing_keys)}; set all of "
            f"{', '.join(REQUIRED_KEYS)} together, or all to off"
        )
    if keys := [key for key in _SIZE_LIMIT_KEYS if getattr(policy, key) is not None]:
        raise ConfigurationError(
            f"differential privacy excludes {keys[0]}, because a withdrawal would show the size of "
            f"a site's update. Set {keys[0]}=unlimited; dp_clip_norm limits every site"
        )
    if has_clip_norms and policy.evaluation_is_exact:
        raise ConfigurationError(
            "evaluation_is_exact adds no noise, so it excludes dp_evaluation_clip_norms; set "
            "evaluation_is_exact=false or dp_evaluation_clip_norms=off"
        )
    if policy.evaluate_every and not (has_clip_norms or policy.evaluation_is_exact):
        raise ConfigurationError(
            "with differential privacy, evaluate_every also needs dp_evaluation_clip_norms, such "
            "as wape=2e4/1e5,days=400, or evaluation_is_exact=true, which no epsilon covers"
        )
    delta = fields["dp_delta"] = fields["dp_delta"] or DEFAULT_DELTA
    policy = replace(policy, **fields, dp_max_rho=compute_max_rho(fields["dp_max_epsilon"], delta))
    if is_budget_spent(policy, 0.0):
        raise ConfigurationError(
            f"one upload with dp_noise_multiplier={policy.dp_noise_multiplier:g} already costs "
            f"epsilon={compute_epsilon(get_upload_rho(policy), delta):.3g}, expected at most "
            f"dp_max_epsilon={policy.dp_max_epsilon:g}. Raise either; see `secagg privacy plan`"
        )
    return policy
