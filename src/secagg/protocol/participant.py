"""One site's part in one run. It trusts nothing that the coordinator sends.

Invariants: the site shares its mask key once, uploads under one participant list and encoding,
and accepts one statement. A repeated request gets the same answer, and a different one is refused.
The caller creates at most one `Participant` per descriptor, ever, and must store
`accepted_statement` durably before it sends a confirmation or a reveal.
"""

import os

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from secagg.errors import ProtocolError
from secagg.protocol.chain import SignatureVerifier, validate_statement, verify_certificate
from secagg.protocol.descriptor import RunContext, RunKind
from secagg.protocol.manifest import Statement
from secagg.protocol.messages import (
    Confirmation,
    ConfirmRequest,
    KeysAnswer,
    MemberKeys,
    RevealAnswer,
    RevealRequest,
    SharesAnswer,
    SharesRequest,
    UploadRequest,
)
from secagg.protocol.sharing.group_key import create_links, derive_group_key
from secagg.protocol.sharing.keys import (
    KEY_BYTES,
    SIGNED_KEYS_BYTES,
    MaskSeeds,
    PrivateKey,
    derive_key,
    derive_pairwise_seeds,
    derive_self_seed,
)
from secagg.protocol.sharing.shamir import SECRET_BYTES, SHARE_BYTES
from secagg.protocol.sharing.shares import (
    CIPHERTEXT_BYTES,
    ShareKind,
    create_bundle,
    create_upload_bundle,
    decrypt_share,
    derive_trailer_secret,
    get_self_mask_binding,
)
from secagg.protocol.signatures import sign_payload, verify_signature
from secagg.protocol.vector.encoding import UploadFormat
from secagg.protocol.vector.masking import MaskedUpload
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.outliers import NO_LIMITS, validate_sizes
from secagg.protocol.vector.update import Update
from secagg.protocol.wire import compute_digest


class DuplicateIdentityError(ProtocolError):
    def __init__(self, evidence: str) -> None:
        super().__init__(
            f"{evidence} under this site's identity; "
            "stop the site that runs from a copy of this directory"
        )


def split_rows(data: bytes, row_count: int, row_bytes: int, description: str) -> list[bytes]:
    if len(data) != row_count * row_bytes:
        raise ProtocolError(
            f"{description} has {len(data)} bytes, expected {row_count * row_bytes}"
        )
    return [data[start : start + row_bytes] for start in range(0, len(data), row_bytes)]


class Participant:
    def __init__(
        self,
        context: RunContext,
        position: int,
        identity_key: Ed25519PrivateKey,
        verify: SignatureVerifier = verify_signature,
    ) -> None:
        self.context, self.position = context, position
        self.accepted_statement: Statement | None = None
        self._identity_key, self._verify = identity_key, verify
        self._mask_key = PrivateKey(os.urandom(KEY_BYTES))
        self._share_key = PrivateKey(os.urandom(KEY_BYTES))
        self._link_key = derive_key(self._share_key.secret, context.digest, "group-key")
        self._mask_keys: dict[int, bytes] = {}
        self._member_secrets: dict[int, bytes] = {}
        self._sender_secrets: dict[int, bytes] = {}
        self._secrets_by_share_key: dict[bytes, bytes] = {}
        self._shares: tuple[SharesRequest, SharesAnswer] | None = None
        self._upload_request: UploadRequest | None = None
        self._upload_secrets: tuple[MaskSeeds, MaskSeeds, bytes] | None = None
        self._has_upload = False
        self._member_keys: MemberKeys | None = None
        self._reveals: dict[bool, RevealAnswer] = {}

    def answer_keys(self) -> KeysAnswer:
        run, mask_key = self.context.digest, self._mask_key.public_key
        share_key = self._share_key.public_key
        signature = sign_payload(self._identity_key, "keys", run + mask_key + share_key)
        return KeysAnswer(run, mask_key, share_key, signature)

    def answer_shares(self, request: SharesRequest) -> SharesAnswer:
        if self._shares is not None:
            if request != self._shares[0]:
                raise ProtocolError("key list differs from the one that was already answered")
            return self._shares[1]
        context = self.context
        positions = context.list_positions(request.positions)
        rows = split_rows(request.signed_keys, len(positions), SIGNED_KEYS_BYTES, "key list")
        mask_keys, share_keys, member_secrets = {}, {}, {}
        members = set(context.committee)
        for position, row in zip(positions, rows, strict=True):
            keys, signature = row[: 2 * KEY_BYTES], row[2 * KEY_BYTES :]
            site = context.sites[position]
            self._verify(
                site.identity_key, "keys", context.digest + keys, signature, signer=site.site_id
            )
            own_keys = self._mask_key.public_key + self._share_key.public_key
            if position == self.position and keys != own_keys:
                raise DuplicateIdentityError("another process posted keys")
            mask_keys[position], share_keys[position] = keys[:KEY_BYTES], keys[KEY_BYTES:]
            if position in members:
                member_secrets[position] = self._exchange(keys[KEY_BYTES:])
        if len(member_secrets) < context.parameters.threshold:
            raise ProtocolError(
                f"key list holds {len(member_secrets)} committee members, "
                f"expected at least threshold={context.parameters.threshold}"
            )
        self._mask_keys, self._member_secrets = mask_keys, member_secrets
        bundle = create_bundle(
            context, ShareKind.MASK_KEY, self.position, self._mask_key.secret, member_secrets
        )
        links = create_links(
            context,
            self.position,
            self._link_key,
            lambda other: self._exchange(share_keys[other]) if other in share_keys else None,
        )
        self._shares = (request, SharesAnswer(context.digest, bundle, links))
        return self._shares[1]

    def accept_upload_request(self, request: UploadRequest) -> None:
        """Derive the masks. This needs neither the model nor the update."""
        if self._upload_request is not None:
            if request != self._upload_request:
                raise ProtocolError("participant list or encoding differs from the accepted one")
            return
        context = self.context
        participants = context.unpack(request.participants)
        if self._shares is None or not participants[self.position]:
            raise ProtocolError("cannot upload: this site is not a participant")
        if validation_error := context.find_survivor_error(participants):
            raise ProtocolError(
                f"cannot upload: even if every participant survives, {validation_error}"
            )
        neighbors = context.topology.get_neighbors(self.position)
        neighbor_positions: list[int] = neighbors[participants[neighbors]].tolist()
        if missing := [index for index in neighbor_positions if index not in self._mask_keys]:
            raise ProtocolError(
                "cannot upload: no signed key for participating neighbors "
                f"site_ids={[context.sites[index].site_id for index in missing]}"
            )
        neighbor_keys = {index: self._mask_keys[index] for index in neighbor_positions}
        pairwise = derive_pairwise_seeds(
            self._mask_key, context.digest, self.position, neighbor_keys
        )
        secret = os.urandom(SECRET_BYTES)
        vector_seeds, trailer_seeds = (
            MaskSeeds(
                pairwise.added + derive_self_seed(item, context.digest, self.position),
                pairwise.subtracted,
            )
            for item in (secret, derive_trailer_secret(secret))
        )
        binding = get_self_mask_binding(request.participants, compute_digest(request.encoding))
        bundle = create_upload_bundle(context, self.position, secret, self._member_secrets, binding)
        self._upload_secrets = (vector_seeds, trailer_seeds, bundle)
        self._upload_request = request

    def create_upload(self, base_model: Model, update: Update) -> MaskedUpload:
        """Raises OutlierError."""
        if self._upload_request is None or self._upload_secrets is None or self._has_upload:
            raise ProtocolError("a run has one upload, which follows the upload request")
        upload_format = UploadFormat(self.context, self._upload_request.encoding, base_model)
        self._has_upload = True
        # Limits apply in one run of an attempt, so that the coordinator learns one bit from them.
        is_main = self.context.descriptor.kind is RunKind.MAIN
        limits = self._upload_request.size_limits if is_main else NO_LIMITS
        validate_sizes(base_model.tensors, update, limits, self.context.policy)
        seeds, trailer_seeds, bundle = self._upload_secrets
        trailer_format, encoding, group_key = upload_format.trailer, upload_format.encoding, b""
        if encoding.metric_names:
            offset = self._upload_request.group_key_offset
            group_key = derive_group_key(self._link_key, offset, encoding.group_key_digest)

        def create_ending(vector_checksum: int) -> bytes:
            if upload_format.is_calibration:
                trailer = trailer_format.encode_calibration(update)
            else:
                trailer = trailer_format.encode_update(
                    update, vector_checksum, limits, group_key=group_key
                )
            return trailer_format.mask_trailer(trailer, trailer_seeds) + bundle

        return MaskedUpload(
            upload_format,
            self.position,
            base_model,
            update,
            seeds=seeds,
            create_ending=create_ending,
            private_seed=os.urandom(SECRET_BYTES),
        )

    def accept_member_keys(self, message: MemberKeys) -> None:
        """Senders' keys need no signature here: a wrong key only makes decryption fail."""
        if message == self._member_keys:
            return
        self._require_membership()
        senders = self.context.list_positions(message.participants)
        keys = split_rows(message.share_keys, len(senders), KEY_BYTES, "share key list")
        self._sender_secrets = dict(zip(senders, map(self._exchange, keys), strict=True))
        self._member_keys = message

    def answer_confirm(self, request: ConfirmRequest) -> Confirmation:
        self._accept_statement(request.statement)
        signature = sign_payload(self._identity_key, "statement", request.statement.payload)
        return Confirmation(self.context.digest, signature)

    def answer_reveal(self, request: RevealRequest) -> RevealAnswer:
        """The certified survivor set alone decides whether a site's mask key is opened."""
        context, statement = self.context, request.statement
        if not self._reveals or statement != self.accepted_statement:
            verify_certificate(context, statement, request.certificate, self._verify)
        self._accept_statement(statement)
        if request.opens_vector in self._reveals:
            return self._reveals[request.opens_vector]
        survivor_kind = ShareKind.SELF_MASK if request.opens_vector else ShareKind.TRAILER_MASK
        survivors = context.unpack(statement.survivors).tolist()
        senders = context.list_positions(statement.participants)
        ciphertexts = split_rows(request.ciphertexts, len(senders), CIPHERTEXT_BYTES, "share list")
        self_mask_binding = get_self_mask_binding(statement.participants, statement.encoding_digest)
        shares = []
        for sender, ciphertext in zip(senders, ciphertexts, strict=True):
            secret = self._sender_secrets.get(sender)
            if survivors[sender]:
                kind, binding = survivor_kind, self_mask_binding
            else:
                kind, binding = ShareKind.MASK_KEY, b""
            shares.append(
                decrypt_share(
                    ciphertext, secret, context.digest, kind, sender, self.position, binding
                )
                if secret
                else bytes(SHARE_BYTES)
            )
        answer = RevealAnswer(context.digest, b"".join(shares), request.opens_vector)
        self._reveals[request.opens_vector] = answer
        return answer

    def _accept_statement(self, statement: Statement) -> None:
        self._require_membership()
        if self.accepted_statement is None:
            validate_statement(self.context, statement)
            self.accepted_statement = statement
        elif statement != self.accepted_statement:
            raise ProtocolError(
                f"statement differs from the one accepted for attempt "
                f"{self.context.descriptor.attempt}"
            )

    def _require_membership(self) -> None:
        if self.context.topology.get_member_index(self.position) is None:
            raise ProtocolError("this site is not a committee member")

    def _exchange(self, share_key: bytes) -> bytes:
        if share_key not in self._secrets_by_share_key:
            self._secrets_by_share_key[share_key] = self._share_key.exchange(share_key)
        return self._secrets_by_share_key[share_key]
