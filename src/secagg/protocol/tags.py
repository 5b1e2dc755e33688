"""Tags, which are names that an operator gives to versions of one job."""

import re
from typing import Annotated

import msgspec

from secagg.errors import ConfigurationError
from secagg.protocol.wire import Count, Digest, Document

MAX_TAG_COUNT = 100
"""Of one job. Every commit of the job repeats them."""
_TAG_NAME_PATTERN = "[a-z][a-z0-9._-]{0,63}"
"""It starts with a letter, so that no tag can be taken for a version's number."""

TagName = Annotated[str, msgspec.Meta(pattern=rf"\A{_TAG_NAME_PATTERN}\Z")]


class Tag(Document, frozen=True, array_like=True):
    version: Count
    manifest_digest: Digest
    """After a recovery has discarded a version, another model can get its number."""


class TagList(Document, frozen=True, kw_only=True):
    """What one replica knows. The numbers let a client refuse a list that precedes another."""

    tags: dict[TagName, Tag]
    changed_at: Count
    """The lowest sequence number that a state with the latest change can have."""
    sequence_number: Count
    """Of the replica's state."""


def parse_tag_name(text: str) -> str:
    """Return the name in lower case, in which it is stored."""
    if not re.fullmatch(_TAG_NAME_PATTERN, text, re.ASCII | re.IGNORECASE):
        raise ConfigurationError(
            f"tag={text!r} is invalid: expected a letter, and then at most 63 letters, digits, "
            "dots, hyphens or underscores"
        )
    return text.lower()


def describe_unknown_tag(name: str, tags: dict[str, Tag]) -> str:
    if not tags:
        return f"tag={name!r} does not exist; set it with `secagg model tag`"
    return f"tag={name!r} does not exist: expected one of {', '.join(sorted(tags))}"
