"""Makes a restored authority's record of keys agree with the certificates that it has issued.

Invariant: afterward, each certificate of a node or an operator in the renewals has either the key
that is recorded for its name or a revoked key. etcd refuses by serial number, so the record or a
revocation also lists the serial number of each node's certificate.
"""

from collections import defaultdict
from collections.abc import Callable
from typing import Literal

from cryptography import x509
from msgspec.structs import replace

from secagg.administration.authority.credentials import adopt_revocations, append_revocation
from secagg.administration.authority.nodes import create_node_config
from secagg.administration.authority.ports import (
    LOOPBACK_HOST,
    allocate_loopback_address,
    parse_address,
)
from secagg.administration.authority.record import Authority, AuthorityState, NodeRecord
from secagg.administration.authority.renewals import list_node_and_operator_certificates
from secagg.configuration import NodeConfig
from secagg.errors import ConfigurationError
from secagg.identity.certificates import compute_key_digest, encode_certificate, parse_subject
from secagg.identity.issuance import get_issue_time_ns, is_legacy_certificate, read_node_address
from secagg.identity.renewal import rank_certificate
from secagg.protocol.credentials import Revocation
from secagg.protocol.wire import format_fingerprint

_Key = tuple[Literal["operator", "node"], str, bytes]
"""The role, the name and the digest of the key."""


def _identify_key(certificate: x509.Certificate) -> _Key:
    role, name = parse_subject(certificate.subject)
    key_digest = compute_key_digest(certificate.public_key())
    return "node" if role == "node" else "operator", name, key_digest


def adopt_certificates(
    state: AuthorityState, load_authority: Callable[[], Authority], notes: list[str]
) -> AuthorityState:
    """`load_authority` is called only to revoke a key. Each change of a key is added to `notes`."""
    issued = list_node_and_operator_certificates(
        state.operator_config.authority_key, state.renewals
    )
    certificates_by_key: dict[_Key, list[x509.Certificate]] = defaultdict(list)
    for certificate in sorted(issued, key=lambda item: item.not_valid_before_utc, reverse=True):
        certificates_by_key[_identify_key(certificate)].append(certificate)
    for key, certificates in certificates_by_key.items():
        role, name, key_digest = key
        description = f"key {format_fingerprint(key_digest)} of {role} {name}"
        recorded = [item for item in state.certificates if _identify_key(item)[:2] == key[:2]]
        revocations = [item for item in state.revocations if item.key_digest == key_digest]
        time_ns = min(map(get_issue_time_ns, certificates))
        is_covered = time_ns < state.get_min_issue_time_ns(role, name)
        serial_numbers = {f"{item.serial_number:x}" for item in certificates}.difference(
            *(item.serial_numbers for item in revocations)
        )
        if recorded and _identify_key(recorded[0]) == key and not is_covered:
            state = _record_certificates(state, key, recorded + certificates)
        elif not (revocations or is_covered) and all(
            _is_superseded([item, *certificates_by_key.get(_identify_key(item), ())], time_ns)
            for item in recorded
        ):
            if recorded:
                state = _revoke_recorded_key(load_authority(), state, recorded[0])
            state = _record_certificates(state, key, certificates)
            notes.append(f"Adopted {description} from the cluster.")
        elif not revocations or (role == "node" and serial_numbers):
            revocation = Revocation(*key, tuple(sorted(serial_numbers)))
            state = adopt_revocations(append_revocation(load_authority(), state, revocation), ())
            notes.append(f"Revoked every certificate of the superseded {description}.")
    return state


def register_legacy_certificates(
    state: AuthorityState, load_authority: Callable[[], Authority], notes: list[str]
) -> AuthorityState:
    """Add the keys that 0.1.0 and 0.2.0 issued to the renewals, for a later restore."""
    if not (certificates := set(filter(is_legacy_certificate, state.certificates))):
        return state
    authority_key = state.operator_config.authority_key
    if certificates.issubset(list_node_and_operator_certificates(authority_key, state.renewals)):
        return state
    try:
        return load_authority().register_certificates(state)
    except ConfigurationError as error:  # Revocations must still be sent without the passphrase.
        notes.append(f"The cluster has no record of the keys from before the upgrade: {error}.")
        return state


def _is_superseded(certificates: list[x509.Certificate], other_key_time_ns: int) -> bool:
    """Release 0.1.0 replaced a node's key without a revocation, so only the times order them.

    `certificates` are those of the recorded key, which the earliest one dates.
    """
    recorded = min(certificates, key=get_issue_time_ns)
    is_node = _identify_key(recorded)[0] == "node"
    is_earlier = get_issue_time_ns(recorded) < other_key_time_ns
    return is_node and is_legacy_certificate(recorded) and is_earlier


def _revoke_recorded_key(
    authority: Authority, state: AuthorityState, certificate: x509.Certificate
) -> AuthorityState:
    """Unlike `revoke_node`, this covers no other key of the node."""
    role, name, key_digest = _identify_key(certificate)
    serial_numbers = (*state.nodes[name].earlier_serial_numbers, f"{certificate.serial_number:x}")
    revocation = Revocation(role, name, key_digest, serial_numbers)
    return adopt_revocations(append_revocation(authority, state, revocation), ())


def _record_certificates(
    state: AuthorityState, key: _Key, certificates: list[x509.Certificate]
) -> AuthorityState:
    role, name, _ = key
    newest = max(certificates, key=rank_certificate)
    if role == "operator":
        return replace(state, operators={**state.operators, name: encode_certificate(newest)})
    record = state.nodes.get(name) or NodeRecord(
        _create_aggregator_config(state, name, newest),
        is_site_port_known=read_node_address(newest)[1] is not None,
    )
    serial_numbers = dict.fromkeys(
        (*record.earlier_serial_numbers, *(f"{item.serial_number:x}" for item in certificates))
    )
    del serial_numbers[f"{newest.serial_number:x}"]
    record = replace(
        record, certificate=encode_certificate(newest), earlier_serial_numbers=tuple(serial_numbers)
    )
    return replace(state, nodes={**state.nodes, name: record})


def _create_aggregator_config(
    state: AuthorityState, name: str, certificate: x509.Certificate
) -> NodeConfig:
    """For a renewal or a successor. Ports that `certificate` omits are default or unused ones."""
    host, site_port = read_node_address(certificate)
    configs = [record.config for record in state.nodes.values()]
    is_shared = any(config.address.host == host for config in configs)
    if site_port and host != LOOPBACK_HOST:  # `--host` assigns consecutive ports.
        address = parse_address(name, f"{LOOPBACK_HOST}:{site_port}")
    elif is_shared:
        address = allocate_loopback_address(name)
    else:
        address = parse_address(name, LOOPBACK_HOST)
    return create_node_config(
        configs[0],
        replace(
            address, host=host, ports=replace(address.ports, site=site_port or address.ports.site)
        ),
        configs[0].replicas,
        configs[0].worker_count,
        is_public=host != LOOPBACK_HOST,
    )
