"""The trainer configuration: its text form, and the authority's decision to change it."""

import contextlib
import json
import math
import re
from collections.abc import Collection, Iterator

from msgspec.structs import replace

from secagg.administration.authority.membership import Decision
from secagg.administration.authority.record import Authority, AuthorityState
from secagg.administration.settings import SETTING_KEYS
from secagg.errors import ConfigurationError
from secagg.protocol.membership import ConfigValue, TrainerConfig, sign_document
from secagg.protocol.wire import encode

MAX_CONFIG_BYTES = 2048
"""Every manifest holds a copy."""
_KEY_PATTERN = re.compile(r"[A-Za-z_][A-Za-z0-9_.-]{0,63}")
_COMMA_NUMBER_PATTERN = re.compile(r"[-+]?[0-9]+,[0-9]+([eE][-+]?[0-9]+)?")


def _infer_value(text: str) -> ConfigValue:
    if text.startswith('"'):
        return str(json.loads(text))
    if text.lower() in ("true", "false"):
        return text.lower() == "true"
    for parse_number in (int, float):
        with contextlib.suppress(ValueError):
            number: float = parse_number(text)
            return number
    return text


def parse_config_value(key: str, text: str) -> ConfigValue:
    """Return a Boolean, an integer or a float if `text` is one, and otherwise a string."""
    if not _KEY_PATTERN.fullmatch(key):
        raise ConfigurationError(f"key {key!r} is invalid: expected {_KEY_PATTERN.pattern}")
    with contextlib.suppress(ValueError, OverflowError):
        encode(value := _infer_value(text))
        if isinstance(value, str) or math.isfinite(value):
            return value
    raise ConfigurationError(
        f"{key}={text!r} is invalid: expected true, false, a 64-bit integer, a finite number, "
        "UTF-8 text or a JSON string"
    )


def format_config_value(value: ConfigValue) -> str:
    """Return the text that `parse_config_value` reads back as `value`."""
    return json.dumps(value)


def format_config(config: TrainerConfig) -> str:
    return " ".join(f"{key}={format_config_value(value)}" for key, value in config.items())


def _describe_type(value: ConfigValue) -> str:
    return {bool: "a Boolean", str: "a string"}.get(type(value), "a number")


def _list_likely_mistakes(config: TrainerConfig, changes: TrainerConfig) -> Iterator[str]:
    for key, value in changes.items():
        if key in SETTING_KEYS:
            yield f"Only trainers read this {key}. `secagg settings set` changes the cluster's."
        if key in config and _describe_type(config[key]) != _describe_type(value):
            yield (
                f"{key} was {_describe_type(config[key])}, {format_config_value(config[key])}, "
                f"and is now {_describe_type(value)}."
            )
        elif isinstance(value, str) and _COMMA_NUMBER_PATTERN.fullmatch(value):
            yield f"{key}={value} is a string. A number has a decimal point, and no comma."


def change_trainer_config(
    authority: Authority,
    state: AuthorityState,
    changes: TrainerConfig,
    removed_keys: Collection[str] = (),
) -> Decision:
    policy = state.policy
    if unknown_keys := [key for key in removed_keys if key not in policy.trainer_config]:
        raise ConfigurationError(
            f"key {unknown_keys[0]!r} is not set: expected one of {list(policy.trainer_config)}"
        )
    items = (policy.trainer_config | changes).items()
    config = {key: value for key, value in sorted(items) if key not in removed_keys}
    if (size := len(encode(config))) > MAX_CONFIG_BYTES:
        raise ConfigurationError(
            f"the trainer configuration would have {size} bytes, expected at most "
            f"{MAX_CONFIG_BYTES}"
        )
    if encode(config) == encode(policy.trainer_config):  # Unlike `==`, this tells 1 from 1.0.
        return Decision(state)
    notes = list(_list_likely_mistakes(policy.trainer_config, changes))
    policy = replace(policy, serial=policy.serial + 1, trainer_config=config)
    signed_policy = sign_document(authority.signing_key, policy)
    return Decision(replace(state, signed_policy=signed_policy), notes=notes)
