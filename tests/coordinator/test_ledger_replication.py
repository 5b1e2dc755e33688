"""The ledger's replicas and its writer, over HTTP on loopback and with a store in memory."""

import asyncio
import contextlib
import errno
import shutil
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import TestClient as MockClient
from aiohttp.test_utils import TestServer as MockServer
from msgspec.structs import replace

from secagg.concurrency import run_until_first_returns
from secagg.coordinator import http
from secagg.coordinator.ledger import replica, scrub, writer
from secagg.coordinator.ledger.messages import LEDGER_PATH
from secagg.coordinator.ledger.replica import LedgerReplica
from secagg.coordinator.ledger.routes import list_ledger_routes
from secagg.coordinator.ledger.tail import SupersededError, read_tail
from secagg.errors import ConfigurationError, UnavailableError
from secagg.protocol.wire import decode
from secagg.storage.ledger.core_interface import TAIL_KEY
from secagg.storage.ledger.directory import LedgerDirectory
from secagg.storage.ledger.entry import create_start_entry, create_successor
from secagg.storage.ledger.index import MissingEntryError
from secagg.storage.store import MemoryStore, StoreDamageError
from tests.support.corruption import flip_bit
from tests.support.ledger_entries import NAMES, create_first_entry, extend_history
from tests.support.polling import TIMEOUT_SECONDS, wait_until


class Group:
    """Replicas in one process. `history` is on every disk, and its last entry starts them."""

    def __init__(self, path, history, names):
        self.start = history[-1]
        self.store = MemoryStore()
        self.names = names
        self.directories = {
            name: LedgerDirectory(path / name, has_two_copies=True) for name in names
        }
        for directory in self.directories.values():
            directory.write_entries(history)
        self.ledgers, self.clients, self._stacks = {}, {}, {}

    def create_peers(self, name):
        replicas = [SimpleNamespace(name=item) for item in self.names]
        return SimpleNamespace(
            config=SimpleNamespace(name=name, replicas=replicas),
            majority_size=len(replicas) // 2 + 1,
            list_replicas=lambda: replicas,
            get_core_endpoint=lambda address: address.name,
            client=self,
        )

    async def request(self, name, method, path, *, params=None, body=None, timeout_seconds=None):
        with contextlib.suppress(KeyError, OSError, RuntimeError, http.aiohttp.ClientError):
            response = await self.clients[name].request(method, path, params=params, data=body)
            if response.ok:
                return await response.read()
        raise UnavailableError(f"{name} is unavailable")

    async def start_replica(self, name, start=None):
        peers, stack = self.create_peers(name), contextlib.AsyncExitStack()
        ledger = LedgerReplica(self.directories[name], peers, (start or self.start).id)
        await ledger.load_directory()
        application = web.Application(middlewares=[http._render_errors])
        application.add_routes(list_ledger_routes(ledger))
        server = MockServer(application, handler_cancellation=True)
        self.clients[name] = await stack.enter_async_context(MockClient(server))
        for loop in (ledger.run(), scrub.LedgerScrubber(ledger, peers).run()):
            await stack.enter_async_context(run_in_background(loop))
        self.ledgers[name], self._stacks[name] = ledger, stack

    async def stop_replica(self, name):
        del self.clients[name], self.ledgers[name]
        await self._stacks.pop(name).aclose()

    async def create_writer(self, name="a"):
        ledger = self.ledgers[name]
        tail = await read_tail(self.store, ledger)
        return writer.LedgerWriter(ledger, self.store, self.create_peers(name), tail)

    @contextlib.asynccontextmanager
    async def lead(self, name="a"):
        leader = await self.create_writer(name)
        async with run_in_background(leader.run()):
            await leader.commit_entry(f"claim of {name}".encode())
            yield leader

    async def wait_for_release(self, leader, *names):
        await wait_until(
            lambda: all(
                self.directories[name].read_released() == leader.ledger.released.id
                for name in names or self.ledgers
            )
        )


@contextlib.asynccontextmanager
async def run_in_background(coroutine):
    task = asyncio.create_task(coroutine)
    try:
        yield task
    finally:
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task


@pytest.fixture
def run_group(tmp_path, monkeypatch):
    monkeypatch.setattr(replica, "_NOTE_DELAY_SECONDS", 0.02)
    monkeypatch.setattr(writer, "_HEARTBEAT_SECONDS", 0.1)
    monkeypatch.setattr(scrub, "_PASS_INTERVAL_SECONDS", 0.02)
    monkeypatch.setattr(scrub, "_BATCH_INTERVAL_SECONDS", 0.02)

    async def run_script(script, names=NAMES):
        history = [create_first_entry(names), *extend_history(create_first_entry(names), 5)]
        if len(names) > 1:
            history.append(create_start_entry(history[-1], 1, names, b""))
        group = Group(tmp_path, history, names)
        try:
            for name in names:
                await group.start_replica(name)
            async with asyncio.timeout(TIMEOUT_SECONDS):
                await script(group)
        finally:
            for name in list(group.ledgers):
                await group.stop_replica(name)

    return lambda *arguments: asyncio.run(run_script(*arguments))


async def list_keys(ledger, **options):
    return [key for key, _ in await ledger.list_records("k", "l", 99, **options)]


INITIAL_KEYS = ["k/0", "k/0/0002", "k/0/0004", "k/0/0006"]


@pytest.mark.parametrize("names", [("a",), NAMES])
def test_restart_keeps_the_records_and_only_the_newest_state(run_group, names):
    async def script(group):
        async with group.lead() as leader:
            await leader.commit_entry(b"second", {"k/new": b"value"}, ["k/0"])
            for state in (b"third", b"last"):
                await leader.commit_entry(state)
            await group.wait_for_release(leader)
            entry_count = len(INITIAL_KEYS) + 2 + (len(names) > 1)  # The start entry stays.
            await wait_until(lambda: len(group.directories[names[-1]].list_ids()) == entry_count)
        await group.stop_replica(names[-1])
        await group.start_replica(names[-1])

        ledger = group.ledgers[names[-1]]
        assert ledger.released.state == b"last"
        assert await list_keys(ledger) == [*INITIAL_KEYS[1:], "k/new"]

    run_group(script, names)


def test_entry_without_a_majority_is_hidden_until_the_next_leader_completes_it(run_group):
    async def script(group):
        async with group.lead() as leader:
            for name in "bc":
                await group.stop_replica(name)
            async with run_in_background(leader.commit_entry(b"new", {"k/new": b"1"})) as commit:
                await wait_until(lambda: leader.ledger.newest.state == b"new")
                await wait_until(lambda: leader.ledger.stored_id == leader.ledger.newest.id)
                assert not commit.done()
        assert await leader.ledger.get_record("k/new") is None
        assert b"new" not in decode(await group.request("a", "GET", LEDGER_PATH), list[bytes])[0]
        await group.stop_replica("a")
        for name in "bc":
            await group.start_replica(name)

        async with group.lead("b") as leader:
            assert await leader.ledger.get_record("k/new") == b"1"

    run_group(script)


def test_replica_of_another_generation_does_not_acknowledge(run_group, monkeypatch):
    monkeypatch.setattr(writer, "_RELEASE_TIMEOUT_SECONDS", 1.0)

    async def script(group):
        for name in "bc":
            await group.stop_replica(name)
            await group.start_replica(name, replace(group.start, nonce=b"another rebuild"))
        leader = await group.create_writer()

        with pytest.raises(UnavailableError, match=r"no acknowledgement from (a, )?b, c"):
            await run_until_first_returns(leader.commit_entry(b"state"), leader.run())

        assert group.directories["b"].list_ids()[-1] == group.start.id

    run_group(script)


def test_superseded_leader_cannot_commit(run_group):
    async def script(group):
        stale_leader = await group.create_writer("a")
        async with group.lead("b") as leader:
            with pytest.raises(SupersededError):
                await stale_leader.commit_entry(b"stale")
            assert leader.ledger.newest.state == b"claim of b"

    run_group(script)


def test_replica_with_an_empty_disk_copies_the_chain_from_damaged_peers(run_group, monkeypatch):
    monkeypatch.setattr(scrub.LedgerScrubber, "run", lambda _: asyncio.Event().wait())

    async def script(group):
        await group.stop_replica("c")
        shutil.rmtree(group.directories["c"].path)
        for index, entry_id in enumerate(group.directories["a"].list_ids()[1:6:2]):
            for path in group.directories["ab"[index % 2]].list_paths(entry_id):
                flip_bit(path, 9)
        async with group.lead() as leader:
            await group.start_replica("c")
            await group.wait_for_release(leader)

        assert await list_keys(group.ledgers["c"]) == INITIAL_KEYS
        assert not group.ledgers["c"].damaged_ids

    run_group(script)


def test_returning_replica_moves_a_discarded_branch_to_forks(run_group):
    async def script(group):
        async with group.lead() as leader:
            await leader.commit_entry(b"discarded", {"k/discarded": b"1"})
            await group.wait_for_release(leader)
        discarded = leader.ledger.released
        group.store, group.start = MemoryStore(), replace(group.start, recovery_ids=(b"id",))
        for name in NAMES:
            await group.stop_replica(name)
            if name != "c":
                group.directories[name].write_entries([group.start])
            await group.start_replica(name)

        async with group.lead() as leader:
            await wait_until(lambda: discarded.id not in group.directories["c"].list_ids())

        assert await list_keys(group.ledgers["c"]) == INITIAL_KEYS
        assert group.directories["c"].forks.read_entry(discarded.id) == discarded

    run_group(script)


@pytest.mark.parametrize(("names", "copy_count"), [(("a",), 1), (NAMES, 2)])
@pytest.mark.parametrize("damage", [lambda path: flip_bit(path, 9), lambda path: path.unlink()])
def test_scrub_repairs_entries_that_nobody_reads(run_group, names, copy_count, damage):
    async def script(group):
        async with group.lead() as leader:
            await group.wait_for_release(leader)
            directory = group.directories["a"]
            paths = [
                path
                for entry_id in leader.ledger.list_stored_chain()
                for path in directory.list_paths(entry_id)[:copy_count]
            ]
            contents = [path.read_bytes() for path in paths]

            for path in paths:
                damage(path)

            await wait_until(lambda: contents == [p.exists() and p.read_bytes() for p in paths])

    run_group(script, names)


@pytest.mark.parametrize("name", ["a", "c"], ids=["leader", "follower"])
@pytest.mark.parametrize("damage", [lambda path: flip_bit(path, 9), lambda path: path.unlink()])
def test_scrub_repairs_every_file_that_a_restart_needs(run_group, name, damage):
    """The newest entry has no records, and is the only one with the state."""

    async def script(group):
        async with group.lead() as leader:
            await group.wait_for_release(leader)
            directory, head_id = group.directories[name], leader.ledger.released.id
            expected_ids = [*leader.ledger.list_stored_chain(), group.start.id]

            for file_name in (str(head_id), str(group.start.id), "released"):
                async with group.ledgers[name].cleanup_lock:
                    for path in list(directory.path.rglob(file_name)):
                        damage(path)

            await wait_until(lambda: directory.read_released() == head_id)
            await wait_until(lambda: all(map(directory.read_entry, [head_id, *expected_ids])))

    run_group(script)


def test_read_falls_back_to_a_peer_and_names_what_no_replica_has(run_group):
    async def script(group):
        async with group.lead() as leader:
            ledger, lost_keys = leader.ledger, []
            _, damaged_id, lost_id, _ = ledger.list_stored_chain()
            lost_entry = ledger.read_entry(lost_id)
            group.directories["a"].delete_entries([damaged_id])
            for directory in group.directories.values():
                directory.delete_entries([lost_id])

            keys = await list_keys(ledger, lost_keys=lost_keys)

            assert (keys, lost_keys) == (["k/0", "k/0/0002", "k/0/0006"], ["k/0/0004"])
            with pytest.raises(MissingEntryError, match=str(lost_id)):
                await list_keys(ledger)
            await leader.commit_entry(b"training continues")
            group.directories["b"].write_entries([lost_entry])
            await wait_until(lambda: not ledger.damaged_ids)
            assert group.directories["a"].read_entry(lost_id) == lost_entry

    run_group(script)


def test_leader_with_a_full_disk_releases_through_the_others(run_group, monkeypatch):
    def fail_to_write(entries, **options):
        raise OSError(errno.ENOSPC, "No space left on device")

    async def script(group):
        with monkeypatch.context() as patch:
            patch.setattr(group.directories["a"], "write_entries", fail_to_write)
            async with group.lead() as leader:
                await leader.commit_entry(b"state", {"k/new": b"1"})
                await leader.commit_entry(b"later state")
                assert await leader.ledger.get_record("k/new") == b"1"
        await group.wait_for_release(leader, "a")

        assert group.directories["a"].list_absent(leader.ledger.list_stored_chain()) == []

    run_group(script)


@pytest.mark.parametrize("damage", ["lost", "rolled_back", "forked", "invalid"])
def test_store_that_contradicts_the_ledger_is_detected_after_a_restart(run_group, damage):
    async def script(group):
        async with group.lead() as leader:
            claim = leader.ledger.released
            await leader.commit_entry(b"state")
            await group.wait_for_release(leader)
        await group.stop_replica("a")
        await group.start_replica("a")
        values = {
            "rolled_back": claim.encoded,
            "forked": create_successor(claim, b"another state").encoded,
            "invalid": b"\4\xc1",
        }
        group.store = MemoryStore()
        if damage in values:
            await group.store.compare_and_swap(TAIL_KEY, 0, values[damage])

        with pytest.raises(StoreDamageError):
            await group.create_writer()

    run_group(script)


@pytest.mark.parametrize("index", [1, -1], ids=["chain", "released_head"])
def test_single_replica_does_not_start_without_a_released_entry(run_group, index):
    async def script(group):
        async with group.lead() as leader:
            await group.wait_for_release(leader)
        await group.stop_replica("a")
        lost_id = group.directories["a"].list_ids()[index]
        group.directories["a"].delete_entries([lost_id])

        with pytest.raises(ConfigurationError, match=f"{lost_id}.*coordinator recover"):
            await group.start_replica("a")

    run_group(script, ("a",))


@pytest.mark.parametrize(
    ("params", "expected_status"),
    [({"start": "../released"}, 400), ({"limit": "-1"}, 400), ({"start": "absent"}, 404)],
)
def test_chain_page_refuses_invalid_parameters(run_group, params, expected_status):
    absent_id = replace(create_first_entry(), state=b"absent").id
    params = {key: value.replace("absent", str(absent_id)) for key, value in params.items()}

    async def script(group):
        response = await group.clients["a"].get(LEDGER_PATH, params=params)
        assert response.status == expected_status

    run_group(script)


@pytest.mark.parametrize(
    ("history", "is_served"),
    [("same", True), ("discarded", False), ("recovery", True), ("rejected_recovery", False)],
)
def test_entry_of_an_earlier_generation_is_served_only_in_its_history(
    run_group, history, is_served
):
    async def script(group):
        head = create_successor(group.start, b"head")
        recovery = replace(
            head, recovery_ids=(b"id",), generation=2, start_digest=b"", state=b"new"
        )
        released = recovery if "recovery" in history else head
        start = create_start_entry(recovery if history == "recovery" else head, 3, NAMES, b"")
        if history != "same":
            start = replace(start, recovery_ids=recovery.recovery_ids)
        await group.stop_replica("a")
        group.directories["a"].write_entries([released, start])
        group.directories["a"].write_released(released.id)

        await group.start_replica("a", start)

        assert group.ledgers["a"].can_serve_released() == is_served

    run_group(script)
