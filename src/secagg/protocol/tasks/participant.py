"""One site's part in one attempt at a task. It trusts nothing that the coordinator sends.

Invariant: the site masks its values once, under one participant list. Each attempt has new keys
and a new self-mask secret, so no mask is used twice. The caller creates at most one
`TaskParticipant` for a descriptor, ever, even across restarts.
"""

import os

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from secagg.errors import ProtocolError
from secagg.protocol.chain import SignatureVerifier
from secagg.protocol.messages import ConfirmRequest, MemberKeys, RevealRequest, SharesRequest
from secagg.protocol.participant import MaskingSite
from secagg.protocol.sharing.keys import (
    MaskSeeds,
    PrivateKey,
    derive_pairwise_seeds,
    derive_self_seed,
    join_seeds,
)
from secagg.protocol.sharing.shamir import SECRET_BYTES
from secagg.protocol.sharing.shares import ShareKind, create_bundle, get_self_mask_binding
from secagg.protocol.signatures import verify_signature
from secagg.protocol.task_values import EncodedValues
from secagg.protocol.tasks.context import TaskContext
from secagg.protocol.tasks.masking import (
    PART_BYTES,
    create_upload_hasher,
    mask_data,
    unmask_sum,
)
from secagg.protocol.tasks.messages import PartAnswer, PartRequest, RunAnswer, RunRequest
from secagg.protocol.tasks.privacy import ClippedValues, encode_noisy_values
from secagg.protocol.wire import compute_digest, encode

SELF_MASK_KIND = ShareKind.TRAILER_MASK
"""A task's sum opens in one step, which members treat like the opening of a round's trailer."""

_TEST_DATA = bytes(range(256)) * 160
"""Longer than one block of masks."""
_TEST_DIGEST = bytes.fromhex("fdb842b1d433d13d6c228104b9c589027538d6dc47cbb7dfc9de58511239f31c")
"""Of the masked `_TEST_DATA`, without the checksum, which is random."""


class MaskingError(ProtocolError):
    """Only the site can find this, because a sum that fails its checksum names no site."""

    def __init__(self, check: str) -> None:
        super().__init__(
            f"this site's masks failed the {check}; reinstall secagg, and test this machine's "
            "memory and processor"
        )


def _verify_known_masks() -> None:
    """Find a defect that `_verify_upload` would repeat, before any site is charged."""
    run, mask_key = bytes(32), PrivateKey(bytes(range(32)))
    neighbor_keys = dict.fromkeys((0, 2), PrivateKey(bytes(range(1, 33))).public_key)
    pairwise_seeds = derive_pairwise_seeds(mask_key, run, 1, neighbor_keys)
    seeds = join_seeds([pairwise_seeds, MaskSeeds(derive_self_seed(run, run, 1))])
    if compute_digest(mask_data(_TEST_DATA, seeds)[-len(_TEST_DATA) :]) != _TEST_DIGEST:
        raise MaskingError("known-answer test")


class TaskParticipant(MaskingSite):
    context: TaskContext

    def __init__(
        self,
        context: TaskContext,
        position: int,
        identity_key: Ed25519PrivateKey,
        values: EncodedValues | ClippedValues,
        verify: SignatureVerifier = verify_signature,
    ) -> None:
        if context.descriptor.layout_digest != compute_digest(encode(values.layout)):
            raise ProtocolError("the descriptor names another layout than this site's")
        if context.policy.is_private != isinstance(values, ClippedValues):
            raise ProtocolError("the values must be clipped if and only if the task is private")
        super().__init__(context, position, identity_key, verify)
        self._values = values
        self._participants: bytes | None = None
        """The list under which `_upload` is masked."""
        self._upload = b""
        self._ending = b""

    def answer_request(self, request: RunRequest) -> RunAnswer | None:
        """`TaskContext.find_survivor_error` makes every check of a set require complete groups."""
        if request.run != self.context.digest:
            raise ProtocolError("the request names an attempt that this site has not joined")
        match request:
            case SharesRequest():
                _verify_known_masks()
                return self.answer_shares(request)
            case PartRequest():
                return self._answer_part(request)
            case MemberKeys():
                self.get_member().accept_keys(request)
                return None
            case ConfirmRequest():
                return self.get_member().answer_confirm(request)
            case RevealRequest():
                return self.get_member().answer_reveal(request)

    def _answer_part(self, request: PartRequest) -> PartAnswer:
        if self._participants is None:
            self._derive_pairwise_seeds(request.participants)
            self._participants = request.participants
            self._create_upload(request.participants)
        elif request.participants != self._participants:
            raise ProtocolError("participant list differs from the accepted one")
        start = request.part_index * PART_BYTES
        if start >= len(self._upload):
            raise ProtocolError(f"the upload has no part_index={request.part_index}")
        stop = start + PART_BYTES
        ending = self._ending if stop >= len(self._upload) else b""
        return PartAnswer(request.run, request.part_index, self._upload[start:stop], ending)

    def _create_upload(self, participants: bytes) -> None:
        context, secret = self.context, os.urandom(SECRET_BYTES)
        seeds = self._derive_mask_seeds(context.unpack(participants), secret)
        if isinstance(values := self._values, ClippedValues):
            values = encode_noisy_values(values, context.policy)
        upload = mask_data(values.data, seeds)
        binding = get_self_mask_binding(participants, context.descriptor.layout_digest)
        bundle = create_bundle(
            context, SELF_MASK_KIND, self.position, secret, self._member_secrets, binding
        )
        hasher = create_upload_hasher(context.digest, self.position)
        hasher.update(upload)
        hasher.update(bundle)
        self._verify_upload(upload, values.data, participants, secret)
        self._upload = upload
        self._ending = bundle + hasher.digest()

    def _verify_upload(
        self, upload: bytes, data: bytes, participants: bytes, secret: bytes
    ) -> None:
        """Remove the masks with newly derived seeds. The digest shows any later corruption."""
        run, position = self.context.digest, self.position
        neighbors = self.context.topology.get_neighbors(position)
        neighbors = neighbors[self.context.unpack(participants)[neighbors]]
        keys = {index: self._contact_keys[index].mask_key for index in neighbors.tolist()}
        seeds = derive_pairwise_seeds(self._keys.mask_key, run, position, keys)
        removal = MaskSeeds(seeds.subtracted, seeds.added + derive_self_seed(secret, run, position))
        starts = range(0, len(upload), PART_BYTES)
        parts = [int.from_bytes(upload[start : start + PART_BYTES], "little") for start in starts]
        if unmask_sum(parts, len(data), removal) != data:
            raise MaskingError("test of their removal")
