"""The state from which a recovery continues each job, and the files that it needs."""

import asyncio
import itertools
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from secagg.administration.backups.archived_files import recall_blobs
from secagg.administration.backups.version_selection import (
    NO_VERSION,
    RequestedVersions,
    format_version_option,
    select_versions,
)
from secagg.administration.queries.client import EncodedManifest
from secagg.administration.recovery import kept_commands
from secagg.administration.recovery.choice import (
    Choice,
)
from secagg.administration.recovery.sources import (
    Survey,
)
from secagg.administration.recovery.state import discard_later_versions
from secagg.configuration import NodeAddress, NodeDirectory
from secagg.errors import ConfigurationError, SecaggError, UnavailableError
from secagg.identity.revocations import load_revocations, read_unsent_revocations
from secagg.identity.tls import create_peer_client_context
from secagg.protocol import wire
from secagg.protocol.archive import is_version_archived, list_archived_versions
from secagg.protocol.jobs import DEFAULT_JOB, format_job_suffix, get_job_key, get_job_path
from secagg.protocol.manifest import Manifest
from secagg.protocol.messages import Endpoint
from secagg.protocol.rounds.state import (
    ClusterState,
    FederationState,
    get_version_key,
)
from secagg.protocol.signed_base import SignedBase
from secagg.storage.archive.groups import select_movable_groups
from secagg.storage.blobs import BlobStore
from secagg.storage.files import create_directory
from secagg.storage.history import read_intact_blob, read_model
from secagg.storage.ledger.entry import Entry
from secagg.transport.client import HttpClient

_BLOB_TIMEOUT_SECONDS = 600.0
_WORKER_START_SECONDS = 30.0
"""A replica that has just been started answers as a supervisor before it serves blobs."""
_RETRY_SECONDS = 0.25


@dataclass(frozen=True)
class JobContinuation:
    state: ClusterState
    items: Sequence[EncodedManifest]
    """The manifests that remain."""
    deleted_keys: Sequence[str]
    losses: Sequence[str]
    """One sentence for each revert, replacement or tag that ends, and for lost archived files."""


@dataclass(frozen=True)
class Continuation:
    versions: Mapping[str, int]
    """For each job of the source, the version from which it continues, or `NO_VERSION`."""
    jobs: Mapping[str, JobContinuation]
    """The jobs that remain. Their states have equal values in the federation's fields."""
    deleted_keys: Sequence[str]

    @property
    def losses(self) -> list[str]:
        return [loss for item in self.jobs.values() for loss in item.losses]


def open_job_blobs(node: NodeDirectory, job: str) -> BlobStore:
    return BlobStore(node.get_job_directory(job) / "blobs")


async def prepare_continuation(
    node: NodeDirectory,
    choice: Choice,
    requested: RequestedVersions,
    survey: Survey,
    iterate_entries: Callable[[], Iterable[Entry]],
) -> Continuation:
    """Refuse unless every job that is not discarded can continue. This writes only blobs.

    `iterate_entries` yields the entries that have committed the history's records, newest first.
    """
    source = choice.history
    head_versions = dict.fromkeys(source.federation.job_names, 0) | source.versions
    versions = select_versions(requested, head_versions, node.data_directory)
    # Other nodes and a restored authority may lack what this directory has stored.
    revocations = (
        *source.federation.signed_revocations,
        *load_revocations(node).entries,
        *read_unsent_revocations(node),
        *choice.signed_revocations,
    )
    federation = replace(
        source.federation,
        signed_revocations=tuple(dict.fromkeys(revocations)),
        archive_policy=choice.archive_policy or source.federation.archive_policy,
        job_names=tuple(job for job, version in versions.items() if version != NO_VERSION),
    )
    await _fetch_blobs(node, survey, DEFAULT_JOB, [federation.roster])
    jobs, deleted_keys = {}, list[str]()
    for job, version in versions.items():
        if version == NO_VERSION:
            prefix = get_job_key(job, "secagg/")
            deleted_keys += (key for key in source.records if key.startswith(prefix))
        else:
            jobs[job] = await _prepare_job(
                node, choice, survey, federation, job, version, iterate_entries()
            )
            deleted_keys += jobs[job].deleted_keys
    return Continuation(versions, jobs, deleted_keys)


def _list_linked_manifests(
    records: Mapping[str, bytes], job: str, last_version: int
) -> list[EncodedManifest]:
    """Return the manifests before the first one that is absent or follows another predecessor."""
    items: list[EncodedManifest] = []
    while len(items) <= last_version and (data := records.get(get_version_key(len(items), job))):
        item = EncodedManifest(data)
        if items and item.manifest.previous_digest != items[-1].digest:
            return items[:-1]  # The earlier one is of a discarded branch that bridged a gap.
        items.append(item)
    return items


async def _prepare_job(
    node: NodeDirectory,
    choice: Choice,
    survey: Survey,
    federation: FederationState,
    job: str,
    version: int,
    entries: Iterable[Entry],
) -> JobContinuation:
    source = choice.history
    head_version = source.versions.get(job, NO_VERSION)
    items = _list_linked_manifests(source.records, job, head_version)
    if version >= len(items):
        option = format_version_option(job, len(items) - 1)
        has_alternative = items or job != DEFAULT_JOB
        raise ConfigurationError(
            f"no source has an intact record of version {len(items)}{format_job_suffix(job)}, and "
            "nothing was changed; offer another disk or a backup with --from"
            + (f", or pass {option} to discard the later ones" if has_alternative else "")
            + "".join(f"\n  {loss}" for loss in choice.losses)
        )
    create_directory(node.get_job_directory(job))
    blobs, state = open_job_blobs(node, job), source.states[job].adopt_federation(federation)
    deleted_keys: list[str] = []
    losses: list[str] = []
    archived_groups = select_movable_groups(state.archived_groups, version)
    archived_versions = choice.archived_versions.get(job, set()).union(
        list_archived_versions(state.archived_groups)
    )
    # These versions become recent again, or their group has forked, so they leave the archive.
    recalled = [
        manifest
        for manifest in (item.manifest for item in items[: version + 1])
        if manifest.version in archived_versions
        and not is_version_archived(archived_groups, manifest.version)
    ]
    archive_failure = await recall_blobs(node, job, blobs, recalled)
    if version < head_version:
        certificates = [item.manifest.evidence for item in items[version:][:2]]
        await _fetch_blobs(node, survey, job, certificates)
        kept_state = kept_commands.find_kept_state(entries, job, items[version].data)
        kept_base = kept_commands.find_kept_base(items, version, kept_state)
        losses = kept_commands.describe_discarded_bases(items, version, state.signed_base, job)
        if kept_base and not await _load_base(node, survey, job, kept_base, items):
            losses.append(
                f"No source has the files of the {kept_base.description}{format_job_suffix(job)}, "
                f"which followed version {version}. Repeat that command before `secagg resume`."
            )
            kept_base = None
        tags = kept_commands.select_kept_tags(
            state, items[: version + 1], kept_state, source.records
        )
        losses += (
            f"The tag {name}{format_job_suffix(job)} is deleted, because it names a discarded "
            "version, and no earlier value is known. Set it again if you still need it."
            for name in sorted(state.tags.keys() - tags.keys())
        )
        state, deleted_keys = discard_later_versions(
            state,
            source.records,
            items,
            version,
            lambda blob: read_intact_blob(blobs, blob),
            kept_base,
            tags,
        )
    state = replace(state, archived_groups=archived_groups)
    head = items[version].manifest
    base = state.signed_base.model if state.signed_base else None
    frozen_blobs = {head.frozen, head.apply_base(state.signed_base).frozen}
    await _fetch_blobs(node, survey, job, [base, head.model, head.evidence, *frozen_blobs])
    manifests = [item.manifest for item in items[: version + 1]]
    if archive_failure and read_model(blobs, manifests) is None:
        raise ConfigurationError(
            f"version {version}{format_job_suffix(job)} is archived, and nothing was changed, "
            f"because the archive cannot supply it: {archive_failure}. Correct that, or offer a "
            "backup with --from"
        )
    if archive_failure:
        losses.append(
            f"Versions{format_job_suffix(job)} leave the archive although the buckets in "
            f"archive.json lack some of their files: {archive_failure}."
        )
    _prepare_head(node, manifests, state)
    return JobContinuation(state, items[: version + 1], deleted_keys, losses)


async def _load_base(
    node: NodeDirectory,
    survey: Survey,
    job: str,
    base: SignedBase,
    items: Sequence[EncodedManifest],
) -> bool:
    """Return whether this disk now has the files of `base`. A revert's model can be rebuilt."""
    blobs = open_job_blobs(node, job)
    await _fetch_blobs(node, survey, job, [base.model, base.frozen])
    if base.source_version is not None and read_intact_blob(blobs, base.model) is None:
        model = read_model(blobs, [item.manifest for item in items[: base.source_version + 1]])
        if model is not None and wire.compute_digest(model) == base.model_digest:
            blobs.write_known_blob(base.model, model)
    return all(read_intact_blob(blobs, blob) for blob in (base.model, base.frozen) if blob)


async def _fetch_blobs(
    node: NodeDirectory, survey: Survey, job: str, references: Iterable[wire.BlobRef | None]
) -> None:
    """Copy from the running replicas what this disk lacks, as far as they have it."""
    blobs = open_job_blobs(node, job)
    peers = [item for item in node.config.replicas if item.name in survey.peer_summaries]
    deadline = time.monotonic() + _WORKER_START_SECONDS

    async def fetch_blob(client: HttpClient, blob: wire.BlobRef, peer: NodeAddress) -> None:
        data = await client.request(
            Endpoint(peer.name, peer.host, peer.ports.peer),
            "GET",
            get_job_path(job, f"/v1/blobs/{blob.attempt}/{blob.digest.hex()}"),
            timeout_seconds=_BLOB_TIMEOUT_SECONDS,
            max_response_bytes=blob.size,
        )
        wire.verify_digest(data, blob.digest, f"the blob from {peer.name}")
        blobs.write_known_blob(blob, data)

    async with HttpClient(create_peer_client_context(node)) as client:
        for blob, peer in itertools.product(filter(None, references), peers):
            while read_intact_blob(blobs, blob) is None:
                try:
                    await fetch_blob(client, blob, peer)
                except SecaggError as error:
                    if not isinstance(error, UnavailableError) or time.monotonic() > deadline:
                        break
                    await asyncio.sleep(_RETRY_SECONDS)
                else:
                    break


def _prepare_head(node: NodeDirectory, manifests: list[Manifest], state: ClusterState) -> None:
    """Refuse a head that training cannot continue from, and store its model whole."""
    blobs, head = open_job_blobs(node, state.job), manifests[-1]
    suffix = format_job_suffix(state.job)
    remedy = f"copy them with `secagg coordinator copy-files BACKUP {node.path}`"
    if read_intact_blob(BlobStore(node.blob_directory), state.roster) is None:
        raise ConfigurationError(f"this disk lacks the roster's files; {remedy}")
    if state.signed_base and read_intact_blob(blobs, state.signed_base.model) is None:
        raise ConfigurationError(
            f"this disk lacks the files of the next round's base{suffix}; {remedy}"
        )
    frozen = head.apply_base(state.signed_base).frozen
    if frozen and read_intact_blob(blobs, frozen) is None:
        raise ConfigurationError(
            f"this disk lacks the files of the model's frozen part{suffix}; {remedy}"
        )
    model = read_model(blobs, manifests)
    if model is None or (head.evidence and read_intact_blob(blobs, head.evidence) is None):
        raise ConfigurationError(
            f"this disk lacks files of version {head.version}{suffix}, and nothing was changed; "
            f"{remedy}, or pass an earlier --version"
            + (f", as {state.job}=N or {state.job}=none" if suffix else "")
        )
    if read_intact_blob(blobs, head.model) is None:
        blobs.write_known_blob(head.model, model)
