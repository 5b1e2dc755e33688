import os
from types import SimpleNamespace

import pytest

from secagg.coordinator import staging
from secagg.protocol.settings import Settings
from secagg.transport.errors import ErrorCode, RequestError

RUN = SimpleNamespace(
    context=SimpleNamespace(descriptor=SimpleNamespace(sequence_number=3)),
    attempt=SimpleNamespace(settings=Settings()),
)
UPLOAD_SIZE = 80_000_000


def test_abandoned_uploads_release_their_reservations(tmp_path, monkeypatch):
    usage = SimpleNamespace(free=40 * UPLOAD_SIZE)
    monkeypatch.setattr(staging.shutil, "disk_usage", lambda path: usage)
    area = staging.Staging(tmp_path)
    uploads = [area.get_upload(RUN, position) for position in range(12)]
    for upload in uploads:
        os.close(upload.open_partial())
    assert not area.has_free_space(RUN, UPLOAD_SIZE)
    assert area.has_free_space(RUN, UPLOAD_SIZE, is_urgent=True)

    for upload in uploads[:6]:
        os.utime(upload.partial_path, (0, 0))

    assert area.has_free_space(RUN, UPLOAD_SIZE)


def test_upload_that_races_the_deletion_of_its_run_is_closed(tmp_path, monkeypatch):
    area, create_directory = staging.Staging(tmp_path), staging.Path.mkdir

    def create_and_delete_directory(path, **options):
        create_directory(path, **options)
        area.delete_runs_before(4)

    monkeypatch.setattr(staging.Path, "mkdir", create_and_delete_directory)

    with pytest.raises(RequestError) as refusal:
        area.get_upload(RUN, 0).open_partial()
    assert refusal.value.code is ErrorCode.UPLOAD_CLOSED
