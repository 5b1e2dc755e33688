"""The layout and the JSON configuration file of node, site and operator directories."""

import json
import re
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec

from secagg.errors import ConfigurationError
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.messages import Endpoint
from secagg.protocol.settings import Settings
from secagg.protocol.wire import Document

CONFIG_FORMAT_VERSION = 1
"""Of the JSON files. It is independent of the wire format."""
NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")
"""Site IDs and node names: safe as a file name, a URL segment and a certificate name."""
MAX_WORKER_COUNT = 256
MAX_TEXT_FILE_BYTES = 256 * 2**20
"""Enough for a roster of a million sites."""

Port = Annotated[int, msgspec.Meta(ge=1, le=65_535)]


class Config(Document, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: int = CONFIG_FORMAT_VERSION
    federation_id: str
    authority_key: Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
    """The Ed25519 public key that signs rosters and policies."""


class Ports(Document, frozen=True, kw_only=True, forbid_unknown_fields=True):
    site: Port
    """Workers, for sites and operators. The only port that must be public."""
    peer: Port
    """Workers, for other nodes: blobs, mirrored uploads and unmasking."""
    core: Port
    """The core process: the round driver and the partial sum."""
    supervisor: Port
    etcd_client: Port
    etcd_peer: Port


class NodeAddress(Document, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: str
    host: str
    ports: Ports

    @property
    def endpoint(self) -> Endpoint:
        return Endpoint(self.name, self.host, self.ports.site)


class MonitoringAddress(Document, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Plain HTTP without authentication, for /metrics, /healthz and /readyz."""

    host: Annotated[str, msgspec.Meta(min_length=1)] = "127.0.0.1"
    port: Port = 9843


class NodeConfig(Config, frozen=True, kw_only=True):
    address: NodeAddress
    """The address that this node advertises. A node that is not in `replicas` is an aggregator."""
    replicas: tuple[NodeAddress, ...]
    listen_host: str
    listen_ports: Ports
    """Differs from `address.ports` behind port forwarding."""
    worker_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_WORKER_COUNT)] | None = None
    """None selects a count from the cores, the sample size and the model size."""
    monitoring: MonitoringAddress | None = None

    @property
    def name(self) -> str:
        return self.address.name

    @property
    def is_replica(self) -> bool:
        return any(replica.name == self.name for replica in self.replicas)


class ClientConfig(Config, frozen=True, kw_only=True):
    """Configuration of a site, or of an operator (`name` is then the operator's name)."""

    name: str
    endpoints: tuple[Endpoint, ...]


class Genesis(Document, frozen=True, kw_only=True):
    """The state of a new cluster, encoded by `wire.encode`. The model and the roster that it names
    are blobs in every replica's data directory."""

    manifest: bytes
    signed_policy: bytes
    signed_roster: bytes
    settings: Settings


ConfigT = TypeVar("ConfigT", bound=Config)


def encode_config(config: Config) -> bytes:
    return msgspec.json.format(msgspec.json.encode(config)) + b"\n"


def read_text_file(path: Path, encoding_name: str = "UTF-8") -> str:
    """Read a file that a user may have saved. `encoding_name` is UTF-8 in their editor's terms."""
    if (size := path.stat().st_size) > MAX_TEXT_FILE_BYTES:
        raise ConfigurationError(
            f"{path} has {size} bytes, expected a text file of at most {MAX_TEXT_FILE_BYTES}"
        )
    try:
        return path.read_text(encoding="utf-8-sig")
    except UnicodeDecodeError as error:
        line_number = error.object.count(b"\n", 0, error.start) + 1
        raise ConfigurationError(
            f'{path}: line {line_number} is not UTF-8 text; save the file as "{encoding_name}"'
        ) from None


def read_config(path: Path, config_type: type[ConfigT]) -> ConfigT:
    try:
        # Unlike msgspec, json names the line and the column of a syntax error.
        config = msgspec.convert(json.loads(read_text_file(path)), config_type, str_keys=True)
    except OSError as error:
        raise ConfigurationError(
            f"cannot read {path}: {error.strerror}; pass a directory that `secagg init` created"
        ) from None
    except (ValueError, msgspec.ValidationError) as error:
        raise ConfigurationError(f"invalid configuration in {path}: {error}") from None
    if config.format_version != CONFIG_FORMAT_VERSION:
        raise ConfigurationError(
            f"{path} has format_version={config.format_version}, expected {CONFIG_FORMAT_VERSION}; "
            "upgrade secagg"
        )
    return config


def format_url(host: str, port: int) -> str:
    return f"https://[{host}]:{port}" if ":" in host else f"https://{host}:{port}"


def get_job_directory(directory: Path, job: str) -> Path:
    """Return the directory in which `job` has what `directory` holds for the default job."""
    return directory if job == DEFAULT_JOB else directory / "jobs" / job


def list_stored_jobs(directory: Path) -> list[str]:
    """Return the default job, and each other one that has a directory in `directory`."""
    return [DEFAULT_JOB, *sorted(path.name for path in directory.glob("jobs/*/"))]


@dataclass(frozen=True)
class CredentialDirectory:
    path: Path

    @property
    def key_path(self) -> Path:
        return self.path / "key.pem"

    @property
    def certificate_path(self) -> Path:
        return self.path / "certificate.pem"

    @property
    def node_ca_path(self) -> Path:
        """The CA of node certificates. etcd and the node-to-node ports trust only this one."""
        return self.path / "node-ca.pem"

    @property
    def revocation_directory(self) -> Path:
        """Outside `data_directory`, so that a restore undoes no revocation."""
        return self.path / "revocations"

    @property
    def data_directory(self) -> Path:
        """Everything that changes at run time, except the certificate and the revocations."""
        return self.path / "data"

    def get_job_directory(self, job: str) -> Path:
        return get_job_directory(self.data_directory, job)


@dataclass(frozen=True)
class NodeDirectory(CredentialDirectory):
    @property
    def config_path(self) -> Path:
        return self.path / "node.json"

    @cached_property
    def config(self) -> NodeConfig:
        return read_config(self.config_path, NodeConfig)

    @property
    def client_ca_path(self) -> Path:
        """The CA of site and operator certificates."""
        return self.path / "client-ca.pem"

    @property
    def genesis_path(self) -> Path:
        return self.path / "genesis.bin"

    @property
    def successor_marker_path(self) -> Path:
        """With this file, a single replica serves only after `restore` or `recover`."""
        return self.path / "requires-restore"

    @property
    def blob_directory(self) -> Path:
        return self.data_directory / "blobs"

    @property
    def ledger_directory(self) -> Path:
        return self.data_directory / "ledger"

    def get_catch_up_directory(self, job: str = DEFAULT_JOB) -> Path:
        return self.get_job_directory(job) / "catch-ups"

    @property
    def staging_directory(self) -> Path:
        return self.data_directory / "staging"

    @property
    def sqlite_path(self) -> Path:
        return self.data_directory / "store.sqlite"


@dataclass(frozen=True)
class ClientDirectory(CredentialDirectory):
    """A site's or an operator's directory. A site's TLS key is its Ed25519 identity key."""

    @property
    def config_path(self) -> Path:
        return self.path / "client.json"

    @cached_property
    def config(self) -> ClientConfig:
        return read_config(self.config_path, ClientConfig)
