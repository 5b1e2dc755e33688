"""A returning site's check of the manifests that it missed, which every new head cancels."""

import asyncio
import contextlib
from unittest import mock

import pytest
from msgspec.structs import replace

from secagg.protocol.wire import compute_digest, encode
from secagg.site.models.versions import ForkedChainError, VersionTracker
from secagg.site.rounds.guard import open_guard


def extend_chain(manifest, chain, length, published_at=1.0):
    chain = list(chain)
    while len(chain) < length:
        changes = {"version": len(chain), "previous_digest": compute_digest(chain[-1])}
        chain.append(encode(replace(manifest, published_at=published_at, **changes)))
    return chain


class SlowNode:
    """Cancels the site's check once that has asked for more than `budget` manifests."""

    def __init__(self, guard):
        self.chain, self._budget = [], 0
        connection = mock.Mock(head_documents=[])
        self.tracker = VersionTracker(
            mock.Mock(), None, connection, guard, mock.Mock(), mock.Mock(), None
        )
        self.tracker._fetch_body = self._fetch_body
        self.tracker._verify_certificate = mock.AsyncMock()

    async def _fetch_body(self, path, start, limit):
        self._budget -= limit
        if self._budget < 0:
            raise asyncio.CancelledError
        return encode(self.chain[start : start + limit])

    async def verify_head(self, chain, budget):
        self.chain, self._budget = chain, budget
        with contextlib.suppress(asyncio.CancelledError):
            return await self.tracker.verify_version(len(chain) - 1, compute_digest(chain[-1]))


@pytest.fixture
def run_with_node(scenario, tmp_path):
    """The site has seen version 1."""
    scenario.rounds.complete_round()

    def run_script(script):
        async def start():
            with open_guard(tmp_path / "data") as guard:
                await guard.store_version(1, compute_digest(scenario.rounds.manifests[1]))
                return await script(
                    SlowNode(guard), scenario.head_manifest, scenario.rounds.manifests
                )

        return asyncio.run(start())

    return run_script


@pytest.mark.parametrize("budget", [10, 100])
def test_site_catches_up_although_each_new_version_cancels_its_check(run_with_node, budget):
    async def script(node, manifest, chain):
        for length in range(400, 600):
            chain = extend_chain(manifest, chain, length)
            if manifests := await node.verify_head(chain, budget):
                assert list(map(encode, manifests)) == chain[-4:]
                return
        pytest.fail("the site has not caught up within 200 versions")

    run_with_node(script)


@pytest.mark.parametrize("length", [20, 300])
@pytest.mark.parametrize("has_known_version", [True, False])
def test_progress_on_another_chain_decides_nothing(run_with_node, has_known_version, length):
    async def script(node, manifest, chain):
        assert not await node.verify_head(extend_chain(manifest, chain, 300), 100)
        other = extend_chain(manifest, chain[: 1 + has_known_version], length, published_at=2.0)
        if has_known_version:
            assert list(map(encode, await node.verify_head(other, 10**4))) == other[-4:]
        else:
            with pytest.raises(ForkedChainError):
                await node.verify_head(other, 10**4)

    run_with_node(script)
