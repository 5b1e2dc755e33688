"""The agent's process under `Site.run`. It imports no user code, and logs through its parent."""

import asyncio
import contextlib
import logging
import logging.handlers
import queue
import signal
import socket
import sys
from pathlib import Path
from typing import BinaryIO

import msgspec

from secagg.concurrency import run_until_first_returns
from secagg.configuration import ClientDirectory
from secagg.core_dumps import disable_core_dumps
from secagg.errors import SecaggError
from secagg.protocol.messages import WithdrawalReason
from secagg.site.processes.agent_loop import run_agent
from secagg.site.processes.agent_messages import AgentFailure, AgentOptions, AgentOutput, LogLine
from secagg.site.processes.channel import Call, Channel, Packet
from secagg.site.processes.lifetime import exit_with_parent
from secagg.site.processes.ranks import RankServer
from secagg.site.processes.trainer_client import TrainerProcess
from secagg.site.training import TrainerError
from secagg.transport.event_loop import run_event_loop

_IGNORED_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2)
"""They may reach the whole process group, and the parent's handlers decide if the site stops."""


class _TrainerParent:
    """The process that called `Site.run`."""

    def __init__(self, channel: Channel, ranks: RankServer) -> None:
        self._channel, self._ranks = channel, ranks
        self._answers: asyncio.Queue[Packet] = asyncio.Queue()

    async def receive_until_shutdown(self) -> None:
        while packet := await self._channel.receive_async():
            self._answers.put_nowait(packet)
            del packet  # It holds the trained model.

    async def exchange(self, call: Call, descriptor: int) -> Packet:
        if not await self._ranks.wait_for_previous_call():
            raise TrainerError(
                WithdrawalReason.TRAINING_FAILED,
                "a further rank has not returned from the call that failed in rank 0; restart "
                "the script, or use `secagg site run`, which replaces the ranks",
            )
        return await self._ranks.run_call(call, descriptor, self._channel, self._answers.get)


class _ParentHandler(logging.Handler):
    def __init__(self, stream: BinaryIO) -> None:
        super().__init__()
        self._stream = stream

    def emit(self, record: logging.LogRecord) -> None:
        self.write_output(LogLine(vars(record)))

    def write_output(self, output: AgentOutput) -> None:
        self._stream.write(msgspec.json.encode(output, enc_hook=str) + b"\n")
        self._stream.flush()


async def _run_until_shutdown(options: AgentOptions) -> None:
    directory = ClientDirectory(Path(options.site_directory))
    ranks = RankServer(directory.path, options.busy_rank_ids)
    trainer = _TrainerParent(Channel(socket.socket(fileno=options.channel_descriptor)), ranks)
    await run_until_first_returns(
        trainer.receive_until_shutdown(),
        ranks.serve_ranks(options.trainer_process_id),
        run_agent(
            directory,
            {options.job: TrainerProcess(trainer.exchange)} if options.job else {},
            options.proxy,
            options.until_version,
            options.function_commands,
            options.site_options,
        ),
    )


def main() -> None:
    disable_core_dumps()
    for signal_number in _IGNORED_SIGNALS:
        signal.signal(signal_number, signal.SIG_IGN)
    options = msgspec.json.decode(sys.stdin.buffer.read(), type=AgentOptions)
    exit_with_parent(options.trainer_process_id)
    # A thread writes the records, because the parent reads none while its trainer holds the GIL.
    records: queue.SimpleQueue[logging.LogRecord] = queue.SimpleQueue()
    logging.getLogger().addHandler(logging.handlers.QueueHandler(records))
    logging.getLogger("secagg").setLevel(logging.DEBUG)
    with open(int(sys.argv[1]), "wb") as stream:
        listener = logging.handlers.QueueListener(records, handler := _ParentHandler(stream))
        try:
            with contextlib.ExitStack() as stack:
                listener.start()
                stack.callback(listener.stop)
                run_event_loop(_run_until_shutdown(options))
        except (SecaggError, OSError) as error:
            handler.write_output(AgentFailure.from_exception(error))


if __name__ == "__main__":
    main()
