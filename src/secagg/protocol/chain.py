"""Verification of certificates and of the version chain."""

from collections.abc import Callable, Mapping

import numpy as np
from numpy.typing import NDArray

from secagg.errors import ProtocolError
from secagg.protocol.descriptor import Descriptor, RunContext, SampleContext
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.manifest import Certificate, Evidence, Manifest, Statement
from secagg.protocol.membership import Policy, Roster, verify_policy
from secagg.protocol.sharing.reports import SumStatement
from secagg.protocol.signatures import SIGNATURE_BYTES, Purpose, verify_signature
from secagg.protocol.signed_base import verify_base
from secagg.protocol.wire import (
    compute_digest,
    decode,
    encode,
    list_positions,
    pack_positions,
    unpack_flags,
    unpack_index_array,
)

SignatureVerifier = Callable[..., None]
"""Has the signature of `verify_signature`; a process with many sites passes a caching one."""


def validate_statement(context: SampleContext, statement: Statement) -> None:
    if statement.descriptor_digest != context.digest:
        raise ProtocolError("statement names another descriptor")
    survivors = context.unpack(statement.survivors)
    if (survivors & ~context.unpack(statement.participants)).any():
        raise ProtocolError("survivor set is not within the participant list")
    if validation_error := context.find_survivor_error(survivors):
        raise ProtocolError(f"cannot accept survivor set: {validation_error}")


def validate_sum_statement(context: SampleContext, statement: SumStatement) -> None:
    if statement.descriptor_digest != context.digest:
        raise ProtocolError(f"{statement.kind} statement names another descriptor")
    if validation_error := context.find_survivor_error(context.unpack(statement.reporters)):
        raise ProtocolError(
            f"cannot accept the set of the {statement.kind} sum: {validation_error}"
        )


def get_signature_purpose(statement: Statement | SumStatement) -> Purpose:
    return "sum" if isinstance(statement, SumStatement) else "statement"


def create_certificate(context: SampleContext, signatures: Mapping[int, bytes]) -> Certificate:
    """`signatures` are by member index."""
    signers = sorted(signatures)[: context.parameters.threshold]
    return Certificate(
        pack_positions(signers, len(context.committee)),
        b"".join(signatures[signer] for signer in signers),
    )


def verify_certificate(
    context: SampleContext,
    statement: Statement | SumStatement,
    certificate: Certificate,
    verify: SignatureVerifier = verify_signature,
) -> None:
    member_indexes = list_positions(unpack_flags(certificate.signers, len(context.committee)))
    threshold = context.parameters.threshold
    if len(member_indexes) < threshold:
        raise ProtocolError(
            f"certificate has {len(member_indexes)} signers, expected threshold={threshold}"
        )
    if len(certificate.signatures) != len(member_indexes) * SIGNATURE_BYTES:
        raise ProtocolError("certificate does not have one signature for each signer")
    payload = statement.payload
    purpose = get_signature_purpose(statement)
    for row, member_index in enumerate(member_indexes):
        site = context.sites[context.committee[member_index]]
        signature = certificate.signatures[row * SIGNATURE_BYTES : (row + 1) * SIGNATURE_BYTES]
        verify(site.identity_key, purpose, payload, signature, signer=site.site_id)


def verify_link(previous_version: int, previous_digest: bytes, manifest: Manifest) -> None:
    """Check that `manifest` directly follows the manifest with `previous_digest`."""
    if manifest.version != previous_version + 1 or manifest.previous_digest != previous_digest:
        raise ProtocolError(
            f"version {manifest.version} does not follow version {previous_version} with manifest "
            f"digest {previous_digest.hex()}; the version chain is forked"
        )


def verify_model_size(authority_key: bytes, previous: Manifest, manifest: Manifest) -> None:
    """A version has the header of its base, so only a `signed_base` can change the size."""
    verify_base(authority_key, manifest.signed_base, manifest.previous_digest or b"")
    expected_size = previous.apply_base(manifest.signed_base).model.size
    if manifest.model.size != expected_size:
        raise ProtocolError(
            f"the model of version {manifest.version} has size={manifest.model.size}, "
            f"expected {expected_size}, the size of its base"
        )
    verify_frozen_part(previous, manifest)


def verify_frozen_part(previous: Manifest, manifest: Manifest) -> None:
    """The caller verifies `manifest.signed_base`."""
    if manifest.frozen != previous.apply_base(manifest.signed_base).frozen:
        raise ProtocolError(
            f"the frozen part of version {manifest.version} is not that of its base"
        )


def get_roster_digest(encoded_evidence: bytes) -> bytes:
    return decode(decode(encoded_evidence, Evidence).descriptor, Descriptor).roster_digest


def verify_evidence(
    manifest: Manifest,
    encoded_evidence: bytes,
    roster: Roster,
    authority_key: bytes,
    verify: SignatureVerifier = verify_signature,
    job: str = DEFAULT_JOB,
) -> Evidence:
    """Check that a committee of `job` certified the survivor set of `manifest`.

    `roster` must be the verified roster whose digest `get_roster_digest` returns.
    """
    if manifest.evidence is None or manifest.evidence.digest != compute_digest(encoded_evidence):
        raise ProtocolError(f"evidence does not match the manifest of version {manifest.version}")
    evidence = decode(encoded_evidence, Evidence)
    policy = verify_policy(authority_key, evidence.signed_policy, job)
    context = RunContext(evidence.descriptor, policy, roster)
    descriptor = context.descriptor
    if descriptor.policy_digest != compute_digest(evidence.signed_policy):
        raise ProtocolError(f"evidence of version {manifest.version} holds another policy")
    verify_link(descriptor.base_version, descriptor.base_digest, manifest)
    verify_base(authority_key, descriptor.signed_base, descriptor.base_digest)
    if manifest.signed_base != descriptor.signed_base:
        raise ProtocolError(f"signed_base of version {manifest.version} is not the certified one")
    if encode(manifest.trainer_config) != encode(policy.trainer_config):
        raise ProtocolError(f"trainer_config of version {manifest.version} is not the signed one")
    if not _has_signed_step(manifest, policy):
        raise ProtocolError(f"server_step of version {manifest.version} is not the signed one")
    validate_statement(context, evidence.statement)
    if manifest.survivor_count != context.unpack(evidence.statement.survivors).sum():
        raise ProtocolError(
            f"survivor_count of version {manifest.version} is not the certified one"
        )
    verify_certificate(context, evidence.statement, evidence.certificate, verify)
    return evidence


def _has_signed_step(manifest: Manifest, policy: Policy) -> bool:
    if (step := manifest.server_step) is None:
        return not policy.has_server_step
    has_momentum = step.momentum in (0.0, policy.server_momentum)
    return has_momentum and step.learning_rate == policy.server_learning_rate


def get_survivor_indexes(descriptor: Descriptor, statement: Statement) -> NDArray[np.uint32]:
    sample = unpack_index_array(descriptor.sample)
    return sample[unpack_flags(statement.survivors, len(sample))]


def list_survivor_ids(evidence: Evidence, roster: Roster) -> list[str]:
    """`roster` may be any roster at least as recent as the evidence, as indexes never change."""
    survivors = get_survivor_indexes(decode(evidence.descriptor, Descriptor), evidence.statement)
    site_ids: list[str] = roster.site_id_array[survivors].tolist()
    return site_ids
