"""The demo's output: permanent lines, and on a terminal a live progress line below them."""

import time
from typing import Self

from rich.console import Console
from rich.progress import BarColumn, Progress, SpinnerColumn, TextColumn


class Display:
    def __init__(self) -> None:
        self._console = Console(markup=False, highlight=False, soft_wrap=True)
        self._progress = Progress(
            SpinnerColumn(),
            BarColumn(bar_width=24),
            TextColumn("{task.description}"),
            console=self._console,
            transient=True,
            disable=not self._console.is_terminal,
        )
        self._task = self._progress.add_task("", total=None)
        self._started_at = time.monotonic()

    def __enter__(self) -> Self:
        self._progress.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        if not self._progress.disable:
            self._progress.stop()

    def show_progress(self, description: str, fraction: float = 0.0) -> None:
        self._progress.update(self._task, description=description, completed=fraction, total=1.01)

    def print_line(self, text: str = "", style: str | None = None) -> None:
        self._console.print(text, style=style)

    def print_event(self, text: str, style: str | None = None) -> None:
        self.print_line(f"{time.monotonic() - self._started_at:5.1f} s  {text}", style)
