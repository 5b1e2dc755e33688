"""The authority's record of operators' and nodes' keys, and their revocation."""

import secrets
import time
from collections.abc import Collection, Iterable
from typing import Literal

from cryptography import x509
from msgspec.structs import replace

from secagg.administration.authority.record import Authority, AuthorityState, NodeRecord
from secagg.errors import ConfigurationError
from secagg.identity.certificates import compute_key_digest, parse_subject
from secagg.protocol.credentials import Revocation, sign_revocation
from secagg.protocol.operations import NodeStatus
from secagg.protocol.wire import DIGEST_BYTES, format_fingerprint

_SYNC_HINT = "A restored authority learns later names from `secagg authority sync`"


def get_node_record(state: AuthorityState, name: str) -> NodeRecord:
    if name not in state.nodes:
        raise ConfigurationError(
            f"node {name!r} is unknown: expected one of {list(state.nodes)}. {_SYNC_HINT}"
        )
    return state.nodes[name]


def get_operator_certificate(state: AuthorityState, name: str) -> bytes:
    if name not in state.operators:
        raise ConfigurationError(
            f"operator {name!r} is unknown or revoked: expected one of {list(state.operators)}. "
            f"{_SYNC_HINT}"
        )
    return state.operators[name]


def append_revocation(
    authority: Authority, state: AuthorityState, revocation: Revocation
) -> AuthorityState:
    signed_revocation = sign_revocation(authority.signing_key, revocation)
    return replace(state, signed_revocations=(*state.signed_revocations, signed_revocation))


def _add_revocation(
    authority: Authority,
    state: AuthorityState,
    role: Literal["operator", "node"],
    name: str,
    certificate_pem: bytes | None,
    earlier_serial_numbers: Iterable[str] = (),
) -> AuthorityState:
    """Also revoke the holder's keys that this record lacks, as it does after a restore."""
    time_ns = max(time.time_ns(), state.get_min_issue_time_ns(role, name) + 1)
    if certificate_pem is None:
        key_digest = secrets.token_bytes(DIGEST_BYTES)
        revocation = Revocation(role, name, key_digest, (), time_ns, has_key=False)
    else:
        certificate = x509.load_pem_x509_certificate(certificate_pem)
        serial_numbers = (*earlier_serial_numbers, f"{certificate.serial_number:x}")
        key_digest = compute_key_digest(certificate.public_key())
        revocation = Revocation(role, name, key_digest, serial_numbers, time_ns)
    return append_revocation(authority, state, revocation)


def revoke_node(authority: Authority, state: AuthorityState, name: str) -> AuthorityState:
    """The name stays, for a replacement."""
    record, earlier_count = get_node_record(state, name), len(state.signed_revocations)
    state = _add_revocation(
        authority, state, "node", name, record.certificate, record.earlier_serial_numbers
    )
    if any(replica.name == name for replica in record.config.replicas):
        entries = state.unsent_revocations + state.signed_revocations[earlier_count:]
        state = replace(state, unsent_revocations=entries)
    return replace(state, nodes={**state.nodes, name: record.remove_certificates()})


def revoke_operator(authority: Authority, state: AuthorityState, name: str) -> AuthorityState:
    is_revoked = name not in state.operators and name in state.list_revoked_names("operator")
    certificate_pem = None if is_revoked else get_operator_certificate(state, name)
    state = _add_revocation(authority, state, "operator", name, certificate_pem)
    return replace(
        state, operators={key: pem for key, pem in state.operators.items() if key != name}
    )


def revoke_keys(
    authority: Authority,
    state: AuthorityState,
    operator_names: Iterable[str],
    node_names: Iterable[str],
    *,
    allow_stall: bool = False,
) -> AuthorityState:
    for name in operator_names:
        if name == state.operator_config.name:
            raise ConfigurationError(
                f"the authority's commands connect as {name}; revoke its key with "
                f"`secagg authority add-operator DIRECTORY {name} --replace-key`"
            )
        state = revoke_operator(authority, state, name)
    for name in node_names:
        if not (
            get_node_record(state, name).certificate or name in state.list_revoked_names("node")
        ):
            raise ConfigurationError(
                f"node {name} has no key to revoke, because it has not enrolled. {_SYNC_HINT}"
            )
        state = revoke_node(authority, state, name)
        replicas = [record for record in state.nodes.values() if record.config.is_replica]
        enrolled_count = sum(record.certificate is not None for record in replicas)
        has_majority = 2 * enrolled_count > len(replicas)
        if state.nodes[name].config.is_replica and not (has_majority or allow_stall):
            raise ConfigurationError(
                f"revoking {name} would leave {enrolled_count} of {len(replicas)} replicas, which "
                "is no majority. Nothing was changed; use `secagg coordinator replace`, or pass "
                "--allow-stall"
            )
    return state


def require_running_majority(nodes: Iterable[NodeStatus], revoked_names: Collection[str]) -> None:
    """A successor has a key before it has joined, and it can join only a running majority."""
    replicas = [node for node in nodes if node.is_replica]
    running_names = [node.name for node in replicas if node.is_connected]
    remaining_count = sum(name not in revoked_names for name in running_names)
    # A single replica's successor needs a restore in any case.
    if len(replicas) > 1 and remaining_count < min(len(running_names), len(replicas) // 2 + 1):
        raise ConfigurationError(
            f"revoking {', '.join(revoked_names)} would leave {remaining_count} of {len(replicas)} "
            "replicas running, and no successor could join. Nothing was changed; start the other "
            "replicas first, or use `secagg authority revoke --allow-stall`"
        )


def describe_keys(state: AuthorityState) -> list[tuple[str, str, str, str]]:
    """Return the role, name, fingerprint and state of each operator's and node's key."""
    rows: list[tuple[str, str, str, str]] = []
    for certificate in state.certificates:
        role, name = parse_subject(certificate.subject)
        fingerprint = format_fingerprint(compute_key_digest(certificate.public_key()))
        rows.append((role, name, fingerprint, f"ends {certificate.not_valid_after_utc:%Y-%m-%d}"))
    return rows + [
        (entry.role, entry.name, format_fingerprint(entry.key_digest), "revoked")
        for entry in state.revocations
        if entry.has_key
    ]


def adopt_revocations(state: AuthorityState, signed_revocations: Iterable[bytes]) -> AuthorityState:
    """Add those that a restored record lacks, so that it renews no revoked key."""
    entries = tuple(dict.fromkeys((*state.signed_revocations, *signed_revocations)))
    state = replace(state, signed_revocations=entries)
    revoked_keys = {revocation.key_digest for revocation in state.revocations}

    def is_revoked(certificate_pem: bytes | None) -> bool:
        return certificate_pem is not None and (
            compute_key_digest(x509.load_pem_x509_certificate(certificate_pem).public_key())
            in revoked_keys
        )

    return replace(
        state,
        operators={name: pem for name, pem in state.operators.items() if not is_revoked(pem)},
        nodes={
            name: record.remove_certificates() if is_revoked(record.certificate) else record
            for name, record in state.nodes.items()
        },
    )
