"""Verification of the whole version chain with only a site's or an operator's directory."""

import contextlib
import io
import itertools
from dataclasses import dataclass
from typing import Literal

from secagg.administration.progress import ProgressCallback, ignore_progress
from secagg.administration.queries.client import ClusterClient, EncodedManifest
from secagg.administration.queries.failover import MissingFileError
from secagg.errors import ProtocolError
from secagg.protocol import chain
from secagg.protocol.manifest import Manifest
from secagg.protocol.membership import verify_policy
from secagg.protocol.signed_base import SignedBase
from secagg.protocol.wire import BlobRef, BytesLike
from secagg.storage.history import format_versions, is_snapshot, rebuild_model


@dataclass(frozen=True)
class VerificationReport:
    head_version: int
    head_manifest_digest: str
    certificate_count: int
    model_count: int
    signed_base_count: int
    """The reverts and replacements that a version was trained from."""


async def verify_chain(
    client: ClusterClient,
    model_count: int | None = None,
    report_progress: ProgressCallback = ignore_progress,
) -> VerificationReport:
    """Check links, signed policies and rosters, committee certificates and blob digests.

    `model_count` limits the downloads to the newest versions. A lost file raises
    `MissingFileError`, but only after every other check has passed.
    """
    config = client.directory.config
    manifests = await client.list_manifests()
    selected = manifests[::-1][:model_count]
    step_count = len(manifests) - 1 + len(selected)
    for previous, item in itertools.pairwise(manifests):
        chain.verify_frozen_part(previous.manifest, item.manifest)
    serials, policies = (0, 0), []
    incomplete_versions = set(range(1, len(manifests)))
    async for item, data, roster in client.iterate_evidence_with_rosters(manifests):
        incomplete_versions.discard(item.manifest.version)
        evidence = chain.verify_evidence(
            item.manifest, data, roster, config.authority_key, job=client.job
        )
        policy = verify_policy(config.authority_key, evidence.signed_policy, client.job)
        if policy.serial < serials[0] or roster.serial < serials[1]:
            raise ProtocolError(
                f"version {item.manifest.version} has an older policy or roster than its base"
            )
        if item.manifest.signed_base:
            _verify_source_version(item.manifest.signed_base, manifests[: item.manifest.version])
        serials = (policy.serial, roster.serial)
        policies.append(policy)
        report_progress(item.manifest.version, step_count)
    certificate_count = len(policies)
    if not policies:
        status = await client.get_status()
        policies.append(verify_policy(config.authority_key, status.signed_policy, client.job))
    for policy in policies:
        if (policy.federation_id, policy.genesis_digest) != (
            config.federation_id,
            manifests[0].digest,
        ):
            raise ProtocolError("version 0 is not the one that the authority signed")
    model: BytesLike | None = None
    head, verified_model_count = manifests[-1], 0
    is_intact_by_frozen_blob: dict[BlobRef | None, bool] = {None: True}
    for count, item in enumerate(reversed(selected), len(manifests)):
        if (frozen := item.manifest.frozen) and frozen not in is_intact_by_frozen_blob:
            is_intact_by_frozen_blob[frozen] = False
            with contextlib.suppress(MissingFileError):
                await client.download_blob(item.manifest.version, "frozen", frozen, None)
                is_intact_by_frozen_blob[frozen] = True
        if not is_intact_by_frozen_blob[frozen]:
            incomplete_versions.add(item.manifest.version)
        try:
            model = await _verify_model(client, item.manifest, model, is_head=item is head)
            verified_model_count += 1
        except MissingFileError:
            model = None
            incomplete_versions.add(item.manifest.version)
        report_progress(count, step_count)
    if incomplete_versions:
        raise MissingFileError(
            f"cannot verify version(s) {format_versions(incomplete_versions)}, because no "
            f"reachable replica has all their files and rosters; every link, {certificate_count} "
            f"certificate(s) and {verified_model_count} model(s) are verified. Start the other "
            "replicas, or see the warnings of `secagg status`"
        )
    base_count = sum(item.manifest.signed_base is not None for item in manifests)
    return VerificationReport(
        head.manifest.version, head.digest.hex(), certificate_count, len(selected), base_count
    )


def _verify_source_version(base: SignedBase, earlier: list[EncodedManifest]) -> None:
    if (version := base.source_version) is None:
        return
    if version >= len(earlier) or not earlier[version].manifest.has_model_of(base):
        raise ProtocolError(
            f"the base of version {len(earlier)} is not the model of source_version={version}"
        )


async def _verify_model(
    client: ClusterClient, manifest: Manifest, base: BytesLike | None, *, is_head: bool
) -> BytesLike:
    """Return the model. One that the replicas store as a delta is rebuilt here from `base`."""

    async def download(kind: Literal["model", "delta", "base"], blob: BlobRef) -> memoryview:
        file = io.BytesIO()
        await client.download_blob(manifest.version, kind, blob, file)
        return file.getbuffer()

    if manifest.signed_base:
        await download("base", manifest.signed_base.model)
    delta = await download("delta", manifest.delta) if manifest.delta else None
    is_rebuilt = not (is_head or is_snapshot(manifest))
    model = rebuild_model(base, delta, manifest) if base and delta and is_rebuilt else None
    return model or await download("model", manifest.model)
