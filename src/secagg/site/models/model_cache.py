"""The one model version that a site holds, and its resumable downloads."""

import contextlib
import os
import weakref
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from secagg.errors import ProtocolError
from secagg.protocol.manifest import Manifest
from secagg.protocol.vector.delta import apply_delta
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import BlobRef, compute_digest, verify_digest
from secagg.site.models.disk_space import append_to_download
from secagg.storage.files import create_directory


class ModelCache(Protocol):
    """`get_held_version`, `install_model` and `install_delta` may block; they run in a thread."""

    def get_held_version(self) -> tuple[int, bytes] | None:
        """Return the version number and the digest of the held model."""

    def get_model(self) -> Model:
        """Return the held model, read-only."""

    def get_downloaded_size(self, blob: BlobRef) -> int:
        """Return the offset at which the download of `blob` continues."""

    def append_download(self, blob: BlobRef, data: bytes) -> None: ...

    def delete_other_downloads(self, kept_blobs: Iterable[BlobRef]) -> None:
        """A site that cannot keep up would otherwise store a partial file of every version."""

    def install_model(self, manifest: Manifest) -> None:
        """Hold the downloaded `manifest.model`, and discard the download in every case.

        Raises ProtocolError if the digest differs.
        """

    def install_delta(self, manifest: Manifest) -> None:
        """Like `install_model`, from the held model and the downloaded `manifest.delta`."""


class ModelFile(NamedTuple):
    path: Path
    version: int
    hex_digest: str


def list_model_files(directory: Path) -> list[ModelFile]:
    """Parse the file names of a `DiskModelCache`. The contents are not verified."""
    files = []
    for path in directory.glob("*.safetensors"):
        version, _, hex_digest = path.stem.partition("-")
        if version.isdecimal():
            files.append(ModelFile(path, int(version), hex_digest))
    return files


def read_held_model(job_directory: Path, digest: bytes) -> bytes | None:
    """Return a verified copy of a `DiskModelCache`'s file, which stays unchanged."""
    for file in list_model_files(job_directory / "model"):
        if file.hex_digest == digest.hex():
            with contextlib.suppress(OSError):  # A running site may replace the file.
                if compute_digest(data := file.path.read_bytes()) == digest:
                    return data
    return None


def _read_file(path: Path) -> NDArray[np.uint8]:
    """Unlike `Path.read_bytes`, NumPy allocates huge pages, which saves most page faults."""
    return np.fromfile(path, np.uint8)


class _HeldModel:
    """Tracks the readers of a model, so that the next version can reuse its pages."""

    def __init__(self, version: int, digest: bytes, buffer: NDArray[np.uint8]) -> None:
        self.version, self.digest, self._buffer = version, digest, buffer
        view = buffer.view()  # Every array and slice of `model` refers to this object.
        self._view_reference, self.model = weakref.ref(view), Model(view.data.toreadonly())

    def take_writable_model(self) -> Model:
        """End this object's use. The result is a copy if the model still has a reader."""
        del self.model
        has_reader = self._view_reference() is not None
        return Model((self._buffer.copy() if has_reader else self._buffer).data)


class DiskModelCache:
    """Holds the model in memory, with a file that only saves a download after a restart.

    Invariant: every file is read into memory once, and those bytes are verified and used. A mapping
    would change with its file. Nothing is fsynced, because a damaged file is downloaded again.
    """

    def __init__(self, directory: Path) -> None:
        create_directory(directory)
        self._directory = directory
        self._held: _HeldModel | None = None

    def get_held_version(self) -> tuple[int, bytes] | None:
        if self._held is None:
            for file in list_model_files(self._directory):
                with contextlib.suppress(OSError):
                    digest = compute_digest((buffer := _read_file(file.path)).data)
                    if digest.hex() == file.hex_digest:
                        self._held = _HeldModel(file.version, digest, buffer)
        return (self._held.version, self._held.digest) if self._held else None

    def get_model(self) -> Model:
        return self._get_held().model

    def get_downloaded_size(self, blob: BlobRef) -> int:
        path = self._get_download_path(blob)
        return path.stat().st_size if path.exists() else 0

    def append_download(self, blob: BlobRef, data: bytes) -> None:
        append_to_download(self._get_download_path(blob), blob.size, data)

    def delete_other_downloads(self, kept_blobs: Iterable[BlobRef]) -> None:
        kept_paths = set(map(self._get_download_path, kept_blobs))
        for path in set(self._directory.glob("*.part")) - kept_paths:
            path.unlink()

    def install_model(self, manifest: Manifest) -> None:
        path = self._get_download_path(manifest.model)
        try:
            buffer = _read_file(path)
            verify_digest(
                buffer.data, manifest.model.digest, f"model of version {manifest.version}"
            )
            self._hold_model(manifest, buffer)
        finally:
            path.unlink(missing_ok=True)

    def install_delta(self, manifest: Manifest) -> None:
        if manifest.delta is None:
            raise ProtocolError(f"version {manifest.version} has no delta")
        path = self._get_download_path(manifest.delta)
        try:
            delta = _read_file(path).data
            verify_digest(delta, manifest.delta.digest, f"delta of version {manifest.version}")
            # After an error, `get_held_version` reads the base from its file again.
            held, self._held = self._get_held(), None
            model = apply_delta(held.take_writable_model(), delta, overwrite_base=True)
        finally:
            path.unlink(missing_ok=True)
        try:
            verify_digest(
                model.data, manifest.model.digest, f"rebuilt model of version {manifest.version}"
            )
        except ProtocolError:
            # The same delta would fail again. Without a held model, the whole model is downloaded.
            self._delete_files(kept_path=None)
            raise
        # A crash then leaves a prefix of the model, from which a download can continue.
        self.append_download(manifest.model, b"")  # It raises if the model does not fit.
        self._get_download_path(manifest.model).write_bytes(model.data)
        self._hold_model(manifest, np.asarray(model.data.obj))

    def _get_held(self) -> _HeldModel:
        if self._held is None:
            raise LookupError("the site holds no model")
        return self._held

    def _get_download_path(self, blob: BlobRef) -> Path:
        return self._directory / f"{blob.digest.hex()}.part"

    def _hold_model(self, manifest: Manifest, buffer: NDArray[np.uint8]) -> None:
        path = self._directory / f"{manifest.version}-{manifest.model.digest.hex()}.safetensors"
        os.replace(self._get_download_path(manifest.model), path)
        self._held = _HeldModel(manifest.version, manifest.model.digest, buffer)
        self._delete_files(kept_path=path)

    def _delete_files(self, kept_path: Path | None) -> None:
        for path in self._directory.iterdir():
            if path != kept_path and path.suffix in (".safetensors", ".part"):
                path.unlink()
