"""A core without the round protocol: the production ledger behind two routes for tests.

The replica that last received a commit leads, until another one supersedes it.
"""

import asyncio
import contextlib
import os
import signal
import sys
from pathlib import Path

from aiohttp import web

from secagg.cluster.local_store import open_local_store
from secagg.concurrency import repeat_forever, run_until_first_returns
from secagg.configuration import NodeDirectory
from secagg.coordinator.http import create_response, serve_forever
from secagg.coordinator.ledger.replica import LedgerReplica
from secagg.coordinator.ledger.routes import list_ledger_routes
from secagg.coordinator.ledger.scrub import LedgerScrubber
from secagg.coordinator.ledger.tail import read_tail
from secagg.coordinator.ledger.writer import LedgerWriter
from secagg.coordinator.peers import Peers
from secagg.errors import SecaggError, UnavailableError
from secagg.identity.revocations import load_revocations
from secagg.identity.server_tls import ServerCredentials
from secagg.identity.tls import create_peer_client_context
from secagg.logs import configure_logging
from secagg.protocol.wire import decode
from secagg.storage.ledger.core_interface import START_ENTRY_VARIABLE, STORE_DAMAGE_EXIT_CODE
from secagg.storage.ledger.directory import open_node_ledger
from secagg.storage.ledger.entry import parse_entry_id
from secagg.storage.store import StoreDamageError
from secagg.transport.client import HttpClient
from secagg.transport.event_loop import run_event_loop

COMMIT_TIMEOUT_SECONDS = 10


class Leader:
    def __init__(self, ledger, store, peers):
        self._ledger, self._store, self._peers = ledger, store, peers
        self._writer = self._task = None
        self._lock = asyncio.Lock()

    async def commit_records(self, records, has_version):
        async with self._lock:
            try:
                async with asyncio.timeout(COMMIT_TIMEOUT_SECONDS):
                    await self._commit_as_leader(records, has_version)
            except StoreDamageError:
                os._exit(STORE_DAMAGE_EXIT_CODE)
            except BaseException as error:
                if self._task is not None:
                    self._task.cancel()
                self._task = None
                if isinstance(error, SecaggError | TimeoutError):
                    raise UnavailableError(str(error) or "the commit timed out") from None
                raise

    async def _commit_as_leader(self, records, has_version):
        async def run_writer(writer):
            with contextlib.suppress(SecaggError):
                await writer.run()

        async def raise_after_step_down():
            await asyncio.wait([self._task])
            raise UnavailableError("the writer has stepped down")

        if self._task is None or self._task.done():
            tail = await read_tail(self._store, self._ledger)
            self._writer = LedgerWriter(self._ledger, self._store, self._peers, tail)
            self._task = asyncio.create_task(run_writer(self._writer))
        await run_until_first_returns(self._writer.complete_tail(), raise_after_step_down())
        # Like a leader's sequence number, this makes the entries of two writers differ.
        commit = self._writer.commit_entry(os.urandom(8), records, has_version=has_version)
        await run_until_first_returns(commit, raise_after_step_down())


async def run_child(directory):
    config = directory.config
    start_id = parse_entry_id(os.environ.get(START_ENTRY_VARIABLE, ""))
    is_writable = start_id is not None or len(config.replicas) == 1
    peers = Peers(config, HttpClient(create_peer_client_context(directory)))
    ledger = LedgerReplica(open_node_ledger(directory), peers, start_id)
    await ledger.load_directory()
    leader = Leader(ledger, open_local_store(directory), peers)

    async def commit_records(request):
        if not is_writable:
            raise UnavailableError("this replica runs in no generation")
        records = decode(await request.content.read(), dict[str, bytes])
        await leader.commit_records(records, "version" in request.query)
        await ledger.changed.wait_until(lambda: ledger.released == ledger.newest, 5)
        return create_response(None)

    async def send_records(request):
        return create_response(dict(await ledger.list_records("", "~", 10**6)))

    async def reload_revocations():
        load_revocations(directory).reload_files()

    routes = [web.post("/records", commit_records), web.get("/records", send_records)]
    await run_until_first_returns(
        serve_forever(
            [*routes, *list_ledger_routes(ledger)],
            config.listen_host,
            config.listen_ports.core,
            ServerCredentials(directory, directory.node_ca_path),
        ),
        repeat_forever(reload_revocations, 0.2),
        *([ledger.run(), LedgerScrubber(ledger, peers).run()] if is_writable else []),
    )


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    configure_logging("child")
    run_event_loop(run_child(NodeDirectory(Path(sys.argv[1]))))
