"""A second implementation of upload.md and versions.md in docs/protocol/.

It uses only the standard library, AES, BLAKE3, MessagePack and zstd. A change to word_vectors.json
is a change of the wire format.
"""

import functools
import json
import math
import struct
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
import zstandard
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from safetensors.numpy import save

from secagg.protocol.sharing.keys import MaskSeeds
from secagg.protocol.vector.delta import apply_delta
from secagg.protocol.vector.encoding import UploadFormat
from secagg.protocol.vector.masking import MaskedUpload
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import unpack_flags
from secagg.site.training import TrainedUpdate, TrainResult
from tests.protocol.aggregation import read_upload
from tests.protocol.membership_fixtures import get_membership

PRIME = 2**61 - 1
VECTORS = {
    name: bytes.fromhex(text)
    for name, text in json.loads(Path(__file__).with_name("word_vectors.json").read_text()).items()
}
RUN, MASK_SEED, POSITION, SAMPLE_SIZE, SAMPLE_COUNT = bytes(range(32)), bytes(range(16)), 1, 3, 300
BASE = {"a": [0.0] * 6, "b": [1.0, -3.0, 0.1]}
# The scaled values are integral, so no private offset changes them.
CHANGES = {"a": [1.5, -2.25, 0.0, 1000.0, 0.25, -7.0], "b": [0.5, -1.0, 0.0], "c": [0.0, 0.0]}
UPLOAD_BASE = BASE | {"c": [4.0, 5.0]}


def read_keystream(seed, byte_count):
    return Cipher(algorithms.AES(seed), modes.CTR(bytes(16))).encryptor().update(bytes(byte_count))


def create_model(values_by_name):
    return Model(save({name: np.float32(values) for name, values in values_by_name.items()}))


def decode_document(data):
    return msgspec.msgpack.decode(data[1:])


def create_reference_parts():
    """Return the packed vector and its checksum.

    Tensor `a` is narrow and refined in this block, `b` has three words, and `c` is not uploaded.
    """
    encoding = decode_document(VECTORS["encoding"])
    binding = RUN + blake3(VECTORS["encoding"]).digest()
    assert encoding["narrow_positions"] == bytes([1 << POSITION])
    rank = block_index = 0
    dropped = encoding["dropped_bits"]
    dropped -= (rank + block_index) % 16 < encoding["refined_phase_count"]
    masks = struct.unpack("<17I", read_keystream(MASK_SEED, 68))
    noise_seed = blake3(bytes(32), derive_key_context="secagg v1 high word noise").digest(16)
    noises = struct.unpack("<17i", read_keystream(noise_seed, 68))
    checksum_seed = blake3(b"secagg/1/checksum\0" + binding).digest(16)
    coefficients = struct.unpack("<11Q", read_keystream(checksum_seed, 88))
    low_bytes, high_bytes, checksum, offset = b"", b"", 0, 0
    high_offset, high_shift = sum(map(len, UPLOAD_BASE.values())), 29 - SAMPLE_SIZE.bit_length()
    for index, changes in enumerate(CHANGES.values()):
        start, offset = offset, offset + len(changes)
        if not encoding["segments"][0] >> index & 1:
            continue
        width = encoding["widths"][index]
        shift = dropped * (encoding["narrow_tensors"][0] >> index & 1)
        values = [round(x * (SAMPLE_COUNT / encoding["steps"][index])) for x in changes]
        values = [value + 2**shift // 2 for value in values]
        words = [(value + masks[j]) % 2 ** min(width, 32) for j, value in enumerate(values, start)]
        values = [value - word % 2**shift for value, word in zip(values, words, strict=True)]
        checksum += sum(coefficients[j] % 2**61 * value for j, value in enumerate(values, start))
        low_bytes += pack_reference([word >> shift for word in words], min(width, 32) - shift)
        while width > 32:
            width -= high_shift - 1
            pairs = list(enumerate(values, high_offset))
            values = [value + (noises[j] >> 30 - high_shift) >> high_shift for j, value in pairs]
            pairs = enumerate(values, high_offset)
            words = [(value + masks[j]) % 2 ** min(width, 32) for j, value in pairs]
            high_bytes += pack_reference(words, min(width, 32))
            high_offset += len(values)
    return low_bytes + high_bytes, (checksum % PRIME).to_bytes(8, "little")


def pack_reference(words, width):
    packed = sum(word << index * width for index, word in enumerate(words))
    return packed.to_bytes(math.ceil(len(words) * width / 8), "little")


def create_production_parts():
    base, checksums = create_model(UPLOAD_BASE), []
    trained = {name: np.float32(UPLOAD_BASE[name]) + np.float32(CHANGES[name]) for name in CHANGES}
    unpack = functools.partial(unpack_flags, size=SAMPLE_SIZE)
    context = SimpleNamespace(digest=RUN, size=SAMPLE_SIZE, committee=[0], unpack=unpack)
    context.policy = get_membership(3, 3).policy
    upload_format = UploadFormat(context, VECTORS["encoding"], base)

    def create_ending(checksum, counter_indexes):
        checksums.append(checksum.to_bytes(8, "little"))
        return bytes(upload_format.trailer.size + upload_format.bundle_size)

    upload = MaskedUpload(
        upload_format,
        POSITION,
        base,
        TrainedUpdate(base, TrainResult(trained, SAMPLE_COUNT)),
        seeds=MaskSeeds(added=MASK_SEED),
        create_ending=create_ending,
        private_seed=bytes(32),
    )
    vector = read_upload(upload)[: upload_format.get_vector_size(POSITION)]
    return bytes(vector), checksums[0]


@pytest.mark.parametrize("create_parts", [create_reference_parts, create_production_parts])
def test_upload_parts_match_vectors(create_parts):
    assert create_parts() == (VECTORS["vector"], VECTORS["checksum"])


def get_bits(value):
    return struct.unpack("<I", struct.pack("<f", value))[0]


def apply_reference_delta():
    delta = decode_document(VECTORS["delta"])
    [block] = delta["blocks"]
    codes, selectors = (
        [int.from_bytes(row, "little") for row in zip(*map(zstandard.decompress, x), strict=True)]
        for x in block
    )
    values = [
        (x, steps) for name, steps in zip(BASE, delta["grids"], strict=True) for x in BASE[name]
    ]
    for (value, steps), code, selector in zip(values, codes, selectors, strict=True):
        if code == 0 or selector == len(steps):
            yield (get_bits(value) + (code >> 1 ^ -(code & 1))) % 2**32
            continue
        step, code = steps[selector], code - 1
        boundary, magnitude = 2**23 * step, abs(float(np.float32(value)))
        index = round(min(magnitude, boundary) / step)
        index += max(0, get_bits(magnitude) - get_bits(boundary))
        index = (-index if value < 0 else index) + (code >> 1 ^ -(code & 1))
        bits = get_bits(min(abs(index), 2**23) * step) + max(0, abs(index) - 2**23)
        yield bits + 2**31 * (index < 0)


def test_delta_matches_vectors():
    model = apply_delta(create_model(BASE), VECTORS["delta"])

    assert model.data[model.header_bytes :] == VECTORS["values_after_delta"]
    assert struct.pack("<9I", *apply_reference_delta()) == VECTORS["values_after_delta"]
