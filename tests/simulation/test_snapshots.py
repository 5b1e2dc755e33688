from secagg.configuration import NodeDirectory
from secagg.simulation.nodes.snapshots import copy_node_data, delete_changed_files


def read_files(directory):
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def test_rollback_restores_content_and_keeps_unchanged_inodes(tmp_path):
    node, snapshot = NodeDirectory(tmp_path / "node"), tmp_path / "snapshot"
    data = node.data_directory
    for directory in (node.blob_directory / "1", node.staging_directory):
        directory.mkdir(parents=True)
    (data / "blobs/1/model").write_bytes(b"model")
    (data / "anchor").write_bytes(b"anchor")
    with (data / "log").open("wb") as log_file:
        log_file.write(b"start")
        log_file.seek(2**21)
        log_file.write(b"after a hole")
        log_file.truncate(2**22)
    expected_files, anchor_status = read_files(data), (data / "anchor").stat()
    (data / "staging/upload").write_bytes(b"upload")

    copy_node_data(node, data, snapshot)
    (data / "log").write_bytes(b"later")
    (data / "blobs/1").rename(data / "blobs/2")
    delete_changed_files(data, snapshot)
    copy_node_data(node, snapshot, data)

    assert read_files(data) == expected_files
    assert (data / "blobs/1/model").samefile(snapshot / "blobs/1/model")
    assert (data / "anchor").stat().st_ctime_ns == anchor_status.st_ctime_ns
