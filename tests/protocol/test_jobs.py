"""A document that the authority signs for one job is valid for no other."""

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import asdict, replace

from secagg.errors import ConfigurationError, ProtocolError
from secagg.protocol.jobs import JobName, get_job_key, get_job_path, validate_job_name
from secagg.protocol.manifest import Manifest, create_genesis_manifest
from secagg.protocol.membership import sign_bytes, sign_document, verify_policy
from secagg.protocol.rounds.state import ClusterState, FederationState
from secagg.protocol.settings import Settings
from secagg.protocol.wire import create_blob_ref, decode, encode
from tests.protocol.membership_fixtures import Membership, derive_signing_key

SIGNING_KEY = derive_signing_key("authority")
AUTHORITY_KEY = SIGNING_KEY.public_key().public_bytes_raw()
POLICY = Membership(4, 3).policy


@pytest.mark.parametrize("signed_job", ["default", "demand", "churn"])
@pytest.mark.parametrize("job", ["default", "demand", "churn"])
def test_policy_is_valid_only_for_its_job(signed_job, job):
    signed_policy = sign_document(SIGNING_KEY, replace(POLICY, job=signed_job))

    if job == signed_job:
        assert verify_policy(AUTHORITY_KEY, signed_policy, job).job == job
    else:
        with pytest.raises(ProtocolError, match=r"signature|signed for job"):
            verify_policy(AUTHORITY_KEY, signed_policy, job)


def test_policy_of_a_release_without_jobs_belongs_to_the_default_job():
    fields = {key: value for key, value in asdict(POLICY).items() if key != "job"}

    signed_policy = sign_bytes(SIGNING_KEY, "policy", encode(fields, 3), 3)

    assert verify_policy(AUTHORITY_KEY, signed_policy) == POLICY


def test_jobs_that_start_from_one_model_have_different_manifests():
    model = create_blob_ref(0, b"model")

    manifests = {create_genesis_manifest(model, 1.0, job=job) for job in ("default", "a", "b")}

    assert len(manifests) == 3
    assert all(decode(item, Manifest).model == model for item in manifests)


@given(st.text(max_size=40) | st.from_regex(r"[a-z][a-zA-Z0-9_./-]{0,33}\n?", fullmatch=True))
def test_commands_and_messages_accept_the_same_names(name):
    try:
        validate_job_name(name)
    except ConfigurationError:
        with pytest.raises(ProtocolError):
            decode(encode(name), JobName)
    else:
        assert decode(encode(name), JobName) == name
        assert not set(name) & set("./\n")


def test_only_further_jobs_have_their_name_in_paths_and_keys():
    assert get_job_path("default", "/v1/head") == "/v1/head"
    assert get_job_path("demand", "/v1/head") == "/v1/jobs/demand/head"
    assert get_job_key("default", "secagg/versions/1") == "secagg/versions/1"
    assert get_job_key("demand", "secagg/versions/1") == "secagg/jobs/demand/versions/1"


def test_job_adopts_the_federations_changes_and_keeps_its_own_fields():
    roster = create_blob_ref(0, b"roster")
    state = ClusterState(
        job="demand", head=b"head", signed_policy=b"policy", roster=roster, settings=Settings()
    )
    later = FederationState(roster=roster, sequence_number=9, updated_at=9.0)
    assert state.adopt_federation(later) is state

    changes = {"epoch": 2, "roster": create_blob_ref(0, b"new"), "signed_revocations": (b"key",)}

    assert state.adopt_federation(replace(later, **changes)) == replace(state, **changes)
