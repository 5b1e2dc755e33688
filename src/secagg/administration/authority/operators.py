"""Operator directories: one for each person, so that each can be audited and revoked."""

from pathlib import Path

from msgspec.structs import replace

from secagg.administration.authority.credentials import get_operator_certificate, revoke_operator
from secagg.administration.authority.record import (
    lock_authority,
    lock_authority_path,
    read_authority_state,
    write_authority_state,
)
from secagg.administration.directories import FederationDirectory, create_directory_atomically
from secagg.configuration import NAME_PATTERN, ClientConfig, ClientDirectory, encode_config
from secagg.errors import ConfigurationError
from secagg.identity.certificates import (
    PUBLIC_FILE_MODE,
    encode_certificate,
    encode_private_key,
    generate_key,
)
from secagg.identity.issuance import CertificateRequest
from secagg.identity.revocations import store_revocations
from secagg.storage.files import write_durably


def create_operator(
    federation: FederationDirectory,
    name: str,
    output_path: Path | None = None,
    *,
    replace_key: bool = False,
) -> ClientDirectory:
    """Write a directory with a new key. `replace_key` revokes the name's previous key."""
    if not NAME_PATTERN.fullmatch(name):
        raise ConfigurationError(
            f"name={name!r} is invalid: expected a match of {NAME_PATTERN.pattern}"
        )
    with lock_authority(federation) as authority:
        state = authority.read_state()
        if name == state.operator_config.name and output_path is not None:
            raise ConfigurationError(
                f"the authority's commands use {federation.operator_directory.path}; omit --output"
            )
        if name in state.operators and not replace_key:
            raise ConfigurationError(
                f"operator {name} exists; choose another name, or pass --replace-key to revoke "
                "its key"
            )
        for other_name in state.operators:
            if (
                other_name != name
                and other_name.lower() == name.lower()
                and name not in state.operators
            ):
                raise ConfigurationError(
                    f"name={name!r} differs from operator {other_name!r} only by case"
                )
        if replace_key:
            get_operator_certificate(state, name)  # Raises if there is no key to revoke.
            state = revoke_operator(authority, state, name)
        key = generate_key("operator")
        request = CertificateRequest("operator", name, key.public_key())
        time_ns = state.get_min_issue_time_ns("operator", name)
        certificate = encode_certificate(
            authority.client_ca.issue_certificate(request, min_issue_time_ns=time_ns)
        )
        state = replace(state, operators={**state.operators, name: certificate})
        config = replace(_adopt_site_ports(state.operator_config, federation), name=name)

        def write_files(directory: ClientDirectory) -> None:
            authority.write_state(state)  # First, so that no key exists that cannot be revoked.
            write_durably(directory.key_path, encode_private_key(key))
            write_durably(directory.certificate_path, certificate, PUBLIC_FILE_MODE)
            store_revocations(directory.revocation_directory, state.signed_revocations)

        path = output_path or federation.get_operator_directory(name).path
        directory = ClientDirectory(path)
        if directory.config_path.exists() and output_path is None:
            write_files(directory)  # It keeps its endpoints and the versions that it has seen.
            return directory
        with create_directory_atomically(path) as staging_path:
            staging = ClientDirectory(staging_path)
            write_durably(staging.node_ca_path, authority.node_ca_pem, PUBLIC_FILE_MODE)
            write_durably(staging.config_path, encode_config(config), PUBLIC_FILE_MODE)
            write_files(staging)
        return directory


def _adopt_site_ports(config: ClientConfig, federation: FederationDirectory) -> ClientConfig:
    """A port change edits the `client.json` of the authority's operator, and not the record."""
    try:
        current = {(e.name, e.host): e for e in federation.operator_directory.config.endpoints}
    except (ConfigurationError, OSError):
        return config
    return replace(
        config, endpoints=tuple(current.get((e.name, e.host), e) for e in config.endpoints)
    )


def adopt_operator_revocation(
    federation: FederationDirectory, name: str, signed_revocation: bytes
) -> bool:
    """Record it and return True if it is later than every recorded revocation of `name`."""
    with lock_authority_path(federation) as path:
        state = read_authority_state(path)
        adopted = replace(state, signed_revocations=(*state.signed_revocations, signed_revocation))
        time_ns = adopted.get_min_issue_time_ns("operator", name)  # It verifies the signature.
        if is_later := time_ns > state.get_min_issue_time_ns("operator", name):
            write_authority_state(path, adopted)
        return is_later
