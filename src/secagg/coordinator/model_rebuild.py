"""A distant replica rebuilds a new version from its delta while the leader still decodes it."""

import contextlib
import logging
from collections.abc import Sequence

from secagg.coordinator.blob_stream import BlobStream
from secagg.errors import ProtocolError
from secagg.protocol.vector.delta import DeltaApplier
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import BlobRef, BytesLike
from secagg.storage.blobs import BlobStore

logger = logging.getLogger(__name__)

_LENGTH_BYTES = 8


async def frame_chunks(delta: BlobStream, frames: BlobStream) -> None:
    """Append each chunk of `delta`, which is its header or one block, after its length."""
    async for batch in delta.iterate_batches():
        for chunk in batch:
            frames.append_chunk(len(chunk).to_bytes(_LENGTH_BYTES))
            frames.append_chunk(chunk)
    frames.mark_complete()


class ModelRebuilder:
    """Writes a delta, and the model that it yields, to temporary files. Every method blocks."""

    def __init__(self, store: BlobStore, attempt: int, base: BlobRef) -> None:
        self._attempt = attempt
        data = store.read_blob(base.attempt, base.digest)
        # The base is a private copy, so overwriting it saves the memory of one model.
        self._model = None if data is None else Model(memoryview(data.obj))
        self._applier: DeltaApplier | None = None
        self._buffer = bytearray()
        with contextlib.ExitStack() as stack:
            self._delta_writer = stack.enter_context(store.create_writer(attempt, None))
            self._model_writer = stack.enter_context(store.create_writer(attempt, None))
            self._writers = stack.pop_all()

    def close(self) -> None:
        self._writers.close()

    def write_frames(self, pieces: Sequence[BytesLike]) -> None:
        """`pieces` are the next bytes of the result of `frame_chunks`."""
        buffer, chunks = self._buffer, []
        for piece in pieces:
            buffer += piece
        while len(buffer) >= (stop := _LENGTH_BYTES + int.from_bytes(buffer[:_LENGTH_BYTES])):
            chunks.append(buffer[_LENGTH_BYTES:stop])
            del buffer[:stop]
        self._delta_writer.write_chunks(chunks)
        if (model := self._model) is not None:
            try:
                self._model_writer.write_chunks(self._apply_chunk(model, item) for item in chunks)
            except ProtocolError as error:
                self._discard_model(error)

    def _apply_chunk(self, model: Model, chunk: BytesLike) -> memoryview:
        if self._applier is not None:
            return self._applier.apply_block(chunk)
        self._applier = DeltaApplier(model, chunk)
        return model.data[: model.header_bytes]

    def _discard_model(self, error: ProtocolError) -> None:
        logger.error("cannot rebuild the model of attempt %d: %s", self._attempt, error)
        self._model = self._applier = None

    def commit_blobs(self, delta: BlobRef, model: BlobRef) -> bool:
        """Return whether both are durable. Otherwise, storing `model` makes `delta` durable too."""
        self._delta_writer.expected_digest = delta.digest
        self._delta_writer.commit_content()
        if self._model is not None:
            self._model_writer.expected_digest = model.digest
            try:
                self._model_writer.commit()  # It syncs the directories of both.
            except ProtocolError as error:
                self._discard_model(error)
        return self._model is not None
