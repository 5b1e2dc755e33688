"""Which rosters need the authority's acceptance for a revert, a replacement or a restore."""

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from secagg.errors import ConfigurationError, ProtocolError
from secagg.protocol.differencing import require_disclosure_acceptance
from secagg.protocol.membership import Roster, RosterEntry
from secagg.protocol.signed_base import sign_base, verify_base
from secagg.protocol.wire import BlobRef


def create_roster(site_count, organization_count, revoked_count=0):
    entries = (
        RosterEntry(
            f"site-{index}", f"org-{index % organization_count}", b"", index < revoked_count
        )
        for index in range(site_count)
    )
    return Roster("federation", 0, tuple(entries))


@pytest.mark.parametrize(
    ("sample_size", "roster"),
    [
        pytest.param(600, create_roster(2400, 380), id="main_job"),
        pytest.param(600, create_roster(775, 380), id="documented_minimum"),
        pytest.param(6000, create_roster(24000, 380), id="large"),
    ],
)
def test_varying_samples_need_no_acceptance(sample_size, roster):
    result = require_disclosure_acceptance("a revert", sample_size, roster, is_accepted=False)

    assert result is None


@pytest.mark.parametrize(
    ("sample_size", "roster"),
    [
        pytest.param(4, create_roster(4, 4), id="pilot"),
        pytest.param(3, create_roster(0, 1), id="nobody_enrolled"),
        pytest.param(600, create_roster(600, 380), id="sample_is_roster"),
        pytest.param(600, create_roster(700, 380), id="few_spare_sites"),
        pytest.param(600, create_roster(2400, 380, 1750), id="revoked_sites_do_not_count"),
        pytest.param(600, create_roster(2400, 3), id="two_organizations_own_most_sites"),
        pytest.param(10, create_roster(2400, 380), id="tiny_sample"),
    ],
)
def test_other_samples_need_acceptance(sample_size, roster):
    expected = rf"^a revert can disclose.*sample_size={sample_size} .*--accept-disclosure$"
    with pytest.raises(ConfigurationError, match=expected):
        require_disclosure_acceptance("a revert", sample_size, roster, is_accepted=False)
    require_disclosure_acceptance("a revert", sample_size, roster, is_accepted=True)


@pytest.mark.parametrize("is_accepted", [False, True])
def test_signature_covers_the_acceptance(is_accepted):
    key, head_digest = Ed25519PrivateKey.generate(), bytes(32)
    public_key = key.public_key().public_bytes_raw()
    base = sign_base(key, head_digest, BlobRef(0, bytes(32), 8), 1, accepts_disclosure=is_accepted)

    verify_base(public_key, base, head_digest)
    with pytest.raises(ProtocolError, match="invalid base signature"):
        verify_base(public_key, replace(base, accepts_disclosure=not is_accepted), head_digest)


@pytest.mark.parametrize(
    "other", [None, BlobRef(0, bytes(32), 9), BlobRef(0, b"\x01" * 32, 8), BlobRef(1, bytes(32), 8)]
)
def test_signature_covers_the_frozen_part(other):
    key, head_digest, blob = Ed25519PrivateKey.generate(), bytes(32), BlobRef(0, bytes(32), 8)
    public_key = key.public_key().public_bytes_raw()
    base = sign_base(key, head_digest, blob, None, frozen=blob)

    verify_base(public_key, base, head_digest)
    with pytest.raises(ProtocolError, match="invalid base signature"):
        verify_base(public_key, replace(base, frozen=other), head_digest)
