"""What the leader checks and stores before it commits a revert or a replacement."""

import asyncio

import numpy as np

from secagg.coordinator.ledger.replica import LedgerReplica
from secagg.coordinator.services import NodeServices
from secagg.errors import ConfigurationError, SecaggError
from secagg.protocol.manifest import Manifest
from secagg.protocol.rounds.state import ClusterState, get_version_key
from secagg.protocol.signed_base import SignedBase, verify_base
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import decode
from secagg.transport.errors import ErrorCode, RequestError

_COPY_WAIT_SECONDS = 1.0
"""Below every timeout on a command's path. The client repeats a command that is BUSY."""
_HEAD_TIMEOUT_SECONDS = 2.0


def _contains_model(outer: Model, inner: Model) -> bool:
    """Whether `outer` is `inner` with any appended rows, columns and tensors."""
    indexes = {tensor.name: index for index, tensor in enumerate(outer.tensors)}
    for inner_index, tensor in enumerate(inner.tensors):
        index = indexes.get(tensor.name)
        if index is None or len(outer.tensors[index].shape) != len(tensor.shape):
            return False
        values = outer.get_values(index).reshape(outer.tensors[index].shape)
        cropped = np.asarray(values[tuple(map(slice, tensor.shape))])
        if cropped.tobytes() != inner.get_values(inner_index).tobytes():
            return False
    return True


async def prepare_base(
    services: NodeServices, ledger: LedgerReplica, state: ClusterState, base: SignedBase
) -> bool:
    """Store the uploaded model on a majority. Return whether a replacement extends the head."""
    verify_base(services.config.authority_key, base, state.head_digest)
    if not await services.blobs.replicate_blob(base.model, _COPY_WAIT_SECONDS):
        raise RequestError(ErrorCode.BUSY, "the replicas are still copying the base")
    data = await services.blobs.load_despite_disk_errors(base.model)
    model = Model(data, base.model_size)  # No node could load a state that names an invalid file.
    if (version := base.source_version) is not None:
        record = await ledger.get_record(get_version_key(version))
        if record is None or decode(record, Manifest).model.digest != base.model_digest:
            raise ConfigurationError(f"the base is not the model of source_version={version}")
        return False
    head = state.head_manifest.model
    try:
        head_data = await asyncio.wait_for(
            services.blobs.load_despite_disk_errors(head), _HEAD_TIMEOUT_SECONDS
        )
    except (SecaggError, OSError):  # A replacement is also the remedy for a lost model.
        return False
    return await asyncio.to_thread(_contains_model, model, Model(head_data, head.size))
