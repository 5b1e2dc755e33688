"""The daily windows of `--available`, in the machine's local time.

A site is open whenever its wall clock reads a time inside a window. So a night in which daylight
saving time begins or ends is an hour shorter or longer, like the shop's.
"""

import math
import os
import re
import time
import unicodedata
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from secagg.errors import ConfigurationError

_DAY_MINUTES = 24 * 60
_MAX_SEARCH_MINUTES = 3 * _DAY_MINUTES
"""A change of the UTC offset can skip one day's window, or its gap."""
_MAX_TEXT_LENGTH = 1000
_TIME = r"(?:[0-9]{4}|[0-9]{1,2}(?:[:.h][0-9]{2}(?::00)?)?)(?: ?(?:[ap]\.?m\.?|h))?"
_DASH = r"(?:[-\u2010-\u2015\u2212~]{1,2}|to|\.\.)"
_FILELESS_ZONE_PATTERN = re.compile(
    r"|(Etc/)?(UTC|GMT)|/etc/localtime|([A-Z]{3,}|<.*>)[+-]?\d.*", re.I
)
"""UTC itself, or a POSIX rule such as `GMT0BST`."""
_WINDOW_PATTERN = re.compile(rf"({_TIME}) ?{_DASH} ?({_TIME})(?: ?[,;] ?| and | |\Z)")


def _parse_time(text: str) -> int:
    """Return the minutes since midnight. `text` matches `_TIME`."""
    numbers = re.findall("[0-9]{1,2}", text)
    hour = int(numbers[0])
    minute = int(numbers[1]) if len(numbers) > 1 else 0
    if "m" in text:
        if not 1 <= hour <= 12:
            raise ValueError(f"{text!r} has hour={hour}, expected 1 to 12")
        hour = hour % 12 + (12 if "p" in text else 0)
    if minute > 59 or 60 * hour + minute > _DAY_MINUTES:
        raise ValueError(f"{text!r} is no time of day, expected 00:00 to 24:00")
    return 60 * hour + minute


def _iterate_minutes(text: str) -> Iterator[int]:
    """Yield the minutes of the day that the windows in `text` cover."""
    text, position = " ".join(unicodedata.normalize("NFKC", text).lower().split()), 0
    while position < len(text) or not text:
        if (match := _WINDOW_PATTERN.match(text, position)) is None:
            raise ValueError("expected windows such as 22:00-06:00 or 12:00-14:00,22:00-06:00")
        if ("m" in match[1]) != ("m" in match[2]):
            raise ValueError("write am or pm after both times of a window, or after neither")
        start, end = _parse_time(match[1]), _parse_time(match[2])
        if (end - start) % _DAY_MINUTES == 0 and end <= start:
            raise ValueError("a window starts when it ends; for the whole day, write 00:00-24:00")
        stop = end if end > start else end + _DAY_MINUTES
        yield from (minute % _DAY_MINUTES for minute in range(start, stop))
        position = match.end()


def _validate_time_zone() -> None:
    """Without the file that TZ names, libc uses UTC."""
    name = os.environ.get("TZ", "").removeprefix(":")
    path = Path(os.environ.get("TZDIR") or "/usr/share/zoneinfo", name)
    is_utc = time.timezone == time.altzone == 0
    if is_utc and not _FILELESS_ZONE_PATTERN.fullmatch(name) and not path.is_file():
        raise ConfigurationError(
            f"TZ={name!r} is unknown on this machine, so the available hours would be in UTC; "
            "correct the name, or install the package tzdata"
        )


def _format_minute(minute: int) -> str:
    minute -= _DAY_MINUTES * (minute > _DAY_MINUTES)
    return f"{minute // 60:02}:{minute % 60:02}"


@dataclass(frozen=True)
class Availability:
    minutes: frozenset[int] = frozenset(range(_DAY_MINUTES))
    """The minutes of the day in which the site is open."""

    @classmethod
    def parse(cls, texts: Sequence[str]) -> Self:
        """Each text holds one window or several. Without any, the site is always open."""
        minutes: set[int] = set()
        for text in texts:
            try:
                if not isinstance(text, str) or len(text) > _MAX_TEXT_LENGTH:
                    raise ValueError(f"expected a string of at most {_MAX_TEXT_LENGTH} characters")
                minutes.update(_iterate_minutes(text))
            except ValueError as error:
                raise ConfigurationError(f"available={text!r:.100} is invalid: {error}") from None
        if texts:
            _validate_time_zone()
        return cls(frozenset(minutes)) if texts else cls()

    @property
    def is_always_open(self) -> bool:
        return len(self.minutes) == _DAY_MINUTES

    def _iterate_windows(self) -> Iterator[range]:
        """Yield the merged windows in minutes. One that passes midnight ends above 24:00."""
        if self.is_always_open:
            yield range(_DAY_MINUTES)
        for start in sorted(self.minutes):
            if (start - 1) % _DAY_MINUTES not in self.minutes:
                stop = start
                while stop % _DAY_MINUTES in self.minutes:
                    stop += 1
                yield range(start, stop)

    @property
    def longest_window_seconds(self) -> int:
        return 60 * max(map(len, self._iterate_windows()))

    def __str__(self) -> str:
        return ",".join(
            f"{_format_minute(window.start)}-{_format_minute(window.stop)}"
            for window in self._iterate_windows()
        )

    def is_open(self, unix_time: float) -> bool:
        local = time.localtime(unix_time)
        return 60 * local.tm_hour + local.tm_min in self.minutes

    def find_next_change(self, unix_time: float) -> float:
        """Return the Unix time at which the site next opens or closes; infinite if never."""
        if self.is_always_open:
            return math.inf
        is_open, first_minute = self.is_open(unix_time), int(unix_time // 60) + 1
        times = range(60 * first_minute, 60 * (first_minute + _MAX_SEARCH_MINUTES), 60)
        return next((item for item in times if self.is_open(item) != is_open), times[-1])
