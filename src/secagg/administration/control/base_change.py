"""Revert and replace: upload a model, and sign it as the base of the next round."""

import asyncio
import io
from collections.abc import Sequence
from pathlib import Path

from secagg.administration.authority.record import lock_authority
from secagg.administration.control.disclosure import require_job_acceptance
from secagg.administration.control.model_comparison import load_replacement
from secagg.administration.directories import FederationDirectory
from secagg.administration.queries.client import ClusterClient
from secagg.errors import ConfigurationError, UnavailableError
from secagg.protocol.membership import verify_policy
from secagg.protocol.operations import ChangeBase
from secagg.protocol.rounds.report_layout import describe_oversized_reports
from secagg.protocol.signed_base import sign_base
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import BlobRef, BytesLike, create_blob_ref
from secagg.transport.errors import ErrorCode, RequestError


async def change_base(
    client: ClusterClient,
    directory: FederationDirectory,
    source: int | Path,
    *,
    accepts_disclosure: bool = False,
    frozen_patterns: Sequence[str] | None = None,
) -> int:
    """`source` is a version or a file. Return the number of the version that is trained from it."""
    with lock_authority(directory) as authority:
        frozen_data = None
        if isinstance(source, Path):
            parts = await load_replacement(client, source, frozen_patterns)
            data, frozen_data = parts
            frozen = parts.create_frozen_ref()
        else:
            data, frozen = await _load_version(client, source)
        model = create_blob_ref(0, data)
        source_version = None if isinstance(source, Path) else source
        state, status = authority.read_state(), await client.get_status()
        policy = verify_policy(
            state.operator_config.authority_key, status.signed_policy, client.job
        )
        if refusal := describe_oversized_reports(policy, Model(data)):
            raise ConfigurationError(refusal)
        await require_job_acceptance(
            client,
            "a replacement" if source_version is None else "a revert",
            policy.sample_size,
            state.roster,
            is_accepted=accepts_disclosure,
        )
        if frozen and frozen_data:
            await client.upload_base(frozen, frozen_data)
        await client.upload_base(model, data)
        loop = asyncio.get_running_loop()
        deadline = loop.time() + client.timeout_seconds
        head = await client.get_head()
        while True:
            base = sign_base(
                authority.signing_key,
                head.digest,
                model,
                source_version,
                accepts_disclosure=accepts_disclosure,
                frozen=frozen,
            )
            next_version = head.manifest.version + 1
            try:
                await client.send_command(ChangeBase(base))
                return next_version
            except RequestError as error:
                if error.code is ErrorCode.BUSY:  # A copy that stalls ends with another error.
                    deadline = loop.time() + client.timeout_seconds
                    continue
                await client.get_status()  # No later read is behind the leader that refused.
                if not (later := await client.list_manifests(next_version)):
                    raise
            is_cancellation = source_version == head.manifest.version
            if later[0].manifest.signed_base == (None if is_cancellation else base):
                return next_version  # Only the answer to a first copy was lost.
            if loop.time() > deadline:
                raise UnavailableError(
                    "each signature was outdated by a new version, and nothing was changed; "
                    "run `secagg pause` first"
                )
            head = later[-1]


async def _load_version(client: ClusterClient, source: int) -> tuple[BytesLike, BlobRef | None]:
    """Return the trained part, and the name of the frozen part, which the replicas still store."""
    manifest, status = await client.get_manifest(source), await client.get_status()
    if source == status.head_version and status.signed_base is None:
        raise ConfigurationError(
            f"version={source} is the newest, and already the base of the next round; "
            "`secagg model list` prints the earlier ones"
        )
    file = io.BytesIO()
    await client.download_blob(source, "model", manifest.model, file)
    return file.getbuffer(), manifest.frozen
