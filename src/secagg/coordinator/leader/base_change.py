"""What the leader reads and stores before it commits a revert or a replacement."""

from secagg.coordinator.catalog import MAX_PAGE_SIZE
from secagg.coordinator.services import NodeServices
from secagg.errors import ConfigurationError
from secagg.protocol.chain import get_survivor_indexes
from secagg.protocol.descriptor import Descriptor
from secagg.protocol.manifest import Evidence
from secagg.protocol.rounds.state import ClusterState, get_revealed_set_range
from secagg.protocol.signed_base import SignedBase, verify_base
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import BlobRef, decode, pack_indexes
from secagg.storage.store import Store


async def prepare_base(
    services: NodeServices, store: Store, state: ClusterState, base: SignedBase
) -> list[bytes]:
    """Store the uploaded model on a majority. Return the survivor sets revealed on it so far."""
    verify_base(services.config.authority_key, base, state.head_digest)
    data = await services.blobs.load_blob(base.model)
    Model(data, base.model_size)  # No node could load a state that names an invalid file.
    records = await store.list_range(
        *get_revealed_set_range(base.model_digest), limit=MAX_PAGE_SIZE
    )
    revealed_sets = [record.value for record in records]
    for blob in await _list_evidence_on_model(services, state, base):
        evidence = decode(await services.blobs.load_blob(blob), Evidence)
        descriptor = decode(evidence.descriptor, Descriptor)
        survivors = get_survivor_indexes(descriptor, evidence.statement)
        revealed_sets.append(pack_indexes(survivors.tolist()))
    await services.blobs.store_on_majority(base.model, data, copy_to_all=True)
    return revealed_sets


async def _list_evidence_on_model(
    services: NodeServices, state: ClusterState, base: SignedBase
) -> list[BlobRef]:
    """Models are compared by digest, so that a replacement by a downloaded version counts too."""
    blobs, model_digests = [], list[bytes]()
    async for page in services.catalog.iterate_manifest_pages(0, state.head_manifest.version):
        for manifest in page:
            if manifest.evidence is not None:
                used = manifest.signed_base
                if (used.model_digest if used else model_digests[-1]) == base.model_digest:
                    blobs.append(manifest.evidence)
            model_digests.append(manifest.model.digest)
    version = base.source_version
    if version is not None and model_digests[version : version + 1] != [base.model_digest]:
        raise ConfigurationError(f"the base is not the model of source_version={version}")
    return blobs
