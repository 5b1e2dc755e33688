"""A task that one part of the supervisor runs, and that any other part may start or stop."""

from collections.abc import Callable, Coroutine
from typing import Any, Generic, NoReturn, TypeVar

from secagg.concurrency import Notifier, run_until_first_returns

T = TypeVar("T")


class TaskSwitch(Generic[T]):
    """Runs `run_task(value)` for the requested value, and never two at a time.

    A request only changes a field, so a cancelled caller leaves no half-stopped process behind.
    """

    def __init__(self, run_task: Callable[[T], Coroutine[Any, Any, None]]) -> None:
        self._run_task = run_task
        self._changed = Notifier()
        self.requested: T | None = None
        """It becomes None when the task returns by itself."""
        self._running: T | None = None

    def request_task(self, value: T | None) -> None:
        self.requested = value
        self._changed.notify()

    async def wait_until_stopped(self, ignored: T | None = None) -> None:
        """Return once no task runs or is requested, except one for the value `ignored`."""
        values = (None, ignored)
        await self._changed.wait_until(lambda: self.requested in values and self._running in values)

    async def wait_until_requested(self, timeout_seconds: float | None = None) -> None:
        await self._changed.wait_until(lambda: self.requested is not None, timeout_seconds)

    async def run_forever(self) -> NoReturn:
        while True:
            await self.wait_until_requested()
            if (value := self.requested) is not None:
                await self._run_while_requested(value)

    async def _run_while_requested(self, value: T) -> None:
        is_replaced = False

        async def wait_for_other_request() -> None:
            nonlocal is_replaced
            is_replaced = await self._changed.wait_until(lambda: self.requested != value)

        self._running = value
        try:
            await run_until_first_returns(self._run_task(value), wait_for_other_request())
        finally:
            self._running = None
            if self.requested == value and not is_replaced:
                self.requested = None
            self._changed.notify()
