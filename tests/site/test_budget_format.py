"""A return to release 0.4.0 must refund no privacy budget."""

from msgspec.structs import replace

from secagg.site.rounds.privacy_budget import PrivacyBudget
from secagg.storage.files import read_state_file
from tests.protocol.membership_fixtures import get_membership


def test_count_is_stored_in_format_version_4(tmp_path):
    privacy = {"dp_clip_norm": 1.0, "dp_noise_multiplier": 2.0, "dp_max_rho": 10.0}

    PrivacyBudget(tmp_path).charge_upload(replace(get_membership(4, 3).policy, **privacy))

    assert read_state_file(tmp_path / "privacy-budget.bin")[0] == 4
    assert PrivacyBudget(tmp_path).spending.upload_count == 1
