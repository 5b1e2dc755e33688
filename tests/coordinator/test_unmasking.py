"""Each piece is unmasked exactly once, whatever the peers deliver."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from secagg.coordinator import unmasking
from secagg.coordinator.distances import Distances
from secagg.coordinator.unmasking import PieceQueue, remove_masks
from secagg.protocol.kernel import add_masks
from secagg.protocol.sharing.keys import MaskSeeds
from secagg.protocol.vector.model import BLOCK_VALUES
from secagg.protocol.wire import decode

WORD_COUNT = 6 * BLOCK_VALUES + 12_345
SEEDS = MaskSeeds(bytes(range(32)), bytes(range(32, 48)))


def expand_masks(start, stop):
    masks = np.zeros(stop - start, np.uint32)
    add_masks(masks, start, SEEDS.added, SEEDS.subtracted)
    return masks


@pytest.mark.parametrize("piece_mask_bytes", [1, 2**40], ids=["small_pieces", "whole_blocks"])
@pytest.mark.parametrize("delivery", ["early", "late", "never"])
def test_blocks_are_reported_once_and_only_when_unmasked(monkeypatch, piece_mask_bytes, delivery):
    monkeypatch.setattr(unmasking, "_MAX_PIECE_MASK_BYTES", piece_mask_bytes)
    words, expected = np.zeros(WORD_COUNT, np.uint32), expand_masks(0, WORD_COUNT)
    reported_blocks = []

    def record_block(index):
        block = slice(index * BLOCK_VALUES, (index + 1) * BLOCK_VALUES)
        reported_blocks.append((index, np.array_equal(words[block], expected[block])))

    def deliver_ranges():
        for start, stop in ranges:
            queue.deliver_masks(start, expand_masks(start, stop))

    queue = PieceQueue(words, SEEDS, record_block)
    ranges = [queue.delegate_range(), queue.delegate_range()]
    if delivery == "early":
        deliver_ranges()
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda _: queue.process_locally(), range(4)))
    if delivery == "late":
        deliver_ranges()
        queue.process_locally()

    assert sorted(reported_blocks) == [(index, True) for index in range(7)]
    assert np.array_equal(words, expected)


def test_delivered_masks_are_used_instead_of_local_expansion():
    words = np.zeros(WORD_COUNT, np.uint32)
    queue = PieceQueue(words, SEEDS, lambda index: None)
    start, stop = queue.delegate_range()

    queue.deliver_masks(start, np.ones(stop - start, np.uint32))
    queue.process_locally()

    assert (words[start:stop] == 1).all()
    assert np.array_equal(words[stop:], expand_masks(stop, WORD_COUNT))


@pytest.mark.parametrize("seed", range(4))
def test_only_the_uploaded_ranges_are_unmasked(seed):
    generator, word_offset = np.random.default_rng(seed), 1000 * seed
    bounds = np.sort(generator.choice(WORD_COUNT + 2 * word_offset, 12, replace=False)).tolist()
    ranges = list(zip(bounds[::2], bounds[1::2], strict=True))
    expected = np.zeros(WORD_COUNT + 2 * word_offset, np.uint32)
    for start, stop in ranges:
        expected[start:stop] = expand_masks(start, stop)
    words, block_indexes = np.zeros(WORD_COUNT, np.uint32), []

    PieceQueue(words, SEEDS, block_indexes.append, word_offset, ranges).process_locally()

    assert np.array_equal(words, expected[word_offset:][:WORD_COUNT])
    assert block_indexes == list(range(7))


@pytest.mark.parametrize(
    ("is_ahead", "expected_indexes"),
    [(False, [1, 2, 0, 3, 4, 5, 6]), (True, [0, 1, 3, 4, 2, 5, 6])],
)
def test_silent_peer_delays_its_block_by_a_quarter_of_the_vector(is_ahead, expected_indexes):
    block_indexes = []
    queue = PieceQueue(np.zeros(WORD_COUNT, np.uint32), SEEDS, block_indexes.append)
    start, stop = queue.delegate_range(BLOCK_VALUES, is_ahead=is_ahead)

    queue.process_locally()

    assert block_indexes == expected_indexes
    assert not queue.deliver_masks(start, expand_masks(start, stop))


def test_peer_serves_only_its_first_requests_while_the_words_are_prepared(monkeypatch):
    monkeypatch.setattr(unmasking, "_MIN_DISTRIBUTED_MASK_BYTES", 0)
    words, requests = np.zeros(WORD_COUNT, np.uint32), []

    async def serve_request(*arguments, body):
        requests.append(request := decode(body, unmasking._MaskRequest))
        return expand_masks(request.start, request.stop).tobytes()

    async def prepare_words():
        await asyncio.sleep(0.01)
        assert len(requests) == unmasking._REQUESTS_PER_NODE
        assert not words.any()
        words[:] = 1

    peers = Mock(distances=Distances(), client=SimpleNamespace(request=serve_request))
    peers.list_other_nodes.return_value = [SimpleNamespace(name="peer", host="other-host")]
    with ThreadPoolExecutor(2) as pool:
        services, ranges = Mock(peers=peers, compute_pool=pool), [(0, WORD_COUNT)]
        asyncio.run(remove_masks(services, words, SEEDS, ranges, prepare_words=prepare_words))

    assert np.array_equal(words, expand_masks(0, WORD_COUNT) + 1)
