"""The log reader against logs that etcd wrote, and against arbitrary bytes."""

from hypothesis import given, settings
from hypothesis import strategies as st

from secagg.cluster.etcd_wal import read_log_position
from secagg.cluster.guarded_disk import GuardedDisk
from tests.support.replica_group import create_replicas, start_replicas, wait_until


def test_position_equals_the_one_that_etcd_reports_across_segments(tmp_path):
    async def write_two_segments(store):
        for _ in range(70):
            await store.commit({}, {"key": bytes(1_000_000)})

    def has_reported_position():
        status = replica.call_gateway(lambda g: g.call_method("maintenance/status", {}))
        expected_position = (int(status["raftTerm"]), int(status["raftIndex"]))
        return read_log_position(etcd_directory) == expected_position

    with create_replicas(tmp_path) as replicas:
        replica = replicas[0]
        etcd_directory = GuardedDisk(replica.directory).etcd_directory
        assert read_log_position(etcd_directory) is None
        start_replicas(*replicas)
        wait_until(has_reported_position, "the position matches in the first segment")
        replica.call_store(write_two_segments)
        wait_until(has_reported_position, "the position matches in a later segment")
        assert len(list(etcd_directory.glob("member/wal/*.wal"))) > 1


def encode_frame(record):
    return len(record).to_bytes(8, "little") + record


@settings(derandomize=True, deadline=None)
@given(st.binary(max_size=80), st.booleans())
def test_arbitrary_tail_never_hides_the_log_or_raises(tmp_path_factory, tail, is_framed):
    path = tmp_path_factory.mktemp("etcd")
    (path / "member/wal").mkdir(parents=True)
    entry_of_term_3_index_300 = bytes.fromhex("0802 1001 1a07 0800 1003 18ac02")
    data = encode_frame(entry_of_term_3_index_300) + (encode_frame(tail) if is_framed else tail)
    (path / "member/wal/0-0.wal").write_bytes(data)
    assert read_log_position(path) == (3, 300)
