import numpy as np
import pytest
from safetensors.numpy import save

from secagg.errors import ProtocolError
from secagg.protocol.manifest import Manifest
from secagg.protocol.wire import create_blob_ref
from secagg.simulation.sites.shared_models import SharedModels, SimulatedModelCache

DATA = save({"weight": np.arange(1000, dtype=np.float32)})
MANIFEST = Manifest(version=0, model=create_blob_ref(0, DATA))


def test_interleaved_downloads_share_one_read_only_model(tmp_path):
    shared_models = SharedModels(tmp_path)
    first, second = SimulatedModelCache(shared_models), SimulatedModelCache(shared_models)
    for cache, stop in [(first, 100), (second, 300), (first, len(DATA)), (second, len(DATA))]:
        cache.append_download(
            MANIFEST.model, DATA[cache.get_downloaded_size(MANIFEST.model) : stop]
        )
    first.install_model(MANIFEST)
    assert second.get_held_version() is None
    second.install_model(MANIFEST)

    assert first.get_model() is second.get_model()
    assert first.get_model().data.readonly
    assert first.get_model().data == DATA


@pytest.mark.parametrize("download", [b"", DATA[:-1], DATA[:-1] + b"x"], ids=len)
def test_site_cannot_use_the_copy_of_another_site(tmp_path, download):
    shared_models = SharedModels(tmp_path)
    first, second = SimulatedModelCache(shared_models), SimulatedModelCache(shared_models)
    first.append_download(MANIFEST.model, DATA)
    first.install_model(MANIFEST)
    second.append_download(MANIFEST.model, download)

    with pytest.raises(ProtocolError, match="does not match its digest"):
        second.install_model(MANIFEST)
    assert second.get_downloaded_size(MANIFEST.model) == 0
