"""Tells a running site's jobs whether its window of `--available` is open."""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from typing import NoReturn

from secagg.concurrency import wait_until_cancelled
from secagg.site.availability import Availability

logger = logging.getLogger(__name__)

_MAX_SLEEP_SECONDS = 10.0
"""The wall clock may be set, or the machine suspended, during a sleep."""


class WindowClock:
    def __init__(self, availability: Availability | None = None) -> None:
        self._availability = availability or Availability()
        self._is_open = True
        self._period = (math.inf, math.inf)
        """The Unix times between which `_is_open` holds."""

    def _update_period(self) -> float:
        """Return the seconds until the site opens or closes."""
        now = time.time()
        if not self._period[0] <= now < self._period[1]:
            self._is_open = self._availability.is_open(now)
            self._period = (now, self._availability.find_next_change(now))
        return self._period[1] - now

    @property
    def open_seconds(self) -> float:
        """The time until the site closes: 0 while it is closed, and infinite without windows."""
        seconds = self._update_period()
        return seconds if self._is_open else 0.0

    @property
    def is_open(self) -> bool:
        return self.open_seconds > 0

    async def run(self, notify_change: Callable[[], None]) -> NoReturn:
        if self._availability.is_always_open:
            await wait_until_cancelled()
        logged_state = None
        while True:
            seconds = self._update_period()
            if (state := (self._is_open, self._period[1])) != logged_state:
                logged_state = state
                logger.info(
                    "the site is %s until %s; available=%s",
                    "open" if self._is_open else "closed",
                    time.strftime("%H:%M %Z", time.localtime(self._period[1])),
                    self._availability,
                )
                notify_change()
            await asyncio.sleep(min(seconds, _MAX_SLEEP_SECONDS))
