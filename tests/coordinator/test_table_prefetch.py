import asyncio
from types import SimpleNamespace

from secagg.concurrency import Notifier
from secagg.coordinator.core.repair import prefetch_share_tables
from secagg.errors import UnavailableError
from secagg.protocol.rounds.state import Phase


def test_each_committed_table_is_fetched_until_it_is_stored():
    async def check():
        requested, stored = [], asyncio.Queue()

        async def load_blob(blob):
            requested.append(blob)
            if len(requested) == 1:
                raise UnavailableError("no replica is reachable")
            stored.put_nowait(blob)

        run = SimpleNamespace(
            phase=Phase.SIZE_CONFIRM,
            mask_key_shares=SimpleNamespace(blob="keys"),
            report_tables=[],
            checkpoints=[],
        )
        follower = SimpleNamespace(
            state=SimpleNamespace(attempt=SimpleNamespace(run=run)), changed=Notifier()
        )
        local = SimpleNamespace(has_blob=lambda blob: blob in requested[1:])
        services = SimpleNamespace(
            follower=follower, blobs=SimpleNamespace(local=local, load_blob=load_blob)
        )
        task = asyncio.create_task(prefetch_share_tables(services))
        assert await stored.get() == "keys"
        run.report_tables.append(SimpleNamespace(blob="reports"))
        follower.changed.notify()
        assert await stored.get() == "reports"
        run.checkpoints.append(SimpleNamespace(self_mask_shares=[SimpleNamespace(blob="self")]))
        follower.changed.notify()
        assert await stored.get() == "self"
        assert requested == ["keys", "keys", "reports", "self"]
        task.cancel()

    asyncio.run(check())
