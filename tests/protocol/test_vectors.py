"""A second implementation of docs/protocol.md, and the committed vectors that both must produce.

Only the standard library, AES, BLAKE3 and the curve operations are used for the expected values.
A change to vectors.json is a change of the wire format.
"""

import json
import math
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

from secagg.protocol.descriptor import Descriptor, RunContext, RunKind
from secagg.protocol.manifest import Statement
from secagg.protocol.messages import Withdrawal, WithdrawalReason
from secagg.protocol.participant import Participant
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
from secagg.protocol.vector.encoding import Encoding, UploadFormat
from secagg.protocol.vector.masking import MaskedUpload
from secagg.protocol.wire import encode, pack_indexes
from secagg.site.training import TrainedUpdate, TrainResult
from tests.protocol.aggregation import read_upload
from tests.protocol.membership_fixtures import get_membership

VECTORS_PATH = Path(__file__).with_name("vectors.json")
PRIME = 2**61 - 1
MEMBERSHIP = get_membership(4, 3)
SECRET, OTHER_SECRET = bytes(range(32)), bytes(range(32, 64))
VALUES, SAMPLE_COUNT, LOSS, STEP = [1.5, -2.25, 0.0, 1000.0], 300, 0.75, 0.375
NORM = math.sqrt(sum(value**2 for value in VALUES))
LIMITS = (1000.0, 1e6, 1.0, 3000.0, 1500.0)
LIMIT_FRACTIONS = sorted(
    [0.71 * 2**-k for k in range(8)] + [2**-k for k in (*range(1, 9), 16, 24)], reverse=True
)
GROUP_KEY = bytes(range(64, 80))
POSITION, MODULUS_BITS, DROPPED_BITS = 1, 24, 3
DESCRIPTOR = encode(
    Descriptor(
        federation_id="federation",
        policy_digest=bytes([1] * 32),
        roster_digest=bytes([2] * 32),
        attempt=7,
        kind=RunKind.MAIN,
        base_version=3,
        base_digest=bytes([3] * 32),
        sample=pack_indexes(range(4)),
    )
)
ENCODING = encode(
    Encoding(
        modulus_bits=MODULUS_BITS,
        steps=(STEP,),
        dropped_bits=bytes([0, DROPPED_BITS, 0, 0]),
        metric_names=("loss",),
        max_size_limits=LIMITS,
    )
)
RUN, ENCODING_DIGEST = blake3(DESCRIPTOR).digest(), blake3(ENCODING).digest()


def compute_production_values():
    """Every random byte is 0x01 here, except in keys and the private seed: `SECRET`."""
    context = RunContext(DESCRIPTOR, MEMBERSHIP.policy, MEMBERSHIP.roster)
    identity_key, model = MEMBERSHIP.identity_keys[POSITION], MEMBERSHIP.model
    with mock.patch("os.urandom", lambda size: SECRET):
        keys = Participant(context, POSITION, identity_key).answer_keys()
    neighbor_keys = {0: PrivateKey(OTHER_SECRET).public_key}
    seeds = derive_pairwise_seeds(PrivateKey(SECRET), RUN, POSITION, neighbor_keys)
    seeds = MaskSeeds(derive_self_seed(SECRET, RUN, POSITION), seeds.subtracted)
    trailer_seed = derive_self_seed(derive_trailer_secret(SECRET), RUN, POSITION)
    trailer_seeds = MaskSeeds(trailer_seed, seeds.subtracted)
    result = TrainResult({"weight": np.array(VALUES)}, SAMPLE_COUNT, {"loss": LOSS})
    binding = get_self_mask_binding(b"\x0f", ENCODING_DIGEST)
    with mock.patch("os.urandom", lambda size: b"\x01" * size):
        bundle = create_upload_bundle(context, POSITION, SECRET, {2: OTHER_SECRET}, binding)
        upload_format, update = UploadFormat(context, ENCODING, model), TrainedUpdate(model, result)
        assert update.norms == [pytest.approx(NORM)]
        update.norms = [NORM]  # Its last bit depends on the order of summation.
        trailer_format = upload_format.trailer

        def create_ending(checksum):
            trailer = trailer_format.encode_update(update, checksum, LIMITS, group_key=GROUP_KEY)
            return trailer_format.mask_trailer(trailer, trailer_seeds) + bundle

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
    statement = Statement(RUN, b"\x0f", ENCODING_DIGEST, b"\x07")
    return {
        "descriptor": DESCRIPTOR,
        "encoding": ENCODING,
        "withdrawal": encode(Withdrawal(RUN, WithdrawalReason.RESTARTED)),
        "run": context.digest,
        "committee": bytes(context.committee),
        "keys_signature": keys.signature,
        "statement_signature": sign_payload(identity_key, "statement", statement.payload),
        "self_seed": seeds.added,
        "trailer_seed": trailer_seed,
        "pairwise_seed": seeds.subtracted,
        "self_mask_bundle": bundle,
        "upload": upload_bytes,
    }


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


def list_reference_size_fields(size, fraction_bits=1074, byte_count=265, *, has_noisy_value=False):
    noise_bits = 0.25 * (0x01010101 / 2**31 - 1)
    # Only the norm of the whole update is below a 64th of its limit.
    factor = 1 if size == NORM and not has_noisy_value else 1 / 16
    root = math.sqrt(math.sqrt(math.sqrt(size))) * math.exp2(factor * noise_bits / 8)
    value = size * math.exp2(factor * (noise_bits + 0.25)) if has_noisy_value else size
    return [
        (int(size > 0), 3),
        (math.ceil(root * 2 ** (fraction_bits // 8 + 34)), byte_count // 8 + 7),
        (math.ceil(Fraction(value) * 2**fraction_bits), byte_count),
    ]


def create_reference_flag(is_set):
    residue = 1 + int.from_bytes(b"\x01" * 16, "little") % (PRIME - 1)
    return is_set * residue + PRIME * 0x010101010101, 16


def compute_reference_metric_weight():
    data = blake3(b"secagg/1/metric-factor\0" + GROUP_KEY + bytes(4)).digest(36)
    weight = SAMPLE_COUNT
    for start in range(0, 36, 9):
        weight *= (int.from_bytes(data[start : start + 8], "little") | 2**63) * 2 ** data[start + 8]
    return weight + weight * int.from_bytes(b"\x01" * 168, "little") // 2**1396


def create_reference_upload(added_seed, trailer_seed, subtracted_seed, bundle):
    seeds = blake3(b"secagg/1/checksum\0" + RUN + ENCODING_DIGEST).digest()
    added, subtracted = (
        struct.unpack("<4I", read_keystream(seed, 0, 16)) for seed in (added_seed, subtracted_seed)
    )
    coefficients = struct.unpack("<4Q", read_keystream(seeds[:16], 0, 32))
    width, half, vector, checksum = MODULUS_BITS - DROPPED_BITS, 2 ** (DROPPED_BITS - 1), 0, 0
    for index, value in enumerate(VALUES):
        integer = round(value * (SAMPLE_COUNT / STEP))  # Integral, so no offset changes it.
        word = (integer + added[index] - subtracted[index] + half) % 2**MODULUS_BITS
        vector |= word >> DROPPED_BITS << width * index
        checksum += coefficients[index] % 2**61 * (integer + half - word % 2**DROPPED_BITS)

    blinding = PRIME * int.from_bytes(b"\x01" * 16, "little")
    fields = [
        (SAMPLE_COUNT, 10),
        (SAMPLE_COUNT * 1000 * 2**149, 45),
        (1, 3),
        (weight := compute_reference_metric_weight(), 168),
        (weight * int((Fraction(LOSS) + 2**1024) * 2**1074), 431),
        *(
            create_reference_flag(size > fraction * limit)
            for size, limit in zip((SAMPLE_COUNT, NORM, 0, NORM, NORM), LIMITS, strict=True)
            for fraction in LIMIT_FRACTIONS
        ),
        *list_reference_size_fields(SAMPLE_COUNT),
        *list_reference_size_fields(NORM),
        *list_reference_size_fields(0),
        *list_reference_size_fields(NORM, has_noisy_value=True),
        *list_reference_size_fields(NORM, 149, 45, has_noisy_value=True),
        *[create_reference_flag(True)] * 3,
        (checksum % PRIME + blinding, 26),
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
    body = vector.to_bytes(math.ceil(4 * width / 8), "little")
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

    expected = {
        "run": blake3(vectors["descriptor"]).digest(),
        "withdrawal": b"\x03\x83\xa4type\xaaWithdrawal\xa3run\xc4\x20%b\xa6reason\xa9restarted"
        % RUN,
        "keys_signature": sign(b"secagg/1/keys\0" + RUN + key.public_key().public_bytes_raw() * 2),
        "statement_signature": sign(b"secagg/1/statement\0%b\x0f%b\x07" % (RUN, ENCODING_DIGEST)),
        "self_seed": self_seed,
        "trailer_seed": trailer_seed,
        "pairwise_seed": pairwise_seed,
        "self_mask_bundle": bundle,
        "upload": create_reference_upload(self_seed, trailer_seed, pairwise_seed, bundle),
    }

    assert expected == {name: vectors[name] for name in expected}
