"""What `agent_child` and `agent_main` exchange besides calls, as one JSON document a line."""

import logging
from typing import Any

import msgspec

from secagg.errors import ConfigurationError, SecaggError
from secagg.site.options import SiteOptions
from secagg.site.processes.trainer_options import TrainerCommand
from secagg.transport.errors import ErrorCode, RequestError


class AgentOptions(msgspec.Struct, kw_only=True):
    """On standard input, because other users could read a proxy's password in the arguments."""

    site_directory: str
    job: str | None
    """None if the site has no trainer."""
    function_commands: list[TrainerCommand]
    site_options: SiteOptions
    proxy: str | None
    until_version: int | None
    trainer_process_id: int
    channel_descriptor: int
    busy_rank_ids: list[int]


class LogLine(msgspec.Struct, tag=True):
    attributes: dict[str, Any]
    """Of a `logging.LogRecord`."""

    def emit(self) -> None:
        record = logging.makeLogRecord(self.attributes)
        if (logger := logging.getLogger(record.name)).isEnabledFor(record.levelno):
            logger.handle(record)


class AgentFailure(msgspec.Struct, tag=True):
    """The exception that ended the agent."""

    message: str
    is_configuration_error: bool = False
    request_error_code: ErrorCode | None = None
    error_number: int | None = None
    filename: str | None = None

    @staticmethod
    def from_exception(error: SecaggError | OSError) -> "AgentFailure":
        if isinstance(error, OSError) and error.errno is not None:
            filename = error.filename and str(error.filename)
            return AgentFailure(str(error.strerror), error_number=error.errno, filename=filename)
        code = error.code if isinstance(error, RequestError) else None
        return AgentFailure(str(error), isinstance(error, ConfigurationError), code)

    def to_exception(self) -> Exception:
        if self.error_number is not None:
            return OSError(self.error_number, self.message, self.filename)
        if self.request_error_code is not None:
            return RequestError(self.request_error_code, self.message)
        return (ConfigurationError if self.is_configuration_error else SecaggError)(self.message)


AgentOutput = LogLine | AgentFailure
