"""Writes to servers whose rules for PUT differ from MinIO's, and `archive check` on them."""

import asyncio

import numpy as np
import pytest
from safetensors.numpy import save_file

from secagg.protocol.wire import create_blob_ref
from secagg.storage.archive.config import DestinationConfig
from secagg.storage.archive.destination import BadObjectError, Destination, DestinationError
from tests.storage.test_archive_buckets import DATA, open_buckets, store_blob
from tests.support.commands import read_error_output, run_command
from tests.support.mock_s3 import MockS3Server
from tests.support.s3 import write_archive_config


@pytest.mark.parametrize("supports_condition", [True, False])
@pytest.mark.parametrize("needs_checksum", [True, False], ids=["object_lock", "no_checksums"])
def test_writes_use_the_headers_that_the_server_accepts(
    tmp_path, supports_condition, needs_checksum
):
    statuses = []

    def get_put_status(headers):
        status = 200 if ("x-amz-checksum-sha256" in headers) == needs_checksum else 400
        statuses.append(501 if "If-None-Match" in headers and not supports_condition else status)
        return statuses[-1]

    with MockS3Server("east", get_put_status) as east, MockS3Server("west") as west:
        assert store_blob(buckets := open_buckets(tmp_path, [east, west])) == 2
        [key] = east.objects
        statuses.clear()
        east.objects[key] = b"corrupt"
        assert store_blob(buckets) == 1
        east.objects.clear()
        assert store_blob(buckets) == 1

    assert east.objects == {key: DATA}
    assert statuses == [200, 200]


def test_check_refuses_a_destination_that_stores_nothing_intact(node_path):
    with MockS3Server("east", lambda headers: 403) as east, MockS3Server("west") as west:
        write_archive_config(node_path, [item.describe_destination() for item in (east, west)])
        west.corrupts_writes = True
        output = read_error_output("archive", "check", node_path)
        assert "cannot write to destination east" in output
        assert "corrupt in destination west" in output

        east.get_put_status, west.corrupts_writes = lambda headers: 200, False
        assert "east, west answer" in run_command("archive", "check", node_path).stdout


@pytest.fixture
def node_path(tmp_path):
    save_file({"weight": np.zeros(2, np.float32)}, model_path := tmp_path / "model.safetensors")
    run_command("init", tmp_path / "f", "--model", model_path, "--sites", 3, "--replicas", 1)
    return tmp_path / "f/coordinators/replica-1"


def test_server_whose_404_has_no_body_can_report_a_missing_object(tmp_path):
    with MockS3Server("east") as server:
        server.error_response = 404, b""
        destination = Destination(DestinationConfig(**server.describe_destination()), "f", tmp_path)

        with pytest.raises(BadObjectError, match="missing"):
            asyncio.run(destination.read_blob("default", create_blob_ref(1, DATA)))


@pytest.mark.parametrize(
    ("status", "body", "expected_cause"),
    [
        (400, b"<Error><Code>AuthorizationHeaderMalformed</Code></Error>", "another region"),
        (301, b"<Error><Code>PermanentRedirect</Code></Error>", "another region"),
        (403, b"<Error><Code>InvalidObjectState</Code></Error>", "lifecycle rule"),
        (404, b"no such route", "HTTP status 404"),
    ],
)
def test_refused_read_names_its_cause_and_is_no_loss(tmp_path, status, body, expected_cause):
    with MockS3Server("east") as server:
        server.error_response = status, body
        destination = Destination(DestinationConfig(**server.describe_destination()), "f", tmp_path)

        with pytest.raises(DestinationError, match=expected_cause):
            asyncio.run(destination.read_blob("default", create_blob_ref(1, DATA)))
