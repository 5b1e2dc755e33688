"""Creation of a federation directory."""

import secrets
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from types import MappingProxyType
from typing import Any

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from numpy.typing import NDArray

from secagg.administration.authority.groups import add_evaluation_groups
from secagg.administration.authority.membership import validate_roster_size
from secagg.administration.authority.nodes import create_node_config, write_node_directory
from secagg.administration.authority.policy import (
    derive_policy,
    describe_shortfall,
    list_policy_notes,
)
from secagg.administration.authority.ports import (
    allocate_loopback_address,
    parse_address,
    validate_distinct_addresses,
)
from secagg.administration.authority.record import Authority, AuthorityState
from secagg.administration.directories import FederationDirectory, create_directory_atomically
from secagg.administration.progress import ProgressCallback, ignore_progress
from secagg.administration.provisioning.enrollment import encode_invitation
from secagg.administration.roster import RosterRow, create_numbered_rows, normalize_rows
from secagg.administration.settings import (
    apply_settings,
    parse_settings,
    requires_groups,
    select_policy_values,
)
from secagg.cluster.etcd_binary import require_etcd
from secagg.cluster.first_boot import prepare_first_boot
from secagg.configuration import ClientConfig, ClientDirectory, Genesis, NodeAddress, encode_config
from secagg.errors import ConfigurationError
from secagg.identity.certificates import (
    PUBLIC_FILE_MODE,
    Role,
    encode_certificate,
    encode_private_key,
)
from secagg.identity.issuance import CERTIFICATE_LIFETIME, CertificateRequest
from secagg.model_files import load_model
from secagg.model_parts import split_model
from secagg.protocol import wire
from secagg.protocol.manifest import create_genesis_manifest
from secagg.protocol.membership import Policy, Roster, RosterEntry, sign_document
from secagg.protocol.rounds.report_layout import describe_oversized_reports
from secagg.protocol.settings import Settings
from secagg.protocol.vector.model import Model
from secagg.storage.blobs import BlobStore
from secagg.storage.files import write_durably

__all__ = ["Federation", "RosterRow", "create_federation", "create_numbered_rows"]

REPLICA_COUNTS = (1, 3, 5)


@dataclass(frozen=True)
class Federation(FederationDirectory):
    policy: Policy
    settings: Settings
    site_ids: tuple[str, ...]
    """In roster order."""
    notes: tuple[str, ...]
    frozen_description: str | None = None
    """A sentence with the sizes of the model's two parts, if it has a frozen one."""


def create_federation(
    directory: Path,
    model: Path | Mapping[str, NDArray[Any]],
    roster_rows: Sequence[RosterRow],
    *,
    frozen_patterns: Sequence[str] | None = None,
    replica_count: int = 3,
    settings: Mapping[str, object] = MappingProxyType({}),
    hosts: Sequence[str] | None = None,
    enroll_by_request: bool = False,
    report_progress: ProgressCallback = ignore_progress,
) -> Federation:
    """Write the authority, the operator, the replicas and the sites under `directory`.

    With `enroll_by_request`, no site or node key is generated: `roster_rows` are the invited sites,
    and the signed roster starts empty. `frozen_patterns` are as in `split_model`.
    """
    values = parse_settings(settings)
    rows = normalize_rows(roster_rows)
    organizations = [row.organization for row in rows]
    parts = split_model(load_model(model), frozen_patterns)
    manifest = create_genesis_manifest(
        wire.create_blob_ref(0, parts.trained), time.time(), parts.create_frozen_ref()
    )
    policy_values = select_policy_values(values)
    policy = derive_policy(
        secrets.token_hex(16), 0, wire.compute_digest(manifest), organizations, policy_values
    )
    policy_values["sample_size"] = policy.sample_size
    if shortfall := describe_shortfall(policy, organizations):
        raise ConfigurationError(shortfall)
    if refusal := describe_oversized_reports(policy, Model(parts.trained)):
        raise ConfigurationError(refusal)
    replicas = _create_replica_addresses(replica_count, hosts)
    initial_settings = apply_settings(Settings(), values)

    with create_directory_atomically(directory) as staging_path:
        staging = FederationDirectory(staging_path)
        authority = Authority.create(staging.authority_path)
        operator_config = _write_operator(staging, authority, policy.federation_id, replicas)
        enrolled_rows = [] if enroll_by_request else rows
        expires_at = int((datetime.now(UTC) + CERTIFICATE_LIFETIME).timestamp())
        roster = _write_sites(staging, authority, operator_config, enrolled_rows, report_progress)
        if enrolled_rows and requires_groups(values):
            roster = add_evaluation_groups(roster)
        genesis = Genesis(
            manifest=manifest,
            signed_policy=sign_document(authority.signing_key, policy),
            signed_roster=sign_document(authority.signing_key, roster),
            settings=initial_settings,
        )
        validate_roster_size(genesis.signed_roster)
        nodes, worker_count = {}, values.get("worker_count")
        for address in replicas:
            node = staging.get_node_directory(address.name)
            node_config = create_node_config(
                operator_config, address, replicas, worker_count, is_public=bool(hosts)
            )
            nodes[address.name] = write_node_directory(
                node, authority, node_config, wire.encode(genesis), has_key=not enroll_by_request
            )
            for blob_data in filter(None, (*parts, genesis.signed_roster)):
                BlobStore(node.blob_directory).write_blob(0, blob_data)
            prepare_first_boot(node)
        state = AuthorityState(
            operator_config=operator_config,
            genesis=wire.encode(genesis),
            signed_roster=genesis.signed_roster,
            signed_policy=genesis.signed_policy,
            policy_values=policy_values,
            invited_sites={row.site_id: row.organization for row in rows if enroll_by_request},
            nodes=nodes,
            site_expiries={row.site_id: expires_at for row in enrolled_rows},
            earlier_site_keys=frozenset(),
            operators={
                operator_config.name: staging.operator_directory.certificate_path.read_bytes()
            },
        )
        authority.write_state(state)
    site_ids = tuple(row.site_id for row in rows)
    notes = tuple(list_policy_notes(policy, organizations))
    frozen_description = parts.describe_split() if parts.frozen else None
    return Federation(directory, policy, initial_settings, site_ids, notes, frozen_description)


def _create_replica_addresses(count: int, hosts: Sequence[str] | None) -> tuple[NodeAddress, ...]:
    if count not in REPLICA_COUNTS:
        raise ConfigurationError(f"replicas={count} is invalid: expected 1, 3 or 5")
    names = [f"replica-{number}" for number in range(1, count + 1)]
    if not hosts:
        if count > 1:
            require_etcd()
        return tuple(map(allocate_loopback_address, names))
    if len(hosts) != count:
        raise ConfigurationError(f"{len(hosts)} hosts were given, expected replicas={count}")
    addresses = tuple(map(parse_address, names, hosts))
    validate_distinct_addresses(addresses)
    return addresses


def _write_operator(
    federation: FederationDirectory,
    authority: Authority,
    federation_id: str,
    replicas: Sequence[NodeAddress],
) -> ClientConfig:
    """Write the operator's directory, and the invitation with the same public values."""
    config = ClientConfig(
        federation_id=federation_id,
        authority_key=authority.signing_key.public_key().public_bytes_raw(),
        name="operator",
        endpoints=tuple(replica.endpoint for replica in replicas),
    )
    _write_client(federation.operator_directory, authority, "operator", config)
    invitation = encode_invitation(config, authority.node_ca_pem)
    write_durably(federation.invitation_path, invitation, PUBLIC_FILE_MODE)
    return config


def _write_sites(
    federation: FederationDirectory,
    authority: Authority,
    operator_config: ClientConfig,
    rows: Sequence[RosterRow],
    report_progress: ProgressCallback,
) -> Roster:
    entries = []
    for row in rows:
        config = msgspec.structs.replace(operator_config, name=row.site_id)
        key = _write_client(federation.get_site_directory(row.site_id), authority, "site", config)
        entries.append(RosterEntry(row.site_id, row.organization, key))
        report_progress(len(entries), len(rows))
    return Roster(operator_config.federation_id, 0, tuple(entries))


def _write_client(
    directory: ClientDirectory, authority: Authority, role: Role, config: ClientConfig
) -> bytes:
    """Return the public identity key. The files are not fsynced, because a federation has up to
    100,000 of them and the authority can issue new ones."""
    key = Ed25519PrivateKey.generate()
    request = CertificateRequest(role, config.name, key.public_key())
    directory.path.mkdir(mode=0o700, parents=True)
    directory.key_path.touch(mode=0o600)
    directory.key_path.write_bytes(encode_private_key(key))
    certificate = authority.client_ca.issue_certificate(request)
    directory.certificate_path.write_bytes(encode_certificate(certificate))
    directory.node_ca_path.write_bytes(authority.node_ca_pem)
    directory.config_path.write_bytes(encode_config(config))
    return key.public_key().public_bytes_raw()
