"""The callback through which long operations report their progress."""

from collections.abc import Callable

ProgressCallback = Callable[[int, int], None]
"""Receives the completed count and the total count."""


def ignore_progress(completed_count: int, total_count: int) -> None:
    pass
