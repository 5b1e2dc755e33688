"""The names, shapes and clip norms that the authority signs for a private task.

They fix the layout of the sum, so a site's names and shapes cannot depend on its data.
"""

import math
import re
from collections.abc import Sequence

from secagg.errors import ConfigurationError
from secagg.protocol.task_values import MAX_VALUE_COUNT
from secagg.protocol.wire import Count, Document

MIN_CLIP_NORM = 1e-30
MAX_CLIP_NORM = 1e30
CLIP_NORMS_RULE = (
    "items such as days=400, by_weekday[7]=5e4 or, for an evaluator's ratio, wape=2e4/1e5, "
    f"separated by commas, with distinct names and norms from {MIN_CLIP_NORM} to {MAX_CLIP_NORM}"
)
_ITEM_PATTERN = re.compile(
    r"(?P<name>[^\[\]=]{1,180}?)(\[(?P<shape>\d{1,6}(x\d{1,6}){0,7})\])?\s*=(?P<norms>[^=]+)"
)


class ClipNorm(Document, frozen=True):
    name: str
    shape: tuple[Count, ...]
    norms: tuple[float, ...]
    """The Euclidean norm of a sum's array, or those of a ratio's numerator and denominator."""


def parse_clip_norms(text: str) -> tuple[ClipNorm, ...]:
    """Return the items of `text`, sorted by name."""
    items: dict[str, ClipNorm] = {}
    for item_text in text.split(","):
        item = _parse_item(item_text.strip())
        if item is None or items.setdefault(item.name, item) is not item:
            raise ConfigurationError(
                f"the clip norm {item_text.strip()!r} is invalid: expected {CLIP_NORMS_RULE}"
            )
    return tuple(items[name] for name in sorted(items))


def _parse_item(text: str) -> ClipNorm | None:
    if not (text.isprintable() and (match := _ITEM_PATTERN.fullmatch(text))):
        return None
    shape = tuple(map(int, match["shape"].split("x"))) if match["shape"] else ()
    try:
        norms = tuple(map(float, match["norms"].split("/", 1)))
    except ValueError:
        return None
    is_in_range = all(MIN_CLIP_NORM <= norm <= MAX_CLIP_NORM for norm in norms)
    return ClipNorm(match["name"], shape, norms) if is_in_range and all(shape) else None


def validate_value_count(clip_norms: Sequence[ClipNorm], model_count: int = 1) -> None:
    value_count = model_count * sum(math.prod(item.shape) * len(item.norms) for item in clip_norms)
    if value_count > MAX_VALUE_COUNT:
        raise ConfigurationError(
            f"the clip norms name {value_count:,} values, expected at most {MAX_VALUE_COUNT:,}"
        )
