"""The authority directory: the signing key, both CAs and the record of what was signed.

Invariant: a roster or policy is stored here before it is sent anywhere, so no serial number is
ever signed for two different documents, and the cluster is never ahead of this record.
"""

import contextlib
import secrets
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import asdict, replace

from secagg.administration.authority.keys import read_keys
from secagg.administration.authority.renewals import register_certificates
from secagg.administration.directories import FederationDirectory
from secagg.configuration import ClientConfig, NodeConfig
from secagg.errors import ConfigurationError, ProtocolError
from secagg.identity.certificates import (
    PUBLIC_FILE_MODE,
    compute_key_digest,
    decode_private_key,
    encode_certificate,
    encode_private_key,
    load_certificate,
    parse_subject,
    require_signing_key,
)
from secagg.identity.issuance import CertificateAuthority, get_issue_time_ns
from secagg.protocol import wire
from secagg.protocol.credentials import (
    Renewals,
    Revocation,
    sign_renewals,
    verify_renewals,
    verify_revocation,
)
from secagg.protocol.incarnation import INCARNATION_SIZE
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.membership import Policy, Roster, sign_document, verify_policy, verify_roster
from secagg.storage.files import (
    acquire_lock,
    delete_temporary_files,
    lock_directory,
    read_state_file,
    write_durably,
    write_state_file,
)

_STATE_FILE_NAME = "state.bin"


class NodeRecord(wire.Document, frozen=True):
    config: NodeConfig
    certificate: bytes | None = None
    """The newest certificate, as PEM; None until the node has enrolled, and once it is revoked."""
    earlier_serial_numbers: tuple[str, ...] = ()
    """Of the other certificates for the same key, in hexadecimal."""
    is_site_port_known: bool = True
    """False for a node that was adopted from a certificate without a port."""

    def remove_certificates(self) -> Self:
        return replace(self, certificate=None, earlier_serial_numbers=())


class JobRecord(wire.Document, frozen=True):
    """The fields of `AuthorityState` of which each further job has its own."""

    signed_policy: bytes
    policy_values: dict[str, bool | int | float | str | None]
    policy_digests: dict[int, bytes] = {}  # noqa: RUF012 - msgspec copies the default
    skipped_policy_serials: tuple[tuple[int, int], ...] = ()


class AuthorityState(wire.Document, frozen=True, kw_only=True):
    """What the authority has decided so far: the content of `authority/state.bin`.

    A decision returns a changed copy, which is stored before it is sent to the cluster. The
    `signed_` fields are the exact bytes that the cluster receives, and the properties verify and
    decode them. The digests and the skipped serials let a restored copy of this record detect that
    it has forked from the cluster's documents.
    """

    operator_config: ClientConfig
    genesis: bytes
    signed_roster: bytes
    signed_policy: bytes
    policy_values: dict[str, bool | int | float | str | None]
    """The policy keys that were set. The others are derived again after each roster change."""
    invited_sites: dict[str, str]
    """The organization of each site ID that `init` listed for later enrollment."""
    withdrawn_sites: frozenset[str] = frozenset()
    """The IDs of the sites that were revoked before they had enrolled."""
    nodes: dict[str, NodeRecord]
    operators: dict[str, bytes] = {}  # noqa: RUF012 - msgspec copies the default
    """The newest certificate of each unrevoked operator, as PEM."""
    site_expiries: dict[str, int] = {}  # noqa: RUF012
    """By site ID, the Unix seconds at which the newest certificate that this record issued ends."""
    signed_revocations: tuple[bytes, ...] = ()
    unsent_revocations: tuple[bytes, ...] = ()
    """The revocations of replicas that the cluster has not confirmed. Such a replica may still
    vote."""
    signed_renewals: bytes | None = None
    sufficient_renewals_digests: tuple[bytes | None, ...] = ()
    """The digests of earlier values of `signed_renewals` that lack no certificate that a holder
    waits for."""
    roster_digests: dict[int, bytes] = {}  # noqa: RUF012
    """The digests of the signed rosters from which this record descends, by serial number."""
    policy_digests: dict[int, bytes] = {}  # noqa: RUF012
    """The digests of the signed policies from which this record descends, by serial number."""
    skipped_policy_serials: tuple[tuple[int, int], ...] = ()
    """Open intervals of serial numbers. Only another copy of this record can have signed one within
    them."""
    signed_incarnation: bytes = b""
    """The latest incarnation that this record has signed, or empty before the first recovery."""
    earlier_site_keys: frozenset[bytes] | None = None
    """The site keys that 0.1.0 or 0.2.0 replaced, whose rosters list none. It is None until they
    are read from the cluster."""
    jobs: dict[str, JobRecord] = {}  # noqa: RUF012
    """The policy of each job but the default one, by name."""
    job: str = DEFAULT_JOB
    """Whose policy this object has. Only `select_job` changes it, and its result is not stored."""

    def select_job(self, job: str) -> Self:
        """Return the state on which a decision reads and changes the policy of `job`."""
        return self if job == DEFAULT_JOB else replace(self, job=job, **asdict(self.jobs[job]))

    def merge_job(self, selected: Self) -> Self:
        """Adopt the policy of a result of `select_job`."""
        record = JobRecord(
            selected.signed_policy,
            selected.policy_values,
            selected.policy_digests
            | {selected.policy.serial: wire.compute_digest(selected.signed_policy)},
            selected.skipped_policy_serials,
        )
        return replace(self, jobs={**self.jobs, selected.job: record})

    def has_other_ancestor(self, policy: Policy, signed_policy: bytes) -> bool:
        """Whether the recorded policy descends from another one with the serial of `policy`."""
        digest = self.policy_digests.get(policy.serial)
        return digest not in (None, wire.compute_digest(signed_policy))

    def has_skipped_policy(self, policy: Policy) -> bool:
        """Whether a restore lacked `policy`, and the recorded one has other values."""
        is_skipped = any(start < policy.serial < end for start, end in self.skipped_policy_serials)
        return is_skipped and replace(policy, serial=self.policy.serial) != self.policy

    def skip_policy_serials(self, signing_key: Ed25519PrivateKey, serial: int) -> Self:
        """Sign the policy again with the first `serial` of an incarnation."""
        return replace(
            self,
            skipped_policy_serials=(*self.skipped_policy_serials, (self.policy.serial, serial)),
            signed_policy=sign_document(signing_key, replace(self.policy, serial=serial)),
        )

    @property
    def min_serial(self) -> int:
        """The first serial number of the incarnation in which the roster is signed."""
        return self.roster.serial // INCARNATION_SIZE * INCARNATION_SIZE

    @cached_property
    def renewals(self) -> Renewals:
        key = self.operator_config.authority_key
        return verify_renewals(key, self.signed_renewals) if self.signed_renewals else {}

    @cached_property
    def certificates(self) -> list[x509.Certificate]:
        """The newest of each unrevoked operator and node."""
        pems = (*self.operators.values(), *(node.certificate for node in self.nodes.values()))
        return [x509.load_pem_x509_certificate(pem) for pem in pems if pem]

    @cached_property
    def revocations(self) -> list[Revocation]:
        key = self.operator_config.authority_key
        return [verify_revocation(key, entry) for entry in self.signed_revocations]

    def get_min_issue_time_ns(self, role: str, name: str) -> int:
        """Each certificate of this holder with an earlier time of issue is revoked."""
        entries = (item for item in self.revocations if (item.role, item.name) == (role, name))
        return max((item.issued_before_ns for item in entries), default=0)

    def is_revoked(self, certificate: x509.Certificate) -> bool:
        min_time_ns = self.get_min_issue_time_ns(*parse_subject(certificate.subject))
        key_digest = compute_key_digest(certificate.public_key())
        is_listed = any(item.key_digest == key_digest for item in self.revocations)
        return is_listed or get_issue_time_ns(certificate) < min_time_ns

    def list_revoked_names(self, role: str) -> list[str]:
        return [revocation.name for revocation in self.revocations if revocation.role == role]

    @cached_property
    def roster(self) -> Roster:
        return verify_roster(self.operator_config.authority_key, self.signed_roster)

    @cached_property
    def policy(self) -> Policy:
        return verify_policy(self.operator_config.authority_key, self.signed_policy, self.job)


@dataclass(frozen=True)
class Authority:
    """An authority directory with its private keys in memory.

    `signing_key` signs rosters, policies and the other documents that sites verify. The two CAs
    issue the TLS certificates of nodes, and of sites and operators. `load` may ask for the
    passphrase, so a command that only reads calls `read_authority_state` instead.
    """

    path: Path
    signing_key: Ed25519PrivateKey
    node_ca: CertificateAuthority
    client_ca: CertificateAuthority

    @classmethod
    def create(cls, path: Path) -> Self:
        path.mkdir(mode=0o700)
        signing_key = Ed25519PrivateKey.generate()
        write_durably(path / "signing-key.pem", encode_private_key(signing_key))
        suffix = secrets.token_hex(8)
        return cls(
            path, signing_key, _create_ca(path, "node", suffix), _create_ca(path, "client", suffix)
        )

    @classmethod
    def load(cls, path: Path) -> Self:
        keys = {name: decode_private_key(pem, path / name) for name, pem in read_keys(path).items()}
        signing_key = require_signing_key(keys["signing-key.pem"], path / "signing-key.pem")
        node_ca, client_ca = (
            CertificateAuthority(keys[f"{kind}-key.pem"], load_certificate(path / f"{kind}.pem"))
            for kind in ("node-ca", "client-ca")
        )
        return cls(path, signing_key, node_ca, client_ca)

    @cached_property
    def node_ca_pem(self) -> bytes:
        return encode_certificate(self.node_ca.certificate)

    def read_state(self) -> AuthorityState:
        return read_authority_state(self.path)

    def write_state(self, state: AuthorityState) -> AuthorityState:
        """Return the stored state, whose renewals list the new certificates for the cluster."""
        if (self.path / _STATE_FILE_NAME).exists():
            stored_certificates = self.read_state().certificates
            if any(item not in stored_certificates for item in state.certificates):
                state = self.register_certificates(state)
        write_authority_state(self.path, state)
        return state

    def register_certificates(self, state: AuthorityState) -> AuthorityState:
        renewals = register_certificates(self.signing_key, state.renewals, state.certificates)
        if renewals == state.renewals:
            return state
        digest = wire.compute_digest(state.signed_renewals) if state.signed_renewals else None
        return replace(
            state,
            signed_renewals=sign_renewals(self.signing_key, renewals),
            sufficient_renewals_digests=(*state.sufficient_renewals_digests, digest),
        )


def write_authority_state(path: Path, state: AuthorityState) -> None:
    """A file of an earlier format is kept, because its release cannot read the new one."""
    state_path, data = path / _STATE_FILE_NAME, wire.encode(state)
    wire.decode(data, AuthorityState)  # msgspec checks types only here.
    if state_path.exists() and (version := read_state_file(state_path)[0]) < wire.FORMAT_VERSION:
        write_durably(path / f"{_STATE_FILE_NAME}.format-{version}", state_path.read_bytes())
    write_state_file(state_path, data)


def read_authority_state(path: Path) -> AuthorityState:
    try:
        state = wire.decode(read_state_file(path / _STATE_FILE_NAME), AuthorityState)
    except (ConfigurationError, ProtocolError) as error:
        raise ConfigurationError(
            f"cannot read the authority's state: {error}. Restore {path} from its backup, and run "
            "`secagg authority sync`"
        ) from None
    state = replace(
        state,
        roster_digests={
            **state.roster_digests,
            state.roster.serial: wire.compute_digest(state.signed_roster),
        },
        policy_digests={
            **state.policy_digests,
            state.policy.serial: wire.compute_digest(state.signed_policy),
        },
    )
    certificate_path = FederationDirectory(path.parent).operator_directory.certificate_path
    if not state.operators and certificate_path.exists():  # Release 0.1.0 recorded no operator.
        return replace(state, operators={state.operator_config.name: certificate_path.read_bytes()})
    return state


def _create_ca(path: Path, kind: str, suffix: str) -> CertificateAuthority:
    ca = CertificateAuthority.create(f"secagg {kind} CA {suffix}")
    write_durably(path / f"{kind}-ca-key.pem", encode_private_key(ca.key))
    write_durably(path / f"{kind}-ca.pem", encode_certificate(ca.certificate), PUBLIC_FILE_MODE)
    return ca


class AuthorityLockedError(ConfigurationError):
    """Another command holds the authority's lock."""


@contextlib.contextmanager
def lock_authority(directory: FederationDirectory) -> Iterator[Authority]:
    with lock_authority_path(directory) as path:
        yield Authority.load(path)


def _require_authority_path(directory: FederationDirectory) -> Path:
    path = directory.authority_path
    if not path.is_dir():
        raise ConfigurationError(
            f"{path} does not exist; this command needs the authority's keys, so run it on the "
            "federation directory that `secagg init` created"
        )
    return path


def lock_node_revocations(
    directory: FederationDirectory,
) -> contextlib.AbstractContextManager[None]:
    """Held from a check of the running majority until the revocation that it permits is sent."""
    path = _require_authority_path(directory)
    return lock_directory(path, "another command is revoking a node; retry when it has finished")


@contextlib.contextmanager
def lock_authority_path(directory: FederationDirectory) -> Iterator[Path]:
    """Exclude every other command that changes the authority's state. Needs no passphrase."""
    path = _require_authority_path(directory)
    with (path / "lock").open("a") as lock_file:
        message = f"another command is changing {path}; retry when it has finished"
        try:
            acquire_lock(lock_file.fileno(), message)
        except ConfigurationError:
            raise AuthorityLockedError(message) from None
        delete_temporary_files(path)  # That of a killed `passphrase` holds an unencrypted key.
        yield path
