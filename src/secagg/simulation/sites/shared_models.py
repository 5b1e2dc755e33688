"""A model cache for simulated sites, which share one read-only copy of each version.

Every site downloads and hashes every byte itself. It gets the shared copy only after its own
transfer matched the digest. The copies are memory-mapped files that all site processes share.
"""

import fcntl
import mmap
import os
import threading
import weakref
from collections.abc import Iterable
from pathlib import Path

from blake3 import blake3

from secagg.errors import ProtocolError
from secagg.protocol.manifest import Manifest
from secagg.protocol.vector.delta import apply_delta
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import BlobRef, verify_digest


def map_file(path: Path) -> memoryview:
    """Return the file's bytes, read-only. They change with the file, and so cannot be verified."""
    with path.open("rb") as file:
        if os.fstat(file.fileno()).st_size == 0:
            return memoryview(b"")
        return memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))


class SharedModels:
    """One instance serves all sites of a process."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(exist_ok=True)
        self._directory = directory
        self._lock = threading.Lock()
        self._models: weakref.WeakValueDictionary[bytes, Model] = weakref.WeakValueDictionary()
        self._stored_sizes: dict[bytes, int] = {}

    def store_bytes(self, blob: BlobRef, offset: int, data: bytes) -> None:
        """Keep downloaded bytes, unless another site has stored that range."""
        stop = offset + len(data)
        if stop > self._stored_sizes.get(blob.digest, 0):
            descriptor = os.open(self._get_download_path(blob), os.O_WRONLY | os.O_CREAT, 0o600)
            try:
                size = os.fstat(descriptor).st_size
                if stop > size:
                    os.pwrite(descriptor, data, offset)
                self._stored_sizes[blob.digest] = max(size, stop)
            finally:
                os.close(descriptor)

    def load_model(self, manifest: Manifest, base: Model | None) -> Model:
        """Return the downloaded model, or with `base`, the result of the downloaded delta."""
        with self._lock:
            model = self._models.get(manifest.model.digest)
            if model is None:
                model = self._models[manifest.model.digest] = self._map_model(manifest, base)
            return model

    def _map_model(self, manifest: Manifest, base: Model | None) -> Model:
        path = self._directory / f"{manifest.model.digest.hex()}.safetensors"
        with path.with_suffix(".lock").open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if not path.exists():
                description = f"shared copy of version {manifest.version}"
                if base is None or manifest.delta is None:
                    download_path = self._get_download_path(manifest.model)
                    verify_digest(map_file(download_path), manifest.model.digest, description)
                    os.link(download_path, path)
                else:
                    model = apply_delta(base, map_file(self._get_download_path(manifest.delta)))
                    verify_digest(model.data, manifest.model.digest, description)
                    path.write_bytes(model.data)
        return Model(map_file(path))

    def _get_download_path(self, blob: BlobRef) -> Path:
        return self._directory / f"{blob.digest.hex()}.download"


class SimulatedModelCache:
    """Implements `ModelCache` for one site. It outlives a restart of the site, as a disk does."""

    def __init__(self, shared_models: SharedModels) -> None:
        self._shared_models = shared_models
        self._held: tuple[int, bytes, Model] | None = None
        self._downloads: dict[bytes, tuple[int, blake3]] = {}

    def get_held_version(self) -> tuple[int, bytes] | None:
        return self._held[:2] if self._held else None

    def get_model(self) -> Model:
        if self._held is None:
            raise LookupError("the simulated site holds no model")
        return self._held[2]

    def get_downloaded_size(self, blob: BlobRef) -> int:
        return self._downloads[blob.digest][0] if blob.digest in self._downloads else 0

    def append_download(self, blob: BlobRef, data: bytes) -> None:
        size, hasher = self._downloads.get(blob.digest) or (0, blake3())
        self._shared_models.store_bytes(blob, size, data)
        self._downloads[blob.digest] = (size + len(data), hasher.update(data))

    def delete_other_downloads(self, kept_blobs: Iterable[BlobRef]) -> None:
        for digest in self._downloads.keys() - {blob.digest for blob in kept_blobs}:
            del self._downloads[digest]

    def install_model(self, manifest: Manifest) -> None:
        self._install_download(manifest, manifest.model, None)

    def install_delta(self, manifest: Manifest) -> None:
        self._install_download(manifest, manifest.delta, self.get_model())

    def _install_download(
        self, manifest: Manifest, blob: BlobRef | None, base: Model | None
    ) -> None:
        download = self._downloads.pop(blob.digest, None) if blob else None
        if blob is None or download is None or download[1].digest() != blob.digest:
            raise ProtocolError(f"download of version {manifest.version} does not match its digest")
        model = self._shared_models.load_model(manifest, base)
        self._held = (manifest.version, manifest.model.digest, model)
        self._downloads.clear()
