"""One bucket, through obstore. An object's key is `PREFIX/FEDERATION_ID/JOB/ATTEMPT-DIGEST`.

The key contains the digest, so two histories that write one key write the same bytes. A write
creates an object, or replaces one that a read has shown to be corrupt. Nothing is ever deleted.
"""

import asyncio
import contextlib
import re
from collections.abc import AsyncIterator
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np
from yarl import URL

from secagg.errors import ConfigurationError, UnavailableError
from secagg.protocol.wire import BlobRef, BytesLike, compute_digest
from secagg.storage.archive.config import DestinationConfig

if TYPE_CHECKING:
    from obstore.store import ClientConfig, S3Credential, S3Store

STALL_SECONDS = 10.0
_MIN_BYTES_PER_SECOND = 250e3
_CHUNK_BYTES = 2**20
_STATUS_PATTERN = re.compile(r"status(?: code)?: ([345][0-9][0-9])\b")
_CAUSE_BY_KEYWORD = {
    "NoSuchBucket": "the bucket does not exist",
    "RequestTimeTooSkewed": "its clock differs from this machine's",
    "InvalidCertificate": "its TLS certificate is not trusted",
    "ConnectionRefused": "it refuses the connection",
    "dns error": "its host name does not resolve",
    "TimedOut": "the request timed out",
}


class DestinationError(UnavailableError):
    """A request failed, so the state of the object is unknown."""


class BadObjectError(UnavailableError):
    """The destination has answered, and lacks the object or has other bytes."""

    def __init__(self, name: str, blob: BlobRef, *, is_corrupt: bool) -> None:
        condition = "corrupt" if is_corrupt else "missing"
        super().__init__(f"the object {get_object_name(blob)} is {condition} in destination {name}")
        self.is_corrupt = is_corrupt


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


def _create_store(config: DestinationConfig, federation_id: str, directory: Path) -> "S3Store":
    """obstore completes its arguments from the variables `AWS_*`, and asks the instance metadata
    service if it has no credentials. So every value that selects a host is explicit.
    """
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

    @contextlib.asynccontextmanager
    async def _guard_request(self, operation: str, size: int = 0) -> AsyncIterator[None]:
        """Bound the time, and replace obstore's exceptions, which no caller may see."""
        try:
            async with asyncio.timeout(STALL_SECONDS + size / _MIN_BYTES_PER_SECOND):
                yield
        except (BadObjectError, MemoryError):
            raise
        except Exception as error:
            raise DestinationError(
                f"cannot {operation} destination {self.name}: {_describe_error(error)}"
            ) from None

    async def check_access(self) -> None:
        async with self._guard_request("list"):
            await self._store.list_with_delimiter_async()

    async def list_sizes(self, job: str) -> dict[str, int]:
        """Return the size of each object of `job`, by `get_object_name`."""
        sizes: dict[str, int] = {}
        pages = self._store.list(job, chunk_size=1000)
        while True:
            async with self._guard_request("list"):
                page = await anext(pages, None)
            if page is None:
                return sizes
            sizes.update((item["path"].rpartition("/")[2], item["size"]) for item in page)

    async def read_blob(self, job: str, blob: BlobRef) -> memoryview:
        """Return verified bytes, or raise `BadObjectError` or `DestinationError`."""
        async with self._guard_request("read from", blob.size):
            try:
                async with asyncio.timeout(STALL_SECONDS):
                    result = await self._store.get_async(f"{job}/{get_object_name(blob)}")
            except FileNotFoundError as error:
                if "NoSuchBucket" in str(error):  # A wrong name is no evidence of a loss.
                    raise
                raise BadObjectError(self.name, blob, is_corrupt=False) from None
            if result.meta["size"] != blob.size:
                raise BadObjectError(self.name, blob, is_corrupt=True)
            buffer, offset = np.empty(blob.size, np.uint8).data, 0
            chunks = result.stream(min_chunk_size=_CHUNK_BYTES)
            while offset < blob.size:
                async with asyncio.timeout(STALL_SECONDS):
                    chunk = memoryview(await anext(chunks))
                buffer[offset : offset + len(chunk)] = chunk
                offset += len(chunk)
        if await asyncio.to_thread(compute_digest, buffer) != blob.digest:
            raise BadObjectError(self.name, blob, is_corrupt=True)
        return buffer.toreadonly()

    async def write_blob(
        self, job: str, blob: BlobRef, data: BytesLike, *, replaces_corrupt: bool = False
    ) -> None:
        """`data` must be verified. An object that another replica has just created is kept."""
        from obstore.exceptions import AlreadyExistsError

        async with self._guard_request("write to", blob.size):
            with contextlib.suppress(AlreadyExistsError):
                await self._store.put_async(
                    f"{job}/{get_object_name(blob)}",
                    memoryview(data),
                    mode="overwrite" if replaces_corrupt else "create",
                    use_multipart=False,
                )
