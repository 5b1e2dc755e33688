"""Terminal output. Text from users or peers is never interpreted as markup or as an escape."""

import contextlib
import json
import logging
import os
import re
import shlex
import sys
from collections.abc import Iterable, Iterator, Sequence
from datetime import UTC, datetime
from pathlib import Path

from secagg.administration.progress import ProgressCallback, ignore_progress
from secagg.logs import escape_control_characters

logger = logging.getLogger(__name__)
_deferred_errors: list[str] = []


def _escape_lines(text: str) -> str:
    return "\n".join(map(escape_control_characters, text.split("\n")))


def print_line(text: str = "") -> None:
    print(escape_control_characters(text), flush=True)


def print_notes(notes: Iterable[str]) -> None:
    for note in notes:
        print_line(f"Note: {note}")


def defer_errors(messages: Iterable[str]) -> None:
    """Let the command finish its other steps, and then fail with `messages`."""
    _deferred_errors.extend(messages)


def take_deferred_errors() -> list[str]:
    messages = list(dict.fromkeys(_deferred_errors))
    _deferred_errors.clear()
    return messages


def print_error(message: str) -> None:
    if os.environ.get("SECAGG_LOG_FORMAT") == "json":
        logger.error("%s", message)
    else:
        print(f"error: {_escape_lines(message)}", file=sys.stderr)


def _format_json(value: object) -> str:
    """Return indented ASCII. NaN becomes null."""
    import msgspec

    text = msgspec.json.format(msgspec.json.encode(value), indent=2).decode()
    if text.isascii() and "\x7f" not in text:
        return text
    return re.sub(r"[^\x00-\x7e]+", lambda match: json.dumps(match[0])[1:-1], text)


def print_json(value: object) -> None:
    print(_format_json(value), flush=True)


def print_json_array(items: Iterable[object]) -> None:
    """Like `print_json`, with the text of only one item in memory."""
    separator = ""
    sys.stdout.write("[")
    for item in items:
        sys.stdout.write(separator + _format_json([item]).removeprefix("[").removesuffix("\n]"))
        separator = ","
    print("\n]" if separator else "]", flush=True)


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print aligned columns. No cell is wrapped or shortened, so that digests can be copied."""
    from rich.cells import cell_len

    def measure_cell(text: str) -> int:
        return len(text) if text.isascii() else cell_len(text)

    columns = []
    for cells in zip(headers, *rows, strict=True):
        texts = [escape_control_characters(str(cell)) for cell in cells]
        lengths = list(map(measure_cell, texts))
        width = max(lengths)
        columns.append(
            [text + " " * (width - length) for text, length in zip(texts, lengths, strict=True)]
        )
    print("\n".join("  ".join(line).rstrip() for line in zip(*columns, strict=True)), flush=True)


def format_time(unix_seconds: float) -> str:
    return datetime.fromtimestamp(unix_seconds, UTC).strftime("%Y-%m-%d %H:%M:%S UTC")


def quote_path(path: Path) -> str:
    return shlex.quote(str(path))


@contextlib.contextmanager
def show_progress(description: str) -> Iterator[ProgressCallback]:
    """Draw a progress bar on standard error, if that is a terminal."""
    if not sys.stderr.isatty():
        yield ignore_progress
        return
    from rich.console import Console
    from rich.markup import escape
    from rich.progress import Progress

    with Progress(console=Console(stderr=True), transient=True) as progress:
        task = progress.add_task(escape(description), total=None)
        yield lambda completed, total: progress.update(task, completed=completed, total=total)
