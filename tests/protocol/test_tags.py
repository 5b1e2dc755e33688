"""The names of tags, and the leader's checks of a change."""

from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from secagg.errors import ConfigurationError
from secagg.protocol.manifest import Manifest
from secagg.protocol.operations import ChangeTag, OperatorCommand
from secagg.protocol.rounds.commands import apply_command
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.settings import Settings
from secagg.protocol.tags import MAX_TAG_COUNT, Tag, parse_tag_name
from secagg.protocol.wire import create_blob_ref, decode, encode

BLOB = create_blob_ref(0, b"")
STATE = ClusterState(
    roster=BLOB,
    head=encode(Manifest(version=5, model=BLOB)),
    signed_policy=b"",
    settings=Settings(),
)


def change_tag(state, name, version):
    command = ChangeTag(name, None if version is None else Tag(version, bytes(32)))
    return apply_command(SimpleNamespace(state=state), command).state


@given(st.text() | st.from_regex(r"[a-zA-Z0-9\u212a\u0130 ._-]{0,70}\n?", fullmatch=True))
def test_accepted_name_is_valid_on_the_wire_and_is_no_number(text):
    try:
        name = parse_tag_name(text)
    except ConfigurationError:
        return
    assert decode(encode(ChangeTag(name, None)), OperatorCommand).name == name == text.lower()
    assert name[0].isalpha()


def test_leader_refuses_an_unpublished_version():
    with pytest.raises(ConfigurationError, match="version=6 is not published: expected 0 to 5"):
        change_tag(STATE, "production", 6)


def test_full_list_permits_only_moves_and_deletions():
    tags = {f"tag-{index}": Tag(0, bytes(32)) for index in range(MAX_TAG_COUNT)}
    state = replace(STATE, tags=tags)

    with pytest.raises(ConfigurationError, match="model untag"):
        change_tag(state, "production", 1)
    assert change_tag(state, "tag-0", 5).tags["tag-0"].version == 5
    assert "production" in change_tag(change_tag(state, "tag-0", None), "production", 1).tags
