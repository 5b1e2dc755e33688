from types import SimpleNamespace

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from secagg.administration.authority.policy import derive_policy
from secagg.protocol.membership import Roster, RosterEntry, sign_document
from secagg.protocol.operations import ChangeMembership
from secagg.protocol.rounds.audit import _describe_values

KEY = Ed25519PrivateKey.generate()
VIEW = SimpleNamespace(
    authority_key=KEY.public_key().public_bytes_raw(),
    roster=Roster("f", 0, ()),
    policy=replace(derive_policy("f", 0, bytes(32), "abc", {}), trainer_config={"mode": 1}),
)


def test_value_that_changes_only_its_type_is_logged():
    policy = replace(VIEW.policy, trainer_config={"mode": True})
    values = _describe_values(VIEW, ChangeMembership(signed_policy=sign_document(KEY, policy)))
    assert values["trainer_config"]["mode"] is True


def test_site_that_arrives_revoked_is_logged_as_revoked():
    roster = Roster("f", 2, (RosterEntry("new", "X", bytes(32), is_revoked=True),))
    values = _describe_values(VIEW, ChangeMembership(sign_document(KEY, roster)))
    assert values == {"roster_serial": 2, "enrolled": ["new"], "revoked": ["new"]}
