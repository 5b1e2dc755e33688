"""The keys of `--set` and of a scenario's `[settings]` table, with their valid ranges."""

import difflib
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from typing import Any, get_args

import msgspec

from secagg.configuration import MAX_WORKER_COUNT
from secagg.errors import ConfigurationError
from secagg.protocol.parameters import (
    MAX_SAMPLE_SIZE,
    MAX_STORED_SAMPLE_SIZE,
    MIN_SAMPLE_SIZE,
    ThreatModel,
)
from secagg.protocol.privacy.clip_norms import (
    CLIP_NORMS_RULE,
    parse_clip_norms,
    validate_value_count,
)
from secagg.protocol.settings import (
    MAX_VERSIONS_RANGE,
    METRICS_RULE,
    ROUND_SECONDS_RANGE,
    Settings,
    are_metrics_valid,
)
from secagg.protocol.trainer_version import (
    NO_TRAINER_VERSION_WORDS,
    TRAINER_VERSION_RULE,
    is_trainer_version,
)
from secagg.protocol.vector.precision import MAX_TOLERANCE, MIN_TOLERANCE
from secagg.protocol.vector.update import MAX_SAMPLE_COUNT

POLICY_KEYS = (
    "sample_size",
    "min_survivors",
    "max_colluding_sites",
    "min_organizations",
    "threat_model",
    "max_sample_count",
    "max_update_norm",
    "admitted_sample_count",
    "admitted_update_norm",
    "tolerance",
    "min_changed_sites",
    "server_learning_rate",
    "server_momentum",
    "evaluate_every",
    "evaluation_accepts_disclosure",
    "evaluation_is_exact",
    "trainer_version",
    "dp_clip_norm",
    "dp_noise_multiplier",
    "dp_max_epsilon",
    "dp_delta",
    "dp_weight_cap",
    "dp_evaluation_clip_norms",
)

_MAX_CLIP_NORMS_LENGTH = 1000
_BOOLEANS = {"true": True, "yes": True, "on": True, "1": True}
_BOOLEANS |= {"false": False, "no": False, "off": False, "0": False}


@dataclass(frozen=True)
class _Rule:
    expected: str
    parse: Callable[[Any], object]
    """Raises ValueError, TypeError or KeyError for an invalid value."""
    none_word: str | None = None
    """The text of the value None."""


def _create_number_rule(
    number_type: type[int] | type[float],
    minimum: float,
    maximum: float,
    none_word: str | None = None,
) -> _Rule:
    def parse_number(value: Any) -> float | None:
        if none_word and (value is None or str(value).lower() in (none_word, "none")):
            return None
        number = number_type(str(value))
        if not minimum <= number <= maximum:
            raise ValueError
        return number

    expected = f"{'an integer' if number_type is int else 'a number'} from {minimum} to {maximum}"
    return _Rule(expected + (f", or {none_word}" if none_word else ""), parse_number, none_word)


def _parse_metrics(value: Any) -> tuple[str, ...]:
    if isinstance(value, str):
        value = [name.strip(" \"'") for name in value.strip("[]").split(",") if name.strip()]
    if not isinstance(value, list | tuple) or not are_metrics_valid(value):
        raise ValueError
    return tuple(value)


def _parse_threat_model(value: Any) -> object:
    if value not in get_args(ThreatModel):
        raise ValueError
    return value


def _parse_trainer_version(value: Any) -> str | None:
    """A number is refused, because TOML has already turned 1.10 into 1.1."""
    if value is None or value in NO_TRAINER_VERSION_WORDS:
        return None
    if not is_trainer_version(value):
        raise ValueError
    return str(value)


def _parse_evaluation_clip_norms(value: Any) -> str | None:
    if value is None or str(value).lower() in ("off", "none"):
        return None
    if not isinstance(value, str) or len(value) > _MAX_CLIP_NORMS_LENGTH:
        raise ValueError
    validate_value_count(parse_clip_norms(value))
    return value


_BOOLEAN_RULE = _Rule("true or false", lambda value: _BOOLEANS[str(value).lower()])
_RULES = {
    "round_seconds": _create_number_rule(float, *ROUND_SECONDS_RANGE),
    "back_to_back": _BOOLEAN_RULE,
    "max_versions": _create_number_rule(int, *MAX_VERSIONS_RANGE, "unlimited"),
    "metrics": _Rule(METRICS_RULE, _parse_metrics),
    "paused": _BOOLEAN_RULE,
    "sample_size": _create_number_rule(int, MIN_SAMPLE_SIZE, MAX_STORED_SAMPLE_SIZE, "auto"),
    "min_survivors": _create_number_rule(int, MIN_SAMPLE_SIZE, MAX_SAMPLE_SIZE, "auto"),
    "max_colluding_sites": _create_number_rule(int, 0, MAX_SAMPLE_SIZE, "auto"),
    "min_organizations": _create_number_rule(int, 1, MAX_SAMPLE_SIZE),
    "threat_model": _Rule("malicious or semi_honest", _parse_threat_model),
    "max_sample_count": _create_number_rule(int, 1, MAX_SAMPLE_COUNT, "unlimited"),
    "max_update_norm": _create_number_rule(float, 1e-30, 1e30, "unlimited"),
    "admitted_sample_count": _create_number_rule(int, 1, MAX_SAMPLE_COUNT, "auto"),
    "admitted_update_norm": _create_number_rule(float, 1e-30, 1e30, "auto"),
    "tolerance": _create_number_rule(float, MIN_TOLERANCE, MAX_TOLERANCE, "auto"),
    "min_changed_sites": _create_number_rule(int, 1, MAX_SAMPLE_SIZE),
    "server_learning_rate": _create_number_rule(float, 0.01, 10),
    "server_momentum": _create_number_rule(float, 0, 0.99),
    "evaluate_every": _create_number_rule(int, 1, 10**9, "never"),
    "evaluation_accepts_disclosure": _BOOLEAN_RULE,
    "evaluation_is_exact": _BOOLEAN_RULE,
    "trainer_version": _Rule(f"{TRAINER_VERSION_RULE}, or any", _parse_trainer_version, "any"),
    "dp_clip_norm": _create_number_rule(float, 1e-30, 1e30, "off"),
    "dp_noise_multiplier": _create_number_rule(float, 0.1, 100, "off"),
    "dp_max_epsilon": _create_number_rule(float, 0.01, 10_000, "off"),
    "dp_delta": _create_number_rule(float, 1e-15, 0.01, "auto"),
    "dp_weight_cap": _create_number_rule(int, 1, MAX_SAMPLE_COUNT, "off"),
    "dp_evaluation_clip_norms": _Rule(
        f"up to {_MAX_CLIP_NORMS_LENGTH} characters of {CLIP_NORMS_RULE}, or off",
        _parse_evaluation_clip_norms,
        "off",
    ),
    "worker_count": _create_number_rule(int, 1, MAX_WORKER_COUNT, "auto"),
}


SETTING_KEYS = tuple(_RULES)


def split_assignments(assignments: Iterable[str]) -> dict[str, str]:
    values = {}
    for assignment in assignments:
        key, separator, value = assignment.partition("=")
        if not separator:
            raise ConfigurationError(f"setting {assignment!r} is invalid: expected KEY=VALUE")
        values[key.strip()] = value.strip()
    return values


def parse_settings(values: Mapping[str, object]) -> dict[str, Any]:
    """Validate values that are strings or TOML values. `auto` and `unlimited` become None."""
    parsed_values = {}
    for key, value in values.items():
        if key == "modulus_bits":
            raise ConfigurationError(
                "modulus_bits no longer exists, because each attempt uses the fewest bits that "
                "meet the accuracy floor. For smaller uploads, raise the floor: tolerance=1e-3"
            )
        if key == "max_sites_per_organization":
            raise ConfigurationError(
                "max_sites_per_organization cannot be set: it equals max_colluding_sites, or is "
                "the least value with which the roster fills a sample"
            )
        if key not in _RULES:
            nearest_keys = difflib.get_close_matches(key.lower(), _RULES, n=1)
            suggestion = f"did you mean {nearest_keys[0]}? " if nearest_keys else ""
            raise ConfigurationError(
                f"unknown setting {key!r}; {suggestion}valid keys: {', '.join(_RULES)}. "
                "Values for the trainers are set with `secagg config set`"
            )
        try:
            parsed_values[key] = _RULES[key].parse(value)
        except (ValueError, TypeError, KeyError):
            raise ConfigurationError(
                f"{key}={value} is invalid: expected {_RULES[key].expected}"
            ) from None
    return parsed_values


def format_value(key: str, value: object) -> str:
    """Return the text that `parse_settings` reads back as the `value` of `key`."""
    if isinstance(value, tuple):
        return ",".join(value)
    if value is None:
        return str(_RULES[key].none_word)
    return value if isinstance(value, str) else str(value).lower().removesuffix(".0")


def select_policy_values(values: Mapping[str, Any]) -> dict[str, Any]:
    return {key: value for key, value in values.items() if key in POLICY_KEYS}


def requires_groups(values: Mapping[str, Any]) -> bool:
    """Whether the parsed `values` schedule evaluations that count only complete fixed groups."""
    return bool(values.get("evaluate_every")) and not values.get("evaluation_accepts_disclosure")


def apply_settings(settings: Settings, values: Mapping[str, Any]) -> Settings:
    """Return `settings` with those of the parsed `values` that are its fields."""
    changes = {key: value for key, value in values.items() if key in Settings.__struct_fields__}
    return msgspec.structs.replace(settings, **changes)
