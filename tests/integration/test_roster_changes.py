"""A site that holds an earlier roster downloads only the change."""

import zstandard

from secagg.site.models import versions
from tests.support.commands import run_command


def test_new_roster_arrives_as_a_delta_unless_the_stored_one_is_damaged(
    create_deployment, monkeypatch
):
    is_delta_by_base, decode_roster_delta = [], versions.decode_roster_delta

    def record_body(base, body):
        is_delta_by_base.append((base == b"damaged", body.startswith(zstandard.FRAME_HEADER)))
        return decode_roster_delta(base, body)

    deployment = create_deployment(max_versions=1)
    deployment.start_training()
    deployment.wait_for_version(1)
    monkeypatch.setattr(versions, "decode_roster_delta", record_body)
    directory = deployment.get_site_directory(deployment.site_ids[0])
    (directory.data_directory / "roster.bin").write_bytes(b"damaged")

    run_command("authority", "add", deployment.path, "extra", "--organization", "extra")
    run_command("authority", "revoke", deployment.path, "extra")
    deployment.change_settings(max_versions=2)

    assert deployment.wait_for_version(2).manifest.survivor_count == 4
    assert sorted(is_delta_by_base) == [(False, True)] * 3 + [(True, False)]
