"""The held model is the bytes that were verified, whatever happens to the files afterwards."""

import os

import pytest
from msgspec.structs import replace

from secagg.errors import ProtocolError
from secagg.protocol.wire import compute_digest
from secagg.site.models import model_cache
from secagg.site.models.model_cache import DiskModelCache


def flip_last_bit(path):
    last_byte = path.read_bytes()[-1]
    with path.open("r+b") as file:
        file.seek(-1, os.SEEK_END)
        file.write(bytes([last_byte ^ 0x40]))


def truncate_file(path):
    os.truncate(path, 0)


def install_head(scenario, cache, part):
    blob = getattr(scenario.head_manifest, part)
    cache.append_download(blob, scenario.rounds.blobs[blob.digest])
    getattr(cache, f"install_{part}")(scenario.head_manifest)


def assert_holds_head(scenario, cache):
    assert cache.get_model().data.readonly
    assert cache.get_model().data == scenario.rounds.blobs[scenario.head_manifest.model.digest]


@pytest.mark.parametrize("damage_file", [flip_last_bit, truncate_file])
@pytest.mark.parametrize("source", ["model", "delta", "restart"])
def test_held_model_does_not_change_with_its_file(scenario, tmp_path, source, damage_file):
    cache = DiskModelCache(directory := tmp_path / "cache")
    install_head(scenario, cache, "model")
    if source == "delta":
        scenario.rounds.complete_round()
        install_head(scenario, cache, "delta")
    elif source == "restart":
        cache = DiskModelCache(directory)
        cache.get_held_version()

    damage_file(*directory.iterdir())

    assert_holds_head(scenario, cache)
    assert DiskModelCache(directory).get_held_version() is None
    scenario.rounds.complete_round()
    install_head(scenario, cache, "delta")
    assert_holds_head(scenario, cache)


@pytest.mark.parametrize("damage_file", [flip_last_bit, truncate_file])
def test_download_that_changes_after_its_verification_is_not_read_again(
    scenario, tmp_path, monkeypatch, damage_file
):
    cache, verify_digest = (
        DiskModelCache(directory := tmp_path / "cache"),
        model_cache.verify_digest,
    )

    def verify_and_damage(*arguments):
        verify_digest(*arguments)
        for path in directory.glob("*.part"):
            damage_file(path)

    monkeypatch.setattr(model_cache, "verify_digest", verify_and_damage)
    for part in ("model", "delta"):
        install_head(scenario, cache, part)
        assert_holds_head(scenario, cache)
        scenario.rounds.complete_round()


def test_delta_reuses_the_memory_of_an_unread_model(scenario, tmp_path):
    cache, addresses = DiskModelCache(tmp_path / "cache"), set()
    for part in ("model", "delta", "delta"):
        install_head(scenario, cache, part)
        assert_holds_head(scenario, cache)
        addresses.add(cache.get_model().get_values(0).ctypes.data)
        scenario.rounds.complete_round()

    assert len(addresses) == 1


@pytest.mark.parametrize(
    "create_reader",
    [
        lambda model: model.data,
        lambda model: model.data[-8:],
        lambda model: model.get_values(0)[1:],
    ],
    ids=["data", "slice", "array"],
)
def test_delta_does_not_change_a_model_that_has_a_reader(scenario, tmp_path, create_reader):
    cache = DiskModelCache(tmp_path / "cache")
    install_head(scenario, cache, "model")
    for _ in range(2):
        expected = bytes(reader := create_reader(cache.get_model()))
        scenario.rounds.complete_round()

        install_head(scenario, cache, "delta")

        assert bytes(reader) == expected != bytes(create_reader(cache.get_model()))
        assert_holds_head(scenario, cache)


def test_malformed_delta_does_not_cost_the_held_model(scenario, tmp_path):
    cache = DiskModelCache(tmp_path / "cache")
    install_head(scenario, cache, "model")
    expected = cache.get_held_version()
    scenario.rounds.complete_round()
    blob = replace(scenario.head_manifest.delta, digest=compute_digest(b"malformed"))
    cache.append_download(blob, b"malformed")

    with pytest.raises(ProtocolError):
        cache.install_delta(replace(scenario.head_manifest, delta=blob))

    assert cache.get_held_version() == expected
    install_head(scenario, cache, "delta")
    assert_holds_head(scenario, cache)
