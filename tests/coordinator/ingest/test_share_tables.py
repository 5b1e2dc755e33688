from secagg.coordinator.ingest.checkpoints import plan_share_table
from secagg.protocol.rounds.state import ShareTableRef
from secagg.protocol.wire import BlobRef, encode, list_positions, pack_positions, unpack_flags


def test_one_checkpoint_for_each_upload_keeps_the_state_small_and_every_bundle_once():
    sample_size, tables = 8000, []
    for position in range(3000):
        tables, positions = plan_share_table(tables, [position], sample_size)
        tables.append(
            ShareTableRef(pack_positions(positions, sample_size), BlobRef(1, bytes(32), 1))
        )
        assert len(encode(tables)) < 32 * 1024

    senders = [list_positions(unpack_flags(table.senders, sample_size)) for table in tables]
    assert sorted(position for group in senders for position in group) == list(range(3000))
