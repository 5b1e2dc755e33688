import asyncio
from types import SimpleNamespace

from secagg.concurrency import Notifier
from secagg.coordinator.core.repair import prefetch_share_tables
from secagg.errors import UnavailableError


def test_each_committed_table_is_fetched_until_it_is_stored():
    async def check():
        requested, stored = [], asyncio.Queue()

        async def load_blob(blob):
            requested.append(blob)
            if len(requested) == 1:
                raise UnavailableError("no replica is reachable")
            stored.put_nowait(blob)

        run = SimpleNamespace(
            mask_key_shares=SimpleNamespace(blob="keys"), report_table=None, checkpoints=[]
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
        run.checkpoints.append(SimpleNamespace(self_mask_shares=[SimpleNamespace(blob="self")]))
        follower.changed.notify()
        assert await stored.get() == "self"
        assert requested == ["keys", "keys", "self"]
        task.cancel()

    asyncio.run(check())
