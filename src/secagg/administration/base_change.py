"""Revert and replace: upload a model, and sign it as the base of the next round."""

import asyncio
import io
from pathlib import Path

from secagg.administration.authority import lock_authority
from secagg.administration.client import ClusterClient
from secagg.administration.directories import FederationDirectory
from secagg.errors import ConfigurationError, UnavailableError
from secagg.model_files import load_model
from secagg.protocol.differencing import require_disclosure_acceptance
from secagg.protocol.operations import ChangeBase
from secagg.protocol.rounds.report_layout import describe_oversized_reports
from secagg.protocol.signed_base import sign_base
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import BytesLike, create_blob_ref
from secagg.transport.errors import ErrorCode, RequestError


async def change_base(
    client: ClusterClient,
    directory: FederationDirectory,
    source: int | Path,
    *,
    accepts_disclosure: bool = False,
) -> int:
    """`source` is a version or a file. Return the number of the version that is trained from it."""
    with lock_authority(directory) as authority:
        data = await _load_source(client, source)
        model = create_blob_ref(0, data)
        source_version = None if isinstance(source, Path) else source
        state = authority.read_state()
        if refusal := describe_oversized_reports(state.policy, Model(data)):
            raise ConfigurationError(refusal)
        # The leader checks this too, but only after the upload.
        require_disclosure_acceptance(
            "a replacement" if source_version is None else "a revert",
            state.policy.sample_size,
            state.roster,
            is_accepted=accepts_disclosure,
        )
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
            if later[0].manifest.signed_base == base:  # Only the answer to a first copy was lost.
                return next_version
            if loop.time() > deadline:
                raise UnavailableError(
                    "each signature was outdated by a new version, and nothing was changed; "
                    "run `secagg pause` first"
                )
            head = later[-1]


async def _load_source(client: ClusterClient, source: int | Path) -> BytesLike:
    if isinstance(source, Path):
        return load_model(source)
    manifest, status = await client.get_manifest(source), await client.get_status()
    if source == status.head_version and status.signed_base is None:
        raise ConfigurationError(
            f"version={source} is the newest, and already the base of the next round; "
            "`secagg model list` prints the earlier ones"
        )
    file = io.BytesIO()
    await client.download_blob(source, "model", manifest.model, file)
    return file.getbuffer()
