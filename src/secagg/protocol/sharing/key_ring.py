"""A site's two X25519 keys of one run, and the verified public keys of other sites."""

import os
from typing import NamedTuple

from secagg.protocol.chain import SignatureVerifier
from secagg.protocol.descriptor import SampleContext
from secagg.protocol.sharing.keys import KEY_BYTES, SIGNED_KEYS_BYTES, PrivateKey, split_rows


class PublicKeys(NamedTuple):
    mask_key: bytes
    share_key: bytes


class KeyRing:
    """The private keys exist only in this object, so a restarted site cannot continue a run."""

    def __init__(self, context: SampleContext, verify: SignatureVerifier) -> None:
        self.mask_key = PrivateKey(os.urandom(KEY_BYTES))
        self.share_key = PrivateKey(os.urandom(KEY_BYTES))
        self.public_keys = PublicKeys(self.mask_key.public_key, self.share_key.public_key)
        self._context, self._verify = context, verify
        self._secrets_by_share_key: dict[bytes, bytes] = {}

    def verify_key_list(self, bitmap: bytes, signed_keys: bytes) -> dict[int, PublicKeys]:
        """Return the keys by position. Raises ProtocolError unless each site signed its own."""
        context, keys_by_position = self._context, {}
        positions = context.list_positions(bitmap)
        rows = split_rows(signed_keys, len(positions), SIGNED_KEYS_BYTES, "key list")
        for position, row in zip(positions, rows, strict=True):
            keys, signature = row[: 2 * KEY_BYTES], row[2 * KEY_BYTES :]
            site = context.sites[position]
            self._verify(
                site.identity_key, "keys", context.digest + keys, signature, signer=site.site_id
            )
            keys_by_position[position] = PublicKeys(keys[:KEY_BYTES], keys[KEY_BYTES:])
        return keys_by_position

    def derive_share_secret(self, keys: PublicKeys) -> bytes:
        """Return the secret from which the share encryption keys of both directions derive."""
        if keys.share_key not in self._secrets_by_share_key:
            self._secrets_by_share_key[keys.share_key] = self.share_key.exchange(keys.share_key)
        return self._secrets_by_share_key[keys.share_key]
