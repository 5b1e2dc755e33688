"""A second implementation of docs/protocol/, and the committed vectors that both must produce.

Only the standard library, AES, BLAKE3 and the curve operations are used for the expected values.
A change to vectors.json is a change of the wire format.
"""

import json
import math
import operator
import struct
from fractions import Fraction
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from xxhash import xxh3_128

from secagg.protocol.descriptor import Descriptor, RunContext
from secagg.protocol.manifest import Statement
from secagg.protocol.messages import LimitsRequest, Withdrawal, WithdrawalReason
from secagg.protocol.participant import Participant
from secagg.protocol.sharing import reports
from secagg.protocol.sharing.keys import (
    MaskSeeds,
    PrivateKey,
    derive_pairwise_seeds,
    derive_self_seed,
)
from secagg.protocol.sharing.shares import (
    create_upload_bundle,
    derive_trailer_secret,
    get_self_mask_binding,
)
from secagg.protocol.signatures import sign_payload
from secagg.protocol.vector.bound_report import create_bound_report
from secagg.protocol.vector.encoding import Encoding, UploadFormat
from secagg.protocol.vector.masking import MaskedUpload
from secagg.protocol.vector.outliers import Size
from secagg.protocol.vector.size_report import create_size_report
from secagg.protocol.wire import encode, pack_indexes
from secagg.site.training import TrainedUpdate, TrainResult
from tests.protocol.aggregation import read_upload
from tests.protocol.membership_fixtures import create_model, get_membership

VECTORS_PATH = Path(__file__).with_name("vectors.json")
PRIME = 2**61 - 1
FIELD_PRIME = 2**31 - 1

# The inputs. The sample has n = L = 4, t = 3 and k = 2. The site at `POSITION` has the secret
# `OTHER_SECRET` in common with the member at position 2, and no key of any other member.
MEMBERSHIP = get_membership(4, 3)
POSITION = 1
SECRET = bytes(range(32))
OTHER_SECRET = bytes(range(32, 64))
GROUP_KEY = bytes(range(64, 80))
SAMPLE_COUNT = 300
LOSS = 0.75
TRAINED = {
    "batch_count": np.array([3], np.int64),
    "bias": np.zeros(2, np.float32),
    "weight": np.array([[1.5, -2.25, 0.0], [1000.0, 0.75, 3.0]], np.float32),
}
"""In the order of the flat vector. Every value of the base model is 0."""
STEPS = (1.0, 1.0, 0.375)
WIDTHS = (16, 0, 24)
DROPPED_BITS = 3
RANDOM_ELEMENT = 0x01010101
DESCRIPTOR = encode(
    Descriptor(
        federation_id="federation",
        policy_digest=bytes([1] * 32),
        roster_digest=bytes([2] * 32),
        attempt=7,
        base_version=3,
        base_digest=bytes([3] * 32),
        sample=pack_indexes(range(4)),
    )
)
ENCODING = encode(
    Encoding(
        steps=STEPS,
        widths=bytes(WIDTHS),
        segments=bytes([0b101]),
        nonnegative_tensors=bytes(1),
        narrow_tensors=bytes([0b100]),
        narrow_positions=bytes([1 << POSITION]),
        dropped_bits=DROPPED_BITS,
        metric_names=("loss",),
    )
)
RUN = blake3(DESCRIPTOR).digest()
ENCODING_DIGEST = blake3(ENCODING).digest()


def compute_production_values():
    """Keys and the private seed are `SECRET`. A private integer below s is floor(s / 2) in the
    bound report and in the trailer's magnitudes. Every other random byte is 0x01.
    """
    context = RunContext(DESCRIPTOR, MEMBERSHIP.policy, MEMBERSHIP.roster)
    identity_key = MEMBERSHIP.identity_keys[POSITION]
    model = create_model({name: np.zeros_like(values) for name, values in TRAINED.items()})
    update = TrainedUpdate(model, TrainResult(TRAINED, SAMPLE_COUNT, {"loss": LOSS}))
    with mock.patch("os.urandom", lambda size: SECRET):
        keys = Participant(context, POSITION, identity_key).answer_keys()
    neighbor_keys = {0: PrivateKey(OTHER_SECRET).public_key}
    seeds = derive_pairwise_seeds(PrivateKey(SECRET), RUN, POSITION, neighbor_keys)
    seeds = MaskSeeds(derive_self_seed(SECRET, RUN, POSITION), seeds.subtracted)
    trailer_seed = derive_self_seed(derive_trailer_secret(SECRET), RUN, POSITION)
    trailer_seeds = MaskSeeds(trailer_seed, seeds.subtracted)
    binding = get_self_mask_binding(b"\x0f", ENCODING_DIGEST)
    with (
        mock.patch("os.urandom", lambda size: b"\x01" * size),
        mock.patch("secagg.protocol.vector.bound_report.draw_integer", lambda stop: stop // 2),
        mock.patch("secagg.protocol.vector.trailer.draw_integer", lambda stop: stop // 2),
    ):
        sizes = create_size_report(model, update, 4)
        bounds = create_bound_report(model, update, 4)
        report_bundles = {
            sender: reports.create_report_bundle(context, sender, sizes, bounds, {2: OTHER_SECRET})
            for sender in (0, 1, 3)
        }
        bundle = create_upload_bundle(context, POSITION, SECRET, {2: OTHER_SECRET}, binding)
        upload_format = UploadFormat(context, ENCODING, model)

        def create_ending(checksum, counter_indexes):
            fields = upload_format.trailer.encode_update(
                update, checksum, group_key=GROUP_KEY, self_seed=seeds.added
            )
            return upload_format.trailer.mask_trailer(fields, trailer_seeds) + bundle

        upload = MaskedUpload(
            upload_format,
            POSITION,
            model,
            update,
            seeds=seeds,
            create_ending=create_ending,
            private_seed=SECRET,
        )
        upload_bytes = bytes(read_upload(upload))
    sum_statement = reports.SumStatement(RUN, reports.SumKind.BOUND, b"\x0b")
    layout = reports.ReportLayout(context.parameters, len(sizes), len(bounds))
    table_data = reports.encode_report_table(layout, list(report_bundles.values()))
    ciphertexts = reports.ReportTable(layout, [(table_data, [0, 1, 3])]).get_ciphertexts(
        sum_statement.kind, context.committee.index(2), [0, 1, 3]
    )
    secrets = dict.fromkeys(report_bundles, OTHER_SECRET)
    statement = Statement(RUN, b"\x0f", ENCODING_DIGEST, b"\x07")
    return {
        "descriptor": DESCRIPTOR,
        "encoding": ENCODING,
        "limits_request": encode(LimitsRequest(RUN, {Size.FLOAT_NORM: 2.0})),
        "withdrawal": encode(Withdrawal(RUN, WithdrawalReason.OUTLIER, Size.FLOAT_NORM)),
        "run": context.digest,
        "committee": bytes(context.committee),
        "keys_signature": keys.signature,
        "size_report": pack_elements(sizes),
        "bound_report": pack_elements(bounds),
        "report_bundle": report_bundles[POSITION],
        "sum_signature": sign_payload(identity_key, "sum", sum_statement.payload),
        "summed_share": reports.add_report_shares(context, sum_statement, 2, ciphertexts, secrets),
        "statement_signature": sign_payload(identity_key, "statement", statement.payload),
        "self_seed": seeds.added,
        "trailer_seed": trailer_seed,
        "pairwise_seed": seeds.subtracted,
        "self_mask_bundle": bundle,
        "upload": upload_bytes,
    }


def pack_elements(elements):
    return struct.pack(f"<{len(elements)}I", *elements)


def derive_reference_key(secret, label, *positions):
    material = secret + RUN + b"".join(struct.pack("<I", item) for item in positions)
    return blake3(material, derive_key_context=f"secagg v1 {label.decode()}").digest()[:16]


def read_keystream(seed, block_index, size):
    counter = modes.CTR(block_index.to_bytes(16, "big"))
    return Cipher(algorithms.AES(seed), counter).encryptor().update(bytes(size))


def create_reference_entries(committee, secret, kind):
    words, point = struct.unpack("<8I", secret), committee.index(2) + 1
    limbs = [word % 2**30 for word in words]
    limbs.append(sum(word >> 30 << 2 * index for index, word in enumerate(words)))
    # The quadratic with f(0) = limb and f(1) = f(2) = 0x01010101.
    weight = (point - 1) * (point - 2) // 2
    values = ((0x01010101 + (limb - 0x01010101) * weight) % (2**31 - 1) for limb in limbs)
    share = struct.pack("<9I", *values)
    associated_data = RUN + kind + struct.pack("<2I", POSITION, 2)
    associated_data += blake3(b"\x0f").digest() + ENCODING_DIGEST
    cipher = AESGCM(derive_reference_key(OTHER_SECRET, kind, POSITION, 2))
    entry = cipher.encrypt(bytes(12), share, associated_data)
    entry += blake3(b"secagg/1/share-digest\0" + share).digest(8)
    return b"".join(entry if member == 2 else bytes(60) for member in committee)


def list_tensor_values():
    """Return each tensor's flat values, and its fraction bits f and integer bits g."""
    return [
        (values.ravel().tolist(), *((0, 65) if values.dtype == np.int64 else (149, 129)))
        for values in TRAINED.values()
    ]


def create_reference_size_report():
    """`bias` is a small vector. `batch_count` is none, because it holds all integers."""
    norm = math.hypot(*TRAINED["weight"].ravel().tolist())
    half_powers = [2 ** (index // 2) * math.sqrt(2) ** (index % 2) for index in range(161)]
    integer_edges = [0, *half_powers, math.inf]
    float_edges = [0, *(4.0**exponent for exponent in range(-80, 81)), math.inf]
    counters = []
    for size, edges in (
        (SAMPLE_COUNT, half_powers[:97]),
        (3, integer_edges),
        (3, integer_edges),
        (norm, float_edges),
        (norm, float_edges),
        (norm / math.sqrt(6), float_edges),
    ):
        bin_index = sum(edge < size for edge in edges)
        counters += [int(index == bin_index) for index in range(len(edges))]
    counters += [0] * 97  # The site is not idle.
    # bit_length(n) is 3, so an element holds 10 counters.
    return [
        sum(counter << 3 * lane for lane, counter in enumerate(counters[start : start + 10]))
        for start in range(0, len(counters), 10)
    ]


def create_reference_bound_report():
    tensors, elements = list_tensor_values(), []
    weight = SAMPLE_COUNT * (2**16 + 2**16 // 2)
    for values, fraction_bits, integer_bits in [([1], 0, 0), *tensors]:
        value = weight * math.ceil(Fraction(max(map(abs, values))) * 2**fraction_bits)
        value += value // 2**16 // 2
        limb_count = math.ceil((fraction_bits + integer_bits + 66) / 28)
        elements += [value >> 28 * index & 2**28 - 1 for index in range(limb_count)]
    flags = [min(values) < 0 for values, *_ in tensors] + [any(values) for values, *_ in tensors]
    return elements + [flag * (1 + (FIELD_PRIME - 1) // 2) for flag in flags]


def create_reference_packed_share(report, member_index):
    column_count = len(report) // 2 + 1
    elements = report + [0] * (2 * column_count - 1 - len(report))
    stream = blake3(b"secagg/4/report-checksum\0" + RUN).digest(4 * len(elements))
    weights = (word % (FIELD_PRIME - 1) + 1 for word in struct.unpack(f"<{len(elements)}I", stream))
    elements.append(sum(map(operator.mul, elements, weights)) % FIELD_PRIME)
    x = 2 + member_index
    # The Lagrange basis of the points 0, 1 and 2.
    basis = ((x - 1) * (x - 2) // 2, -x * (x - 2), x * (x - 1) // 2)
    return [
        sum(map(operator.mul, basis, (first, second, RANDOM_ELEMENT))) % FIELD_PRIME
        for first, second in zip(elements[:column_count], elements[column_count:], strict=True)
    ]


def create_reference_report_bundle(committee, size_report, bound_report):
    body = b""
    for kind, report in (
        (b"size-report-share", size_report),
        (b"bound-report-share", bound_report),
    ):
        share = pack_elements(create_reference_packed_share(report, committee.index(2)))
        cipher = AESGCM(derive_reference_key(OTHER_SECRET, kind, POSITION, 2))
        entry = cipher.encrypt(bytes(12), share, RUN + kind + struct.pack("<2I", POSITION, 2))
        body += b"".join(entry if member == 2 else bytes(len(entry)) for member in committee)
    prefix = b"secagg/4/report-bundle\0" + RUN + struct.pack("<I", POSITION)
    return body + blake3(prefix + body).digest(16)


def create_reference_flag(is_set):
    residue = 1 + int.from_bytes(b"\x01" * 16, "little") % (PRIME - 1)
    return is_set * residue + PRIME * 0x010101010101, 16


def compute_reference_metric_weight():
    data = blake3(b"secagg/1/metric-factor\0" + GROUP_KEY + bytes(4)).digest(36)
    weight = SAMPLE_COUNT
    for start in range(0, 36, 9):
        weight *= (int.from_bytes(data[start : start + 8], "little") | 2**63) * 2 ** data[start + 8]
    return weight + weight * int.from_bytes(b"\x01" * 168, "little") // 2**1396


def create_reference_vector(added_seed, subtracted_seed, checksum_seed):
    """Return the packed vector and its checksum."""
    added, subtracted = (
        struct.unpack("<9I", read_keystream(seed, 0, 36)) for seed in (added_seed, subtracted_seed)
    )
    coefficients = struct.unpack("<9Q", read_keystream(checksum_seed, 0, 72))
    vector, checksum, index = b"", 0, 0
    for (values, *_), step, width, dropped_bits in zip(
        list_tensor_values(), STEPS, WIDTHS, (0, 0, DROPPED_BITS), strict=True
    ):
        half, packed = 2**dropped_bits // 2, 0
        for offset, value in enumerate(values):
            integer = round(value * (SAMPLE_COUNT / step))  # Integral, so no offset changes it.
            word = (integer + half + added[index] - subtracted[index]) % 2**width
            packed |= word >> dropped_bits << (width - dropped_bits) * offset
            checksum += coefficients[index] % 2**61 * (integer + half - word % 2**dropped_bits)
            index += 1
        vector += packed.to_bytes(math.ceil(len(values) * (width - dropped_bits) / 8), "little")
    return vector, checksum % PRIME


def create_reference_upload(added_seed, trailer_seed, subtracted_seed, bundle):
    seeds = blake3(b"secagg/1/checksum\0" + RUN + ENCODING_DIGEST).digest()
    body, checksum = create_reference_vector(added_seed, subtracted_seed, seeds[:16])
    tensors, fields = list_tensor_values(), [(SAMPLE_COUNT, 10)]
    for values, fraction_bits, integer_bits in tensors:
        value = SAMPLE_COUNT * math.ceil(
            Fraction(max(map(abs, values))) * 2 ** (fraction_bits + 16)
        )
        fields.append(
            (value - value // 2**8 // 2, math.ceil((fraction_bits + integer_bits) / 8) + 12)
        )
    blinding = PRIME * int.from_bytes(b"\x01" * 16, "little")
    weight = compute_reference_metric_weight()
    metric = 1 + (weight << 24) + (weight * int((Fraction(LOSS) + 2**1024) * 2**1074) << 8 * 171)
    metric_mask = blake3(b"secagg/5/metric-mask\0" + added_seed).digest(602 + 16)
    fields += [
        (1, 3),
        *((int(any(values)), 3) for values, *_ in tensors),
        (metric + int.from_bytes(metric_mask, "little"), 602 + 19),
        *(
            create_reference_flag(flag)
            for values, *_ in tensors
            for flag in (min(values) < 0, min(values) <= 0 <= max(values), max(values) > 0)
        ),
        (checksum + blinding, 26),
    ]
    factors = struct.unpack(f"<{len(fields)}Q", blake3(seeds[16:]).digest(8 * len(fields)))
    own_checksum = sum(factor * value for factor, (value, _) in zip(factors, fields, strict=True))
    fields.append((own_checksum % PRIME + blinding, 26))
    trailer = int.from_bytes(
        b"".join(item.to_bytes(size, "little") for item, size in fields), "little"
    )
    trailer_size = 4 * math.ceil(sum(size for _, size in fields) / 4)
    for sign, seed in ((1, trailer_seed), (-1, subtracted_seed)):
        trailer += sign * int.from_bytes(read_keystream(seed, 2**46, trailer_size), "little")
    body += (trailer % 2 ** (8 * trailer_size)).to_bytes(trailer_size, "little") + bundle
    return body + xxh3_128(RUN + ENCODING_DIGEST + struct.pack("<I", POSITION) + body).digest()


@pytest.fixture(scope="module")
def vectors():
    return {
        name: bytes.fromhex(text) for name, text in json.loads(VECTORS_PATH.read_text()).items()
    }


def test_production_code_matches_vectors(vectors):
    assert compute_production_values() == vectors


def test_specification_matches_vectors(vectors):
    key, other_key = map(X25519PrivateKey.from_private_bytes, (SECRET, OTHER_SECRET))
    sign = MEMBERSHIP.identity_keys[POSITION].sign
    self_seed = derive_reference_key(SECRET, b"self-mask", POSITION)
    shared_secret = key.exchange(other_key.public_key())
    pairwise_seed = derive_reference_key(shared_secret, b"pairwise-mask", 0, POSITION)
    trailer_secret = blake3(b"secagg/2/trailer-secret\0" + SECRET).digest()
    trailer_seed = derive_reference_key(trailer_secret, b"self-mask", POSITION)
    committee = list(vectors["committee"])
    bundle = blake3(b"secagg/1/self-mask-commitment\0" + trailer_secret).digest()
    bundle += create_reference_entries(committee, trailer_secret, b"trailer-mask-share")
    bundle += create_reference_entries(committee, SECRET, b"self-mask-share")

    size_report, bound_report = create_reference_size_report(), create_reference_bound_report()
    bound_share = create_reference_packed_share(bound_report, committee.index(2))

    expected = {
        "run": blake3(vectors["descriptor"]).digest(),
        "limits_request": b"\x05\x83\xa4type\xadLimitsRequest\xa3run\xc4\x20%b\xa6limits"
        b"\x81\xaafloat_norm\xcb%b" % (RUN, struct.pack(">d", 2.0)),
        "withdrawal": b"\x05\x84\xa4type\xaaWithdrawal\xa3run\xc4\x20%b\xa6reason\xa7outlier"
        b"\xa9size_name\xaafloat_norm" % RUN,
        "size_report": pack_elements(size_report),
        "bound_report": pack_elements(bound_report),
        "report_bundle": create_reference_report_bundle(committee, size_report, bound_report),
        "sum_signature": sign(b"secagg/1/sum\0%bbound\0\x0b" % RUN),
        "summed_share": pack_elements([3 * element % FIELD_PRIME for element in bound_share]),
        "keys_signature": sign(b"secagg/1/keys\0" + RUN + key.public_key().public_bytes_raw() * 2),
        "statement_signature": sign(b"secagg/1/statement\0%b\x0f%b\x07" % (RUN, ENCODING_DIGEST)),
        "self_seed": self_seed,
        "trailer_seed": trailer_seed,
        "pairwise_seed": pairwise_seed,
        "self_mask_bundle": bundle,
        "upload": create_reference_upload(self_seed, trailer_seed, pairwise_seed, bundle),
    }

    assert expected == {name: vectors[name] for name in expected}
