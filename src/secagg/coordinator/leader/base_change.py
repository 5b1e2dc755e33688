"""What the leader checks and stores before it commits a revert or a replacement."""

from secagg.coordinator.ledger.replica import LedgerReplica
from secagg.coordinator.replication import BlobReplicator
from secagg.coordinator.services import NodeServices
from secagg.errors import ConfigurationError
from secagg.protocol.manifest import Manifest
from secagg.protocol.rounds.state import ClusterState, get_version_key
from secagg.protocol.signed_base import SignedBase, verify_base
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import BlobRef, decode
from secagg.transport.errors import ErrorCode, RequestError

_COPY_WAIT_SECONDS = 1.0
"""Below every timeout on a command's path. The client repeats a command that is BUSY."""


async def replicate_model(blobs: BlobReplicator, model: BlobRef, frozen: BlobRef | None) -> Model:
    """Copy uploaded files to a majority. No node could load a state that names an invalid one."""
    if not await blobs.replicate_blob(model, _COPY_WAIT_SECONDS):
        raise RequestError(ErrorCode.BUSY, "the replicas are still copying the base")
    if frozen and not await blobs.replicate_blob(frozen, _COPY_WAIT_SECONDS, is_streamed=True):
        raise RequestError(ErrorCode.BUSY, "the replicas are still copying the frozen part")
    return Model(await blobs.load_despite_disk_errors(model), model.size)


async def prepare_base(
    services: NodeServices, ledger: LedgerReplica, state: ClusterState, base: SignedBase
) -> None:
    """Validate the uploaded model, and store it on a majority."""
    verify_base(services.config.authority_key, base, state.head_digest)
    is_new_part = base.frozen != state.base_manifest.frozen
    await replicate_model(services.blobs, base.model, base.frozen if is_new_part else None)
    if (version := base.source_version) is not None:
        record = await ledger.get_record(get_version_key(version, state.job))
        if record is None or not decode(record, Manifest).has_model_of(base):
            raise ConfigurationError(f"the base is not the model of source_version={version}")
