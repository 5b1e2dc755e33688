"""Node directories: the first replicas, added aggregators and replacements of lost nodes."""

from collections.abc import Collection
from pathlib import Path

import msgspec

from secagg.administration.authority.credentials import get_node_record, revoke_node
from secagg.administration.authority.ports import (
    LOOPBACK_HOST,
    allocate_loopback_address,
    allocate_ports,
    is_loopback_address,
    parse_address,
    validate_distinct_addresses,
)
from secagg.administration.authority.record import (
    Authority,
    AuthorityState,
    NodeRecord,
    lock_authority,
    read_authority_state,
)
from secagg.administration.directories import FederationDirectory, create_directory_atomically
from secagg.configuration import (
    NAME_PATTERN,
    Config,
    MonitoringAddress,
    NodeAddress,
    NodeConfig,
    NodeDirectory,
    encode_config,
)
from secagg.errors import ConfigurationError
from secagg.identity.certificates import (
    PUBLIC_FILE_MODE,
    encode_certificate,
    encode_private_key,
    generate_key,
)
from secagg.identity.issuance import CertificateRequest
from secagg.identity.revocations import store_revocations, store_site_keys, store_unsent_revocations
from secagg.storage.files import create_directory, write_durably


def create_node_config(
    federation: Config,
    address: NodeAddress,
    replicas: tuple[NodeAddress, ...],
    worker_count: int | None,
    *,
    is_public: bool,
) -> NodeConfig:
    is_ipv4_address = address.host.replace(".", "").isdigit()  # A DNS name may have only IPv6.
    listen_host, monitoring = "0.0.0.0" if is_ipv4_address else "::", MonitoringAddress()
    if not is_public:
        listen_host, monitoring = LOOPBACK_HOST, MonitoringAddress(port=allocate_ports(1)[0])
    elif is_loopback_address(address.host):
        # Nodes on 127.0.0.2 and 127.0.0.3 share a machine, so wildcard sockets would collide.
        listen_host, monitoring = address.host, MonitoringAddress(host=address.host)
    return NodeConfig(
        federation_id=federation.federation_id,
        authority_key=federation.authority_key,
        address=address,
        replicas=replicas,
        listen_host=listen_host,
        listen_ports=address.ports,
        worker_count=worker_count,
        monitoring=monitoring,
    )


def write_node_directory(
    directory: NodeDirectory,
    authority: Authority,
    config: NodeConfig,
    genesis: bytes,
    *,
    has_key: bool,
    min_issue_time_ns: int = 0,
) -> NodeRecord:
    """Write everything except `data/`. Without `has_key`, the node must enroll by request."""
    create_directory(directory.path.parent, 0o777)
    create_directory(directory.path)
    public_files = {
        directory.config_path: encode_config(config),
        directory.genesis_path: genesis,
        directory.node_ca_path: authority.node_ca_pem,
        directory.client_ca_path: encode_certificate(authority.client_ca.certificate),
    }
    if has_key:
        key = generate_key("node")
        write_durably(directory.key_path, encode_private_key(key))
        request = CertificateRequest("node", config.name, key.public_key())
        certificate = authority.node_ca.issue_certificate(
            request,
            config.address.host,
            site_port=config.address.ports.site,
            min_issue_time_ns=min_issue_time_ns,
        )
        public_files[directory.certificate_path] = encode_certificate(certificate)
    for path, data in public_files.items():
        write_durably(path, data, PUBLIC_FILE_MODE)
    return NodeRecord(config, public_files.get(directory.certificate_path))


def add_aggregator(
    path: Path,
    name: str | None = None,
    *,
    host: str | None = None,
    worker_count: int | None = None,
    enroll_by_request: bool = False,
    replicas: tuple[NodeAddress, ...] | None = None,
) -> NodeDirectory:
    """Create the directory of a node that has no vote. It registers with the leader when run.

    `replicas` are the addresses that the cluster uses, whose ports may have been edited.
    """
    federation = FederationDirectory(path)
    with lock_authority(federation) as authority:
        state = authority.read_state()
        used_names = {used_name.lower() for used_name in state.nodes}
        numbered_names = (f"aggregator-{number}" for number in range(1, len(used_names) + 1))
        name = name or next(name for name in numbered_names if name not in used_names)
        if not NAME_PATTERN.fullmatch(name) or name.lower() in used_names:
            raise ConfigurationError(
                f"name={name!r} is invalid: expected a match of {NAME_PATTERN.pattern} "
                f"other than {list(state.nodes)}"
            )
        template = _read_replica_config(federation, state)
        if host is None and template.listen_host != LOOPBACK_HOST:
            raise ConfigurationError("the replicas have host names, so --host is required")
        address = allocate_loopback_address(name) if host is None else parse_address(name, host)
        replicas = _adopt_ports(template.replicas, replicas or ())
        addresses = _adopt_ports([node.config.address for node in state.nodes.values()], replicas)
        validate_distinct_addresses([*addresses, address])
        config = create_node_config(
            template,
            address,
            replicas,
            worker_count or template.worker_count,
            is_public=host is not None,
        )
        output_path = federation.get_node_directory(name).path
        return _create_node(authority, state, config, output_path, enroll_by_request)


def _adopt_ports(
    addresses: Collection[NodeAddress], replicas: Collection[NodeAddress]
) -> tuple[NodeAddress, ...]:
    """The hosts of `addresses` stay, because the certificates are issued for them."""
    ports_by_name = {replica.name: replica.ports for replica in replicas}
    return tuple(
        msgspec.structs.replace(item, ports=ports_by_name.get(item.name, item.ports))
        for item in addresses
    )


def _read_replica_config(federation: FederationDirectory, state: AuthorityState) -> NodeConfig:
    """Prefer a local replica's file, which may have been edited, to the authority's record."""
    local_configs = [node.config for node in federation.node_directories]
    recorded_configs = [record.config for record in state.nodes.values()]
    return next(config for config in local_configs + recorded_configs if config.is_replica)


def find_unused_successor(path: Path, name: str, output_path: Path | None) -> NodeDirectory | None:
    """Return the directory of an earlier `recreate_node` with these arguments, if it never ran."""
    federation = FederationDirectory(path)
    node = NodeDirectory(output_path) if output_path else federation.get_node_directory(name)
    if not node.config_path.exists() or node.data_directory.exists() or node.config.name != name:
        return None
    state = read_authority_state(federation.authority_path)
    certificate = node.certificate_path.read_bytes() if node.certificate_path.exists() else None
    is_recorded = get_node_record(state, name).certificate == certificate
    return node if is_recorded and name in state.list_revoked_names("node") else None


def recreate_node(
    path: Path,
    name: str,
    output_path: Path | None = None,
    *,
    enroll_by_request: bool = False,
    replicas: tuple[NodeAddress, ...] | None = None,
) -> NodeDirectory:
    """Create a directory without data for a node whose machine was lost, and revoke its key.

    It is not prepared for a first boot, so a replica catches up from its peers before it votes.
    `replicas` are the addresses that the cluster uses, whose ports may have been edited.
    """
    federation = FederationDirectory(path)
    with lock_authority(federation) as authority:
        state = authority.read_state()
        config = get_node_record(state, name).config
        replicas = replicas or _read_replica_config(federation, state).replicas
        address, *addresses = _adopt_ports((config.address, *config.replicas), replicas)
        config = msgspec.structs.replace(
            config, address=address, replicas=tuple(addresses), listen_ports=address.ports
        )
        output_path = output_path or federation.get_node_directory(name).path
        state = revoke_node(authority, state, name)
        return _create_node(authority, state, config, output_path, enroll_by_request)


def _create_node(
    authority: Authority,
    state: AuthorityState,
    config: NodeConfig,
    path: Path,
    enroll_by_request: bool,
) -> NodeDirectory:
    """Omit the unsent revocations of other replicas, which may be needed to admit this node."""
    with create_directory_atomically(path) as staging_path:
        record = write_node_directory(
            NodeDirectory(staging_path),
            authority,
            config,
            state.genesis,
            has_key=not enroll_by_request,
            min_issue_time_ns=state.get_min_issue_time_ns("node", config.name),
        )
        if config.is_replica and len(config.replicas) == 1:
            write_durably(NodeDirectory(staging_path).successor_marker_path, b"", PUBLIC_FILE_MODE)
        revocation_directory = NodeDirectory(staging_path).revocation_directory
        entries = [
            entry
            for entry, item in zip(state.signed_revocations, state.revocations, strict=True)
            if entry not in state.unsent_revocations or item.name == config.name
        ]
        store_revocations(revocation_directory, entries)
        store_unsent_revocations(revocation_directory, set(state.unsent_revocations) - set(entries))
        store_site_keys(revocation_directory, state.roster.revoked_keys)
        nodes = {**state.nodes, config.name: record}
        authority.write_state(msgspec.structs.replace(state, nodes=nodes))
    return NodeDirectory(path)
