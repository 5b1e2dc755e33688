"""Every parser either returns a value or raises ProtocolError."""

import contextlib
import functools
import json
import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from secagg.errors import ProtocolError
from secagg.protocol.chain import verify_evidence
from secagg.protocol.descriptor import RunContext
from secagg.protocol.kernel import CHECKSUM_PRIME
from secagg.protocol.membership import verify_policy, verify_roster
from secagg.protocol.messages import Answer, NodeMessage, Withdrawal, WithdrawalReason
from secagg.protocol.rounds.requests import accept_answer, build_requests
from secagg.protocol.rounds.state import ClusterState, Phase
from secagg.protocol.vector.delta import apply_delta
from secagg.protocol.vector.encoding import UploadFormat
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.outliers import Size
from secagg.protocol.vector.trailer import MAGNITUDE_UNCERTAINTY, TrailerFormat
from secagg.protocol.wire import FORMAT_VERSION, create_blob_ref, decode, encode, pack_indexes
from secagg.site.training import TrainedUpdate, TrainResult
from tests.protocol.membership_fixtures import get_membership, seed_urandom
from tests.protocol.memory_run import MemoryCoordinator

MEMBERSHIP = get_membership(4, 3, site_count=5)
MODEL = MEMBERSHIP.model
seeded = settings(derandomize=True, deadline=None, max_examples=200)


def create_message_parsers(coordinator):
    """Return the parsers of the phase's request, and of its answer with the node's checks."""
    run, phase = coordinator.run, coordinator.run.state.phase
    request = build_requests(run, 0, 0.0, has_member_keys=True)[0]
    answer = coordinator.collect_answers([0]).get(0) or Withdrawal(
        run.state.digest, WithdrawalReason.OUTLIER, Size.SAMPLE_COUNT
    )
    return {
        f"{phase}_request": (lambda data: decode(data, NodeMessage), encode(request)),
        f"{phase}_answer": (
            lambda data: accept_answer(run, 0, decode(data, Answer)),
            encode(answer),
        ),
    }


@functools.cache
def create_parsers():
    """Return each parser with an input that it accepts."""
    with seed_urandom(0):
        coordinator = MemoryCoordinator(MEMBERSHIP)
        message_parsers = create_message_parsers(coordinator)
        for phase in list(Phase)[1:-1]:
            coordinator.advance_to_phase(phase)
            if phase is Phase.LIMITS:
                coordinator.require_limits()
            message_parsers |= create_message_parsers(coordinator)
        run, state = coordinator.run, coordinator.state
        coordinator.open_vector()
        coordinator.publish_version(coordinator.collect_reveals())
    manifest, key, roster = (
        coordinator.state.head_manifest,
        MEMBERSHIP.authority_key,
        run.context.roster,
    )

    def parse_evidence(data):
        return verify_evidence(
            replace(manifest, evidence=create_blob_ref(1, data)), data, roster, key
        )

    return {
        **message_parsers,
        "state": (lambda data: decode(data, ClusterState), encode(state)),
        "descriptor": (
            lambda data: RunContext(data, MEMBERSHIP.policy, roster),
            run.state.descriptor,
        ),
        "encoding": (lambda data: UploadFormat(run.context, data, MODEL), run.state.encoding),
        "model": (lambda data: Model(data).copy_arrays(), bytes(MODEL.data)),
        "delta": (lambda data: apply_delta(MODEL, data), coordinator.blobs[manifest.delta.digest]),
        "evidence": (parse_evidence, coordinator.blobs[manifest.evidence.digest]),
        "policy": (lambda data: verify_policy(key, data), MEMBERSHIP.signed_policy),
        "roster": (lambda data: verify_roster(key, data), MEMBERSHIP.signed_roster),
    }


@pytest.mark.filterwarnings("ignore:overflow encountered")
@pytest.mark.parametrize("name", create_parsers())
@seeded
@given(data=st.data())
def test_parser_raises_only_protocol_error(name, data):
    parse, valid = create_parsers()[name]
    start = data.draw(st.integers(0, len(valid) - 1))
    inserted = data.draw(st.binary(max_size=9))
    stop = start + data.draw(st.sampled_from([0, 1, len(inserted), len(inserted), len(valid)]))

    assert parse(valid) is not None
    with contextlib.suppress(ProtocolError):
        parse(valid[:start] + inserted + valid[stop:])


@pytest.mark.parametrize("name", create_parsers())
def test_every_truncation_and_another_format_version_are_refused(name):
    parse, valid = create_parsers()[name]

    for data in (
        bytes([FORMAT_VERSION + 1]) + valid[1:],
        valid + b"\0",
        *(valid[:size] for size in range(len(valid))),
    ):
        with pytest.raises(ProtocolError):
            parse(data)


def create_file(header, data_size):
    text = header if isinstance(header, bytes) else json.dumps(header).encode()
    return len(text).to_bytes(8, "little") + text + bytes(data_size)


@pytest.mark.parametrize(
    ("changes", "data_size"),
    [
        ({"dtype": "C64"}, 8),
        ({"dtype": []}, 8),
        ({"shape": [-2, -1]}, 8),
        ({"shape": [2.0]}, 8),
        ({"shape": [1] * 70 + [2]}, 8),
        ({"shape": [0, 10**30], "data_offsets": [0, 0]}, 0),
        ({"shape": [2**40], "data_offsets": [0, 2**42]}, 8),
        ({"data_offsets": [4, 12]}, 12),
        ({"data_offsets": None}, 8),
    ],
)
def test_invalid_tensor_entry_is_refused(changes, data_size):
    entry = {"dtype": "F32", "shape": [2], "data_offsets": [0, 8]}
    assert Model(create_file({"weight": entry}, 8)).parameter_count == 2

    with pytest.raises(ProtocolError, match="invalid safetensors file"):
        Model(create_file({"weight": {**entry, **changes}}, data_size))


@pytest.mark.parametrize("header", [b"[]", b"7", b"[" * 10**5, b"\xff", {"a": 1}], ids=type)
def test_invalid_header_is_refused(header):
    with pytest.raises(ProtocolError, match="invalid safetensors file"):
        Model(create_file(header, 0))


@pytest.mark.parametrize(
    ("changes", "site_changes", "expected_message"),
    [
        ({"federation_id": "other"}, {}, "different federations"),
        ({"kind": "calibration"}, {}, "calibration"),
        ({"base_digest": bytes(32)}, {}, "not the initial model"),
        ({"sample": pack_indexes([0, 1, 2])}, {}, "3 distinct sites"),
        ({"sample": pack_indexes([0, 1, 1, 2])}, {}, "3 distinct sites in 4 entries"),
        ({"sample": pack_indexes([1, 0, 2, 3])}, {}, "ascending order"),
        ({"sample": pack_indexes([0, 1, 2, 5])}, {}, "roster index 5"),
        ({"sample": bytes(15)}, {}, "multiple of 4"),
        ({}, {"is_revoked": True}, "revoked"),
        ({}, {"organization": "same"}, "max_sites_per_organization=2"),
    ],
)
def test_invalid_descriptor_is_refused(changes, site_changes, expected_message):
    sites = tuple(replace(site, **site_changes) for site in MEMBERSHIP.roster.sites)
    roster = replace(MEMBERSHIP.roster, sites=sites)

    with pytest.raises(ProtocolError, match=expected_message):
        RunContext(MEMBERSHIP.encode_descriptor(**changes), MEMBERSHIP.policy, roster)


SELF_SEED = bytes(range(16))
TRAILER = TrailerFormat(MODEL, ("loss", "accuracy"), bytes(16))


def create_update(value, sample_count, **metrics):
    model = {"weight": np.full(4, value, np.float32)}
    return TrainedUpdate(MODEL, TrainResult(model, sample_count, metrics))


@seeded
@given(st.binary(min_size=TRAILER.size, max_size=TRAILER.size))
def test_random_trailer_is_refused(data):
    assert TRAILER.decode_totals(data) is None


def test_trailer_fields_hold_largest_sample_at_largest_values():
    limit = float(np.finfo(np.float32).max)
    update = create_update(limit, 2**48, loss=2.0**62, accuracy=-(2.0**62))

    totals = TRAILER.decode_totals(
        TRAILER.to_bytes(
            65_535 * TRAILER.encode_update(update, 5, group_key=b"", self_seed=SELF_SEED)
        )
    )

    assert (totals.sample_count, totals.changed_site_count) == (65_535 * 2**48, 65_535)
    assert limit / MAGNITUDE_UNCERTAINTY <= totals.magnitudes[0] <= limit
    assert TRAILER.unmask_metrics(totals, 65_535 * SELF_SEED) == {
        "loss": 2.0**62,
        "accuracy": -(2.0**62),
    }


def test_metric_is_averaged_over_sites_with_finite_values():
    updates = [create_update(0, 1, loss=3.0)] * 3
    updates += [create_update(0, 9, loss=math.inf, accuracy=math.nan)] * 3

    total = sum(
        TRAILER.encode_update(update, 0, group_key=b"", self_seed=SELF_SEED) for update in updates
    )

    totals = TRAILER.decode_totals(TRAILER.to_bytes(total))
    assert TRAILER.unmask_metrics(totals, 6 * SELF_SEED) == {"loss": 3.0}
    assert TRAILER.unmask_metrics(totals, 5 * SELF_SEED + bytes(16)) is None


def test_summed_checksum_does_not_reveal_carries_of_single_sites():
    def sum_trailers(*checksums):
        return sum(
            TRAILER.encode_update(create_update(1, 1), item, group_key=b"", self_seed=SELF_SEED)
            for item in checksums
        )

    totals = [sum_trailers(CHECKSUM_PRIME - 1, 3) for _ in range(10)]

    assert len(set(totals)) == 10
    assert {TRAILER.decode_totals(TRAILER.to_bytes(item)).vector_checksum for item in totals} == {2}
