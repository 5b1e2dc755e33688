"""The label of a trainer's code. It is text and is compared exactly, so 1.10 is not 1.1."""

from typing import Annotated

import msgspec

MAX_TRAINER_VERSION_LENGTH = 64
NO_TRAINER_VERSION_WORDS = ("any", "none")
"""As a setting, either removes the requirement."""
TRAINER_VERSION_RULE = (
    f"a string of 1 to {MAX_TRAINER_VERSION_LENGTH} printable characters without outer spaces"
)
TrainerVersion = Annotated[str, msgspec.Meta(max_length=MAX_TRAINER_VERSION_LENGTH)]


def is_trainer_version(value: object) -> bool:
    return (
        isinstance(value, str)
        and 0 < len(value) <= MAX_TRAINER_VERSION_LENGTH
        and value.isprintable()
        and value == value.strip()
    )


def matches_trainer_version(required: str | None, stated: str | None) -> bool:
    return required is None or stated == required


def describe_trainer_version(stated: str | None) -> str:
    return "none" if stated is None else repr(stated)
