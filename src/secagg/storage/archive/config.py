"""A replica's `archive.json`, which names the buckets and holds their credentials.

The file is outside the data directory, and no other node, ledger entry or backup gets its content.
No message of this module repeats a value of the file.
"""

import json
import re
import stat
from pathlib import Path
from typing import Annotated

import msgspec
from yarl import URL

from secagg.configuration import NodeDirectory, read_text_file
from secagg.errors import ConfigurationError

MIN_DESTINATION_COUNT = 2
"""Once the replicas have deleted a file, a single destination would hold its only copy."""

_Name = Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9][A-Za-z0-9._-]{0,62}\Z")]
_Prefix = Annotated[str, msgspec.Meta(pattern=r"\A([\w-][\w.-]*(/[\w-][\w.-]*)*)?\Z")]
_Credential = Annotated[str, msgspec.Meta(pattern=r"\A[!-~]+\Z")]
_RULES_BY_FIELD = {
    **dict.fromkeys(
        ("name", "bucket", "region"),
        "a letter or a digit, and then at most 62 letters, digits, dots, hyphens or underscores",
    ),
    "prefix": "names of letters, digits, dots, hyphens or underscores, which begin with no dot, "
    "and are separated by single slashes",
    **dict.fromkeys(
        ("access_key_id", "secret_access_key", "session_token"),
        "one or more printable ASCII characters, without spaces",
    ),
}


class DestinationConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: _Name
    """Messages use it instead of the address, because every site can read the status."""
    endpoint: str
    bucket: _Name
    access_key_id: _Credential
    secret_access_key: _Credential
    session_token: _Credential | None = None
    region: _Name = "us-east-1"
    prefix: _Prefix = ""
    ca_file: str | None = None
    """Further root certificates. A relative path starts at the node directory."""
    proxy: str | None = None
    allow_http: bool = False

    def __repr__(self) -> str:
        return f"DestinationConfig(name={self.name!r})"

    @property
    def origin(self) -> str:
        return str(URL(self.endpoint).origin())

    @property
    def url(self) -> str:
        return f"{self.origin}/{self.bucket}/{self.prefix}"


class ArchiveConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    destinations: tuple[DestinationConfig, ...]
    max_mbps: Annotated[float, msgspec.Meta(ge=0.001)] = 200.0
    """The mean rate of this replica's background transfers, which share the link with rounds."""


def get_config_path(node: NodeDirectory) -> Path:
    return node.path / "archive.json"


def read_archive_config(path: Path, *, is_read_only: bool = False) -> ArchiveConfig:
    """One destination suffices with `is_read_only`, as after the removal of a lost provider."""
    try:
        if path.stat().st_mode & (stat.S_IROTH | stat.S_IWOTH):
            raise ConfigurationError(f"{path.name} is open to all users; run `chmod 600` on it")
        config = msgspec.convert(json.loads(read_text_file(path)), ArchiveConfig)
    except OSError as error:
        raise ConfigurationError(f"cannot read {path.name}: {error.strerror}") from None
    except (ValueError, msgspec.ValidationError) as error:
        raise ConfigurationError(f"{path.name} is invalid: {_describe_error(error)}") from None
    for index, destination in enumerate(config.destinations):
        if cause := _describe_invalid_address(destination):
            raise ConfigurationError(f"{path.name} is invalid: destinations[{index}].{cause}")
    count = len(config.destinations)
    if count < (1 if is_read_only else MIN_DESTINATION_COUNT):
        raise ConfigurationError(
            f"{path.name} has {count} destination(s), expected at least {MIN_DESTINATION_COUNT}"
        )
    if is_read_only:
        return config
    if len({item.name for item in config.destinations}) < count:
        raise ConfigurationError(f"{path.name} has two destinations with one name")
    if len({item.origin for item in config.destinations}) < MIN_DESTINATION_COUNT:
        raise ConfigurationError(
            f"{path.name} has all destinations at one endpoint, expected at least "
            f"{MIN_DESTINATION_COUNT} independent ones"
        )
    if len({item.url for item in config.destinations}) < count:
        raise ConfigurationError(
            f"{path.name} has two destinations with the same endpoint, bucket and prefix"
        )
    return config


def _describe_error(error: Exception) -> str:
    message = str(error)
    if "unknown field" in message:  # A credential without its key would be reported as its name.
        match = re.search(r"` - at `\$\.(destinations\[\d+\])`\Z", message)
        keys = ", ".join((DestinationConfig if match else ArchiveConfig).__struct_fields__)
        return f"{match[1] if match else 'the file'} has an unknown field, expected only {keys}"
    if match := re.search(r"matching regex .* - at `\$\.(.*\.(\w+))`\Z", message):
        return f"{match[1]} must be {_RULES_BY_FIELD[match[2]]}"
    return message


def _parse_http_url(text: str) -> URL | None:
    try:
        url = URL(text)
        is_valid = url.scheme in ("http", "https") and url.host and url.port
    except (ValueError, IndexError):
        return None
    return url if is_valid and url.path == "/" and not url.query_string + url.fragment else None


def _describe_invalid_address(destination: DestinationConfig) -> str | None:
    url = _parse_http_url(destination.endpoint)
    if url is None or url.user is not None or url.password is not None:
        return "endpoint must be https://HOST[:PORT], without a path or credentials"
    if url.scheme == "http" and not destination.allow_http:
        return "endpoint is not encrypted; use https, or set allow_http to true"
    if destination.proxy is not None and _parse_http_url(destination.proxy) is None:
        return "proxy must be an http or https URL without a path"
    return None
