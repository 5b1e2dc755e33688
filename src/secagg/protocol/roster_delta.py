"""A signed roster as a Zstandard frame whose dictionary is an earlier signed roster.

Every site needs each new roster, and a change affects few entries. The site verifies the result
against its digest, so a delta needs no trust.
"""

import zstandard

from secagg.errors import ProtocolError

MAX_ROSTER_BYTES = 64 * 2**20


def _create_dictionary(base: bytes) -> zstandard.ZstdCompressionDict:
    return zstandard.ZstdCompressionDict(base, zstandard.DICT_TYPE_RAWCONTENT)


def encode_roster_delta(base: bytes, signed_roster: bytes) -> bytes:
    """The default window and hash table would cover only the end of a large `base`."""
    size_log = max(zstandard.WINDOWLOG_MIN, (len(base) + len(signed_roster)).bit_length())
    parameters = zstandard.ZstdCompressionParameters.from_level(
        1, window_log=size_log, hash_log=size_log - 2
    )
    compressor = zstandard.ZstdCompressor(
        dict_data=_create_dictionary(base), compression_params=parameters
    )
    return compressor.compress(signed_roster)


def decode_roster_delta(base: bytes, body: bytes) -> bytes:
    """Return the signed roster. A node that lacks `base` sends that itself as `body`."""
    if not body.startswith(zstandard.FRAME_HEADER):
        return body
    try:
        if not 0 <= (size := zstandard.frame_content_size(body)) <= MAX_ROSTER_BYTES:
            raise ProtocolError(f"the roster has size={size}, expected 0 to {MAX_ROSTER_BYTES}")
        return zstandard.ZstdDecompressor(_create_dictionary(base)).decompress(body)
    except zstandard.ZstdError as error:
        raise ProtocolError(f"cannot apply the roster's delta: {error}") from None
