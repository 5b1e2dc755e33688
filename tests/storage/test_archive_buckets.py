"""The archive's configuration, and its reads and writes against two real S3 servers."""

import asyncio
import contextlib
import json
import socket
import traceback
from types import SimpleNamespace

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from secagg.errors import ConfigurationError
from secagg.protocol.wire import create_blob_ref
from secagg.storage.archive import destination
from secagg.storage.archive.buckets import BucketLoader, LostBlobError
from secagg.storage.archive.config import read_archive_config
from secagg.storage.archive.destination import BadObjectError, DestinationError
from tests.support.s3 import S3Server, write_archive_config

DATA = bytes(range(256)) * 10_000
BLOB = create_blob_ref(7, DATA)
SECRET = "secret-value"
FIRST = {
    "name": "first",
    "endpoint": "https://127.0.0.1:1",
    "bucket": "bucket",
    "access_key_id": SECRET,
    "secret_access_key": SECRET,
}
SECOND = FIRST | {"name": "second", "endpoint": "https://127.0.0.1:2"}


@pytest.fixture(scope="module")
def running_servers(tmp_path_factory):
    path = tmp_path_factory.mktemp("s3")
    with S3Server(path / "first") as first, S3Server(path / "second") as second:
        yield first, second


@pytest.fixture
def servers(running_servers):
    yield running_servers
    for server in running_servers:
        server.resume()
        server.delete_objects()


def open_buckets(path, servers, federation_id="federation", **changes):
    write_archive_config(path, [server.describe_destination(**changes) for server in servers])
    node = SimpleNamespace(path=path, config=SimpleNamespace(federation_id=federation_id))
    return asyncio.run(BucketLoader(node).load_buckets())


async def load_data():
    return DATA


async def refuse_copy():
    raise LostBlobError("no other copy")


def store_blob(buckets, load_copy=load_data):
    return asyncio.run(buckets.store_blob("job", BLOB, load_copy)).written_count


@pytest.mark.parametrize(
    ("destinations", "expected_message"),
    [
        pytest.param([FIRST], "1 destination.s., expected at least 2", id="one_destination"),
        pytest.param([FIRST, FIRST | {"name": "b", "bucket": "b"}], "one endpoint", id="same_host"),
        pytest.param(
            [FIRST, SECOND, FIRST | {"name": "c"}], "same endpoint, bucket", id="same_url"
        ),
        pytest.param([FIRST, SECOND | {"name": "first"}], "one name", id="same_name"),
        pytest.param([FIRST, SECOND | {"endpoint": "http://127.0.0.1"}], "allow_http", id="http"),
        pytest.param([FIRST, SECOND | {"endpoint": ""}], r"\[1\].endpoint", id="no_endpoint"),
        pytest.param(
            [FIRST, SECOND | {"endpoint": f"https://a:{SECRET}@127.0.0.1"}],
            "without a path or credentials",
            id="password_in_endpoint",
        ),
        pytest.param([FIRST, SECOND | {"access_key_id": ""}], "access_key_id", id="no_key"),
        pytest.param(
            [FIRST, SECOND | {"secret_access_key": f"{SECRET}\n"}], "secret_access", id="newline"
        ),
        pytest.param([FIRST, SECOND | {SECRET: ""}], "unknown field", id="secret_as_key"),
        pytest.param(
            [FIRST, SECOND | {"buckets": ""}], r"destinations\[1\] .* bucket, ", id="misspelled_key"
        ),
        pytest.param([FIRST, SECOND | {"prefix": "a/../b"}], "prefix", id="relative_prefix"),
        pytest.param([FIRST, SECOND | {"proxy": SECRET}], "proxy", id="invalid_proxy"),
    ],
)
def test_invalid_config_is_refused_without_its_values(tmp_path, destinations, expected_message):
    with pytest.raises(ConfigurationError, match=expected_message) as error:
        read_archive_config(write_archive_config(tmp_path, destinations))

    assert SECRET not in "".join(traceback.format_exception(error.value))


def test_invalid_prefix_is_explained_without_a_regular_expression(tmp_path):
    path = write_archive_config(tmp_path, [FIRST, SECOND | {"prefix": "pilot data"}])

    with pytest.raises(ConfigurationError, match="prefix") as error:
        read_archive_config(path)

    assert "regex" not in str(error.value)


def test_config_is_private(tmp_path):
    path = write_archive_config(tmp_path, [FIRST, SECOND])
    assert SECRET not in repr(read_archive_config(path))

    path.chmod(0o644)

    with pytest.raises(ConfigurationError, match="chmod 600"):
        read_archive_config(path)


@settings(derandomize=True, deadline=None, suppress_health_check=list(HealthCheck))
@given(
    key=st.sampled_from([*FIRST, "prefix", "proxy", "region", "allow_http"]),
    value=st.text() | st.text("[]:/@.%1a", max_size=9).map("https://".__add__) | st.integers(),
    size=st.none() | st.integers(0, 300),
)
def test_any_config_is_accepted_or_refused_with_a_clear_error(tmp_path, key, value, size):
    path = write_archive_config(tmp_path, [])
    path.write_text(json.dumps({"destinations": [FIRST, SECOND | {key: value}]})[:size])

    try:
        assert len({item.url for item in read_archive_config(path).destinations}) == 2
    except ConfigurationError as error:
        assert "archive.json" in str(error)
        assert SECRET not in str(error)


def test_object_is_created_once_and_never_overwritten(tmp_path, servers):
    buckets = open_buckets(tmp_path, servers, prefix="a/b")

    assert (store_blob(buckets), store_blob(buckets)) == (2, 0)
    asyncio.run(buckets.destinations[0].write_blob("job", BLOB, b"other bytes"))

    for server in servers:
        assert server.list_keys() == [f"a/b/federation/job/7-{BLOB.digest.hex()}"]
        assert server.read_blob(BLOB) == DATA
        assert server.list_socket_hosts() <= {"127.0.0.1", "::1"}


def test_object_above_the_limit_of_one_request_is_written_in_parts(tmp_path, servers, monkeypatch):
    monkeypatch.setattr("secagg.storage.archive.destination._MAX_PUT_BYTES", 2**20)
    monkeypatch.setattr("secagg.storage.archive.destination._PART_BYTES", 5 * 2**20)
    blob = create_blob_ref(7, data := bytes(6 * 2**20))
    destination = open_buckets(tmp_path, servers).destinations[0]

    asyncio.run(destination.write_blob("job", blob, data))

    [item] = servers[0].open_store().list().collect()
    assert item["e_tag"].strip('"').endswith("-2")
    assert asyncio.run(destination.read_blob("job", blob)) == data


def test_single_remaining_destination_is_only_readable(tmp_path, servers):
    store_blob(open_buckets(tmp_path, servers))
    write_archive_config(tmp_path, [servers[1].describe_destination()])
    config = SimpleNamespace(federation_id="federation")
    loader = BucketLoader(SimpleNamespace(path=tmp_path, config=config))

    buckets = asyncio.run(loader.load_buckets(is_read_only=True))

    assert asyncio.run(buckets.read_blob("job", BLOB)) == DATA
    with pytest.raises(ConfigurationError, match="expected at least 2"):
        asyncio.run(loader.load_buckets())


def test_further_bucket_may_share_an_endpoint(tmp_path):
    sibling = FIRST | {"name": "third", "bucket": "other"}

    path = write_archive_config(tmp_path, [FIRST, SECOND, sibling])
    assert len(read_archive_config(path).destinations) == 3
    path = write_archive_config(tmp_path, [FIRST, sibling])
    assert len(read_archive_config(path, is_read_only=True).destinations) == 2


def test_federations_and_jobs_in_one_bucket_have_separate_objects(tmp_path, servers):
    store_blob(buckets := open_buckets(tmp_path, servers))
    other_buckets = open_buckets(tmp_path, servers, "other")

    assert list(asyncio.run(buckets.destinations[0].list_sizes("job")).values()) == [BLOB.size]
    assert asyncio.run(buckets.destinations[0].list_sizes("jo")) == {}
    assert asyncio.run(other_buckets.destinations[0].list_sizes("job")) == {}


@pytest.mark.parametrize("fault", ["corrupt", "truncated", "missing", "first_block", "last_block"])
def test_damaged_object_is_bypassed_and_repaired_from_the_other(tmp_path, servers, fault):
    store_blob(buckets := open_buckets(tmp_path, servers))

    def damage_object(server):
        if fault == "corrupt":
            server.overwrite_blob(BLOB)
        elif fault.endswith("block"):
            server.corrupt_blob(BLOB, 100 if fault == "first_block" else -1)
        elif fault == "truncated":
            server.open_store().put(server.list_keys()[0], DATA[:-1])
        else:
            server.delete_objects()

    damage_object(servers[0])
    reports = []
    assert asyncio.run(buckets.read_blob("job", BLOB, lambda: reports.append(1))) == DATA
    assert reports
    assert store_blob(buckets, refuse_copy) == 1
    assert servers[0].read_blob(BLOB) == DATA

    for server in servers:
        damage_object(server)
    with pytest.raises(LostBlobError, match=r"in destination first; .* in destination second"):
        asyncio.run(buckets.read_blob("job", BLOB))


@pytest.mark.parametrize("stored_data", [None, DATA[::-1]], ids=["dropped", "corrupted"])
def test_acknowledged_write_counts_only_after_its_read_back(tmp_path, servers, stored_data):
    buckets = open_buckets(tmp_path, servers)
    write_blob = buckets.destinations[1].write_blob

    async def write_wrongly(job, blob, data, **options):
        if stored_data is not None:
            await write_blob(job, blob, stored_data, **options)

    buckets.destinations[1].write_blob = write_wrongly

    with pytest.raises(BadObjectError, match="in destination second"):
        store_blob(buckets)


def test_destination_that_cannot_be_repaired_blocks_no_other(tmp_path, servers):
    write_archive_config(
        tmp_path,
        [servers[0].describe_destination(bucket="absent"), servers[1].describe_destination()],
    )
    node = SimpleNamespace(path=tmp_path, config=SimpleNamespace(federation_id="federation"))

    with pytest.raises(DestinationError, match="first: the bucket does not exist"):
        store_blob(asyncio.run(BucketLoader(node).load_buckets()))

    assert servers[1].read_blob(BLOB) == DATA


@pytest.mark.parametrize("offset", [0, 60, -1], ids=["header", "metadata", "data"])
def test_small_object_with_a_damaged_metadata_file_is_repaired(tmp_path, servers, offset):
    blob, buckets = create_blob_ref(7, DATA[:1000]), open_buckets(tmp_path, servers)

    async def load_copy():
        return DATA[:1000]

    asyncio.run(buckets.store_blob("job", blob, load_copy))
    servers[0].corrupt_blob(blob, offset)

    assert asyncio.run(buckets.store_blob("job", blob, refuse_copy)).written_count == 1
    assert servers[0].read_blob(blob) == DATA[:1000]


def test_hung_destination_is_bypassed_and_is_no_evidence_of_a_loss(tmp_path, servers, monkeypatch):
    store_blob(buckets := open_buckets(tmp_path, servers))
    servers[0].pause()

    monkeypatch.setattr(destination, "STALL_SECONDS", 3600.0)
    assert asyncio.run(buckets.read_blob("job", BLOB)) == DATA
    assert buckets.destinations[0].name == "second"

    servers[1].delete_objects()
    monkeypatch.setattr(destination, "STALL_SECONDS", 1.0)
    with pytest.raises(DestinationError, match="destination first: the request timed out"):
        asyncio.run(buckets.read_blob("job", BLOB))


@pytest.mark.parametrize(
    ("changes", "expected_message"),
    [
        ({"secret_access_key": SECRET}, "status 403, so check the credentials"),
        ({"access_key_id": SECRET}, "status 403, so check the credentials"),
        ({"session_token": SECRET}, "status 40[03]"),
        ({"bucket": "absent"}, "the bucket does not exist"),
    ],
    ids=["secret", "key_id", "token", "bucket"],
)
def test_refusal_names_its_cause_and_no_credential(tmp_path, servers, changes, expected_message):
    buckets = open_buckets(tmp_path, servers, **changes)
    first = buckets.destinations[0]
    operations = (first.check_access(), first.write_blob("job", BLOB, b""))

    for operation in (*operations, buckets.read_blob("job", BLOB)):
        with pytest.raises(DestinationError, match=expected_message) as error:
            asyncio.run(operation)
        text = "".join(traceback.format_exception(error.value))
        assert not any(item in text for item in (SECRET, servers[0].access_key_id))


def test_tls_destination_needs_a_trusted_certificate(tmp_path, servers):
    with S3Server(tmp_path / "secure", uses_tls=True) as secure:
        pair = (secure, servers[0])
        with pytest.raises(DestinationError, match="secure: its TLS certificate is not trusted"):
            store_blob(open_buckets(tmp_path, pair))
        servers[0].delete_objects()

        assert store_blob(open_buckets(tmp_path, pair, ca_file=str(secure.certificate_path))) == 2


def test_environment_selects_neither_a_host_nor_a_credential(tmp_path, servers, monkeypatch):
    """Every variable names a socket of this test, which must get no connection."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        for name in (
            *("AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_METADATA_ENDPOINT"),
            *("AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_ENDPOINT_URL_STS", "AWS_PROXY_URL"),
            *("HTTP_PROXY", "http_proxy", "ALL_PROXY"),
        ):
            monkeypatch.setenv(name, f"http://127.0.0.1:{listener.getsockname()[1]}")
        for name in ("NO_PROXY", "no_proxy"):
            monkeypatch.delenv(name, raising=False)
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"):
            monkeypatch.setenv(name, "wrong")
        monkeypatch.setenv("AWS_SKIP_SIGNATURE", "true")
        monkeypatch.setenv("AWS_CHECKSUM_ALGORITHM", "CRC32")
        monkeypatch.setenv("AWS_SERVER_SIDE_ENCRYPTION", "sse-c")

        assert store_blob(open_buckets(tmp_path, servers)) == 2

        listener.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            pytest.fail(f"unexpected connection from {listener.accept()[1]}")
