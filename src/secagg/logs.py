"""Log output on standard error. Child processes inherit the choices through the environment."""

import functools
import json
import logging
import os
import sys
from contextvars import ContextVar
from datetime import UTC, datetime
from types import TracebackType

from secagg.errors import ConfigurationError
from secagg.protocol.jobs import DEFAULT_JOB

LOG_FORMATS = ("text", "json")
LOG_LEVELS = ("debug", "info", "warning", "error")

_STANDARD_ATTRIBUTES = {*vars(logging.makeLogRecord({})), "message", "asctime"}
_logged_job = ContextVar("logged_job", default=DEFAULT_JOB)


def set_logged_job(job: str) -> None:
    """Name `job` in the records of the current task, and of the tasks that it starts."""
    _logged_job.set(job)


def _add_job(record: logging.LogRecord) -> bool:
    if (job := _logged_job.get()) != DEFAULT_JOB:
        record.job = job
    return True


def escape_control_characters(text: str) -> str:
    """Make terminal escapes, line breaks and bidirectional overrides visible and inert."""
    if text.isprintable():
        return text
    return "".join(
        character if character.isprintable() else character.encode("unicode_escape").decode()
        for character in text
    )


@functools.lru_cache(2**15)
def warn_once(logger: logging.Logger, message: str) -> None:
    """For a fault that repeats, as at every reconnection of a peer."""
    logger.warning("%s", message)


class _TextFormatter(logging.Formatter):
    def __init__(self, source: str | None) -> None:
        prefix = f"[{source.replace('%', '%%')}] " if source else ""
        super().__init__(f"%(asctime)s %(levelname)s {prefix}%(message)s")

    def formatMessage(self, record: logging.LogRecord) -> str:  # noqa: N802 - overrides logging
        if job := getattr(record, "job", None):
            record.message = f"job {job}: {record.message}"
        return escape_control_characters(super().formatMessage(record))


class _JsonFormatter(logging.Formatter):
    def __init__(self, source: str | None) -> None:
        super().__init__()
        self._source = source

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            **{
                key: value for key, value in vars(record).items() if key not in _STANDARD_ATTRIBUTES
            },
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "source": self._source,
            "process": record.process,
            "logger": record.name,
            "message": record.getMessage(),
        }
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return json.dumps(fields, default=str)


def _resolve_choice(
    variable: str, value: str | None, default: str, choices: tuple[str, ...]
) -> str:
    value = (value or os.environ.get(variable) or default).lower()
    if value not in choices:
        raise ConfigurationError(f"{variable}={value!r} is invalid: expected one of {choices}")
    os.environ[variable] = value
    return value


def _log_uncaught_exception(
    error_type: type[BaseException], error: BaseException, traceback: TracebackType | None
) -> None:
    logging.getLogger("secagg").error("uncaught %s", error_type.__name__, exc_info=error)


def configure_logging(
    source: str | None = None, *, log_format: str | None = None, log_level: str | None = None
) -> None:
    """Configure the root logger. `source` names this node or site in every record.

    An omitted `log_format` or `log_level` comes from SECAGG_LOG_FORMAT or SECAGG_LOG_LEVEL.
    """
    log_format = _resolve_choice("SECAGG_LOG_FORMAT", log_format, "text", LOG_FORMATS)
    log_level = _resolve_choice("SECAGG_LOG_LEVEL", log_level, "info", LOG_LEVELS)
    handler = logging.StreamHandler()
    handler.addFilter(_add_job)
    handler.setFormatter(_JsonFormatter(source) if log_format == "json" else _TextFormatter(source))
    logging.basicConfig(level=log_level.upper(), handlers=[handler], force=True)
    if log_format == "json":
        sys.excepthook = _log_uncaught_exception
