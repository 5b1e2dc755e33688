"""One bucket, through obstore. An object's key is `PREFIX/FEDERATION_ID/JOB/ATTEMPT-DIGEST`.

The key contains the digest, so two histories that write one key write the same bytes. A write
creates an object, or replaces one that a read has not returned. No archived object is ever deleted.
"""

import asyncio
import contextlib
import os
import re
import secrets
from collections.abc import AsyncIterator
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Literal, NamedTuple

import numpy as np
from yarl import URL

from secagg.errors import ConfigurationError, UnavailableError
from secagg.protocol.wire import BlobRef, BytesLike, compute_digest, create_blob_ref
from secagg.storage.archive.config import DestinationConfig

if TYPE_CHECKING:
    from obstore.store import ClientConfig, S3Credential, S3Store

STALL_SECONDS = 10.0
_MIN_BYTES_PER_SECOND = 250e3
_CHUNK_BYTES = 2**20
_MAX_PUT_BYTES = 5 * 10**9
"""AWS refuses a larger object in one request."""
_PART_BYTES = 32 * 2**20
_PROBE_JOB = "_probe"
"""No job has this name."""
_ABSENT_BLOB = create_blob_ref(0, b"")
_STATUS_PATTERN = re.compile(r"status(?: code)?: ([345][0-9][0-9])\b")
_WRONG_REGION_CAUSE = "the bucket is in another region; correct region and endpoint"
_CAUSE_BY_KEYWORD = {
    "NoSuchBucket": "the bucket does not exist",
    "RequestTimeTooSkewed": "its clock differs from this machine's",
    "AuthorizationHeaderMalformed": _WRONG_REGION_CAUSE,
    "InvalidRegion": _WRONG_REGION_CAUSE,
    "BareRedirect": _WRONG_REGION_CAUSE,
    "InvalidObjectState": "a lifecycle rule has moved the object to a storage class that cannot be "
    "read; remove the rule, and restore the objects",
    "InvalidCertificate": "its TLS certificate is not trusted",
    "ConnectionRefused": "it refuses the connection",
    "dns error": "its host name does not resolve",
    "TimedOut": "the request timed out",
}


class DestinationError(UnavailableError):
    """A request failed, so the state of the object is unknown."""

    def __init__(self, message: str, *, is_timeout: bool = False, is_unsupported: bool = False):
        super().__init__(message)
        self.is_timeout = is_timeout
        self.is_unsupported = is_unsupported
        """Whether the server may accept the request with other headers."""


class BadObjectError(UnavailableError):
    """The destination serves reads, but does not return the bytes of this object."""

    def __init__(
        self,
        name: str,
        blob: BlobRef,
        condition: Literal["missing", "corrupt", "unreadable"],
        cause: Exception | None = None,
    ) -> None:
        message = f"the object {get_object_name(blob)} is {condition} in destination {name}"
        super().__init__(f"{cause}, so {message}" if cause else message)
        self.condition = condition


class ListedObject(NamedTuple):
    size: int
    modified_at: float
    """In Unix seconds, by the server's clock."""


class _PutHeaders(NamedTuple):
    has_condition: bool
    """Not every server supports it. It only saves a second version of an existing object."""
    has_checksum: bool
    """Object Lock requires it, and some servers refuse it."""


_PUT_HEADERS = [_PutHeaders(first, second) for first in (True, False) for second in (False, True)]


def get_object_name(blob: BlobRef) -> str:
    return f"{blob.attempt}-{blob.digest.hex()}"


def _describe_error(error: Exception) -> str:
    """Return only fixed text, because a server's answer can repeat the request's credentials."""
    if isinstance(error, TimeoutError):
        return "the request timed out"
    text = str(error)
    if cause := next((item for key, item in _CAUSE_BY_KEYWORD.items() if key in text), None):
        return cause
    if match := _STATUS_PATTERN.search(text):
        remark = ", so check the credentials" if match[1] in ("401", "403") else ""
        return f"it answers with HTTP status {match[1]}{remark}"
    return f"the request failed with {type(error).__name__}"


def _create_store(
    config: DestinationConfig, federation_id: str, directory: Path, *, has_checksum: bool = False
) -> "S3Store":
    """obstore completes its arguments from the variables `AWS_*`, and asks the instance metadata
    service if it has no credentials. So every value that selects a host is explicit.

    No argument can unset an option, so this deletes those variables. Nothing else in the process
    uses them, and restoring them would race with other threads.
    """
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        with contextlib.suppress(KeyError):
            del os.environ[name]
    try:
        from obstore.store import S3Store
    except ImportError:
        raise ConfigurationError('obstore is missing; run `pip install ".[archive]"`') from None

    def get_credential() -> "S3Credential":
        return {
            "access_key_id": config.access_key_id,
            "secret_access_key": config.secret_access_key,
            "token": config.session_token,
            "expires_at": None,
        }

    options: ClientConfig = {
        "allow_http": config.allow_http,
        "timeout": timedelta(days=1),  # Each request has a timeout for its size.
        # A proxy that excludes the only host is the only way to ignore the variables `*_PROXY`.
        "proxy_url": config.proxy or config.origin,
        "proxy_excludes": "" if config.proxy else URL(config.origin).raw_host or "",
    }
    try:
        if config.ca_file:
            options["root_certificate"] = (directory / config.ca_file).read_bytes()
        return S3Store(
            config.bucket,
            prefix=f"{config.prefix}/{federation_id}".lstrip("/"),
            endpoint=config.origin,
            aws_endpoint_url_s3=config.origin,
            region=config.region,
            virtual_hosted_style_request=False,
            s3_express=False,
            skip_signature=False,
            conditional_put="etag",
            config={"checksum_algorithm": "SHA256"} if has_checksum else {},
            credential_provider=get_credential,
            client_options=options,
            retry_config={"max_retries": 2, "retry_timeout": timedelta(seconds=STALL_SECONDS)},
        )
    except Exception as error:
        cause = f"ca_file: {error.strerror}" if isinstance(error, OSError) else type(error).__name__
        raise ConfigurationError(f"cannot open the destination {config.name}: {cause}") from None


class Destination:
    def __init__(self, config: DestinationConfig, federation_id: str, directory: Path) -> None:
        """This imports obstore and reads certificates, so call it outside the event loop."""
        self.name = config.name
        self.url = config.url
        self._store = _create_store(config, federation_id, directory)
        self._checksum_store = _create_store(config, federation_id, directory, has_checksum=True)
        self._put_headers = _PUT_HEADERS[0]
        """Those of the last write that the server has accepted."""

    @contextlib.asynccontextmanager
    async def _guard_request(self, operation: str, size: int = 0) -> AsyncIterator[None]:
        """Bound the time, and replace obstore's exceptions, which no caller may see."""
        try:
            async with asyncio.timeout(STALL_SECONDS + size / _MIN_BYTES_PER_SECOND):
                yield
        except (BadObjectError, MemoryError):
            raise
        except Exception as error:
            cause = _describe_error(error)
            raise DestinationError(
                f"cannot {operation} destination {self.name}: {cause}",
                is_timeout=cause == _CAUSE_BY_KEYWORD["TimedOut"],
                is_unsupported=cause.endswith(("status 400", "status 501")),
            ) from None

    async def check_access(self) -> None:
        async with self._guard_request("list"):
            await self._store.list_with_delimiter_async()

    async def check_round_trip(self) -> None:
        """Write a new object and read it back. It stays if the credentials permit no deletion."""
        blob = create_blob_ref(0, data := secrets.token_bytes(32))
        await self.write_blob(_PROBE_JOB, blob, data)
        try:
            await self.read_blob(_PROBE_JOB, blob)
        finally:
            with contextlib.suppress(DestinationError):
                async with self._guard_request("delete from"):
                    await self._store.delete_async(f"{_PROBE_JOB}/{get_object_name(blob)}")
        with contextlib.suppress(BadObjectError):  # An upload starts with such a read.
            await self._download_blob(_PROBE_JOB, _ABSENT_BLOB)

    async def list_objects(self, job: str) -> dict[str, ListedObject]:
        """Return the objects of `job`, by `get_object_name`."""
        objects: dict[str, ListedObject] = {}
        pages = self._store.list(job, chunk_size=1000)
        while True:
            async with self._guard_request("list"):
                page = await anext(pages, None)
            if page is None:
                return objects
            for item in page:
                name = item["path"].rpartition("/")[2]
                objects[name] = ListedObject(item["size"], item["last_modified"].timestamp())

    async def list_sizes(self, job: str) -> dict[str, int]:
        return {name: item.size for name, item in (await self.list_objects(job)).items()}

    async def read_blob(self, job: str, blob: BlobRef) -> memoryview:
        """Return verified bytes, or raise `BadObjectError` or `DestinationError`.

        A server with checksums answers a damaged object with an error, or ends the response early.
        That differs from an outage in that it still reports an absent key as missing.
        """
        try:
            return await self._download_blob(job, blob)
        except DestinationError as error:
            if not error.is_timeout:
                try:
                    await self._download_blob(job, _ABSENT_BLOB)
                except BadObjectError:
                    raise BadObjectError(self.name, blob, "unreadable", error) from None
                except DestinationError:
                    pass
            raise

    async def _download_blob(self, job: str, blob: BlobRef) -> memoryview:
        async with self._guard_request("read from", blob.size):
            try:
                async with asyncio.timeout(STALL_SECONDS):
                    result = await self._store.get_async(f"{job}/{get_object_name(blob)}")
            except FileNotFoundError as error:
                # A wrong bucket or a proxy's page is no loss, but a server may send no error code.
                has_body = not str(error).splitlines()[0].endswith("404 Not Found: ")
                if has_body and "NoSuchKey" not in str(error):
                    raise
                raise BadObjectError(self.name, blob, "missing") from None
            if result.meta["size"] != blob.size:
                raise BadObjectError(self.name, blob, "corrupt")
            buffer, offset = np.empty(blob.size, np.uint8).data, 0
            chunks = result.stream(min_chunk_size=_CHUNK_BYTES)
            while offset < blob.size:
                async with asyncio.timeout(STALL_SECONDS):
                    chunk = memoryview(await anext(chunks))
                buffer[offset : offset + len(chunk)] = chunk
                offset += len(chunk)
        if await asyncio.to_thread(compute_digest, buffer) != blob.digest:
            raise BadObjectError(self.name, blob, "corrupt")
        return buffer.toreadonly()

    async def write_blob(
        self, job: str, blob: BlobRef, data: BytesLike, *, replaces_corrupt: bool = False
    ) -> None:
        """`data` must be verified. An object that another replica has just created is kept.

        The first write finds the headers that the server accepts.
        """
        key, first_error = f"{job}/{get_object_name(blob)}", None
        candidates = dict.fromkeys(
            item._replace(has_condition=item.has_condition and not replaces_corrupt)
            for item in (self._put_headers, *_PUT_HEADERS)
        )
        for headers in candidates:
            try:
                await self._put_object(key, memoryview(data), headers)
            except DestinationError as error:
                if not error.is_unsupported:
                    raise
                first_error = first_error or error
            else:
                kept = self._put_headers._replace(has_checksum=headers.has_checksum)
                self._put_headers = kept if replaces_corrupt else headers
                return
        raise DestinationError(str(first_error))

    async def _put_object(self, key: str, data: memoryview, headers: _PutHeaders) -> None:
        from obstore.exceptions import AlreadyExistsError

        store = self._checksum_store if headers.has_checksum else self._store
        is_multipart = data.nbytes > _MAX_PUT_BYTES  # Such an upload cannot have a condition.
        async with self._guard_request("write to", data.nbytes):
            with contextlib.suppress(AlreadyExistsError):
                await store.put_async(
                    key,
                    data,
                    mode="create" if headers.has_condition and not is_multipart else "overwrite",
                    use_multipart=is_multipart,
                    chunk_size=_PART_BYTES,
                )
