"""What the leader checks and stores before it commits a revert or a replacement."""

from secagg.coordinator.ledger.replica import LedgerReplica
from secagg.coordinator.services import NodeServices
from secagg.errors import ConfigurationError
from secagg.protocol.manifest import Manifest
from secagg.protocol.rounds.state import ClusterState, get_version_key
from secagg.protocol.signed_base import SignedBase, verify_base
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import decode
from secagg.transport.errors import ErrorCode, RequestError

_COPY_WAIT_SECONDS = 1.0
"""Below every timeout on a command's path. The client repeats a command that is BUSY."""


async def prepare_base(
    services: NodeServices, ledger: LedgerReplica, state: ClusterState, base: SignedBase
) -> None:
    """Validate the uploaded model, and store it on a majority."""
    verify_base(services.config.authority_key, base, state.head_digest)
    if not await services.blobs.replicate_blob(base.model, _COPY_WAIT_SECONDS):
        raise RequestError(ErrorCode.BUSY, "the replicas are still copying the base")
    is_new_part = base.frozen != state.base_manifest.frozen
    if (
        base.frozen
        and is_new_part
        and not await services.blobs.replicate_blob(
            base.frozen, _COPY_WAIT_SECONDS, is_streamed=True
        )
    ):
        raise RequestError(ErrorCode.BUSY, "the replicas are still copying the frozen part")
    data = await services.blobs.load_despite_disk_errors(base.model)
    Model(data, base.model_size)  # No node could load a state that names an invalid file.
    if (version := base.source_version) is not None:
        record = await ledger.get_record(get_version_key(version))
        if record is None or not decode(record, Manifest).has_model_of(base):
            raise ConfigurationError(f"the base is not the model of source_version={version}")
