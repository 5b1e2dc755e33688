"""Decoding of a whole unmasked vector in one call."""

from dataclasses import dataclass

from secagg.protocol.vector.decoding import DecodedVersion, DecodingFailure, plan_decoding
from secagg.protocol.vector.model import Model


@dataclass(frozen=True)
class AssembledVersion(DecodedVersion):
    model: Model
    delta: bytes


def decode_version(upload_format, words, trailer, base, policy, *, self_seeds=b"", **options):
    decoder = plan_decoding(upload_format, trailer, base, policy, **options)
    if isinstance(decoder, DecodingFailure):
        return decoder
    blocks = [decoder.decode_block(words, index) for index in range(len(decoder.block_ranges))]
    if isinstance(version := decoder.verify_blocks(blocks, self_seeds), DecodingFailure):
        return version
    return AssembledVersion(
        **vars(version),
        model=Model(b"".join([decoder.model_header, *(block.model_bytes for block in blocks)])),
        delta=b"".join([decoder.delta_header, *(block.delta_bytes for block in blocks)]),
    )
