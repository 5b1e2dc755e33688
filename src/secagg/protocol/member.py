"""A committee member's part in one run. It trusts nothing that the coordinator sends.

Invariant: a member accepts one admissible set for each of the run's three sums, and releases shares
only for a certificate of that set. Shares for two sets would expose the sites in their difference.
"""

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from secagg.errors import ProtocolError
from secagg.protocol.chain import (
    SignatureVerifier,
    validate_statement,
    validate_sum_statement,
    verify_certificate,
)
from secagg.protocol.descriptor import SampleContext
from secagg.protocol.manifest import Statement
from secagg.protocol.messages import (
    Confirmation,
    ConfirmRequest,
    MemberKeys,
    RevealAnswer,
    RevealRequest,
    SumAnswer,
    SumConfirmation,
    SumConfirmRequest,
    SumRevealRequest,
)
from secagg.protocol.sharing.key_ring import KeyRing
from secagg.protocol.sharing.keys import split_rows
from secagg.protocol.sharing.reports import SumKind, SumStatement, add_report_shares
from secagg.protocol.sharing.shamir import SHARE_BYTES
from secagg.protocol.sharing.shares import (
    CIPHERTEXT_BYTES,
    ShareCipher,
    ShareKind,
    get_self_mask_binding,
)
from secagg.protocol.signatures import sign_payload


class CommitteeMember:
    """Answers the confirm and reveal requests of one run, for a site on the committee.

    Each `answer_*` method validates the whole request before it signs a set or releases a share. A
    member needs neither the model nor an update, so outliers and late trainers serve too.
    """

    def __init__(
        self,
        context: SampleContext,
        position: int,
        identity_key: Ed25519PrivateKey,
        keys: KeyRing,
        verify: SignatureVerifier,
    ) -> None:
        self.accepted_statement: Statement | None = None
        self._context, self._position = context, position
        self._identity_key, self._keys, self._verify = identity_key, keys, verify
        self._member_keys: MemberKeys | None = None
        self._sender_secrets: dict[int, bytes] = {}
        """By position: the secrets that derive from the verified keys of `_member_keys`."""
        self._sum_statements: dict[SumKind, SumStatement] = {}
        self._sum_answers: dict[SumKind, SumAnswer] = {}
        self._reveals: dict[bool, RevealAnswer] = {}
        """By `opens_vector`."""

    def accept_keys(self, message: MemberKeys) -> None:
        """With substituted keys, a coordinator could encrypt zeros for all reporters but one."""
        if message != self._member_keys:
            senders = self._keys.verify_key_list(message.participants, message.signed_keys)
            self._sender_secrets = {
                position: self._keys.derive_share_secret(keys) for position, keys in senders.items()
            }
            self._member_keys = message

    def answer_sum_confirm(self, request: SumConfirmRequest) -> SumConfirmation:
        statement = request.statement
        self._accept_sum_statement(statement)
        signature = sign_payload(self._identity_key, "sum", statement.payload)
        return SumConfirmation(self._context.digest, statement.kind, signature)

    def answer_sum_reveal(self, request: SumRevealRequest) -> SumAnswer:
        """Raises UndecryptableShareError, after which a repeated request is evaluated again."""
        context, statement = self._context, request.statement
        kind = statement.kind
        if kind not in self._sum_answers:
            verify_certificate(context, statement, request.certificate, self._verify)
        self._accept_sum_statement(statement)
        if kind not in self._sum_answers:
            share = add_report_shares(
                context, statement, self._position, request.ciphertexts, self._sender_secrets
            )
            self._sum_answers[kind] = SumAnswer(context.digest, kind, share)
        return self._sum_answers[kind]

    def answer_confirm(self, request: ConfirmRequest) -> Confirmation:
        self._accept_statement(request.statement)
        signature = sign_payload(self._identity_key, "statement", request.statement.payload)
        return Confirmation(self._context.digest, signature)

    def answer_reveal(self, request: RevealRequest) -> RevealAnswer:
        """The certified survivor set alone decides whether a site's mask key is opened."""
        context, statement = self._context, request.statement
        if not self._reveals or statement != self.accepted_statement:
            verify_certificate(context, statement, request.certificate, self._verify)
        self._accept_statement(statement)
        if request.opens_vector not in self._reveals:
            shares = b"".join(self._decrypt_shares(request))
            answer = RevealAnswer(context.digest, shares, request.opens_vector)
            self._reveals[request.opens_vector] = answer
        return self._reveals[request.opens_vector]

    def _decrypt_shares(self, request: RevealRequest) -> list[bytes]:
        """These shares are not added up, so zeros for an undecryptable one expose no other."""
        context, statement = self._context, request.statement
        survivor_kind = ShareKind.SELF_MASK if request.opens_vector else ShareKind.TRAILER_MASK
        survivors = context.unpack(statement.survivors).tolist()
        senders = context.list_positions(statement.participants)
        ciphertexts = split_rows(request.ciphertexts, len(senders), CIPHERTEXT_BYTES, "share list")
        self_mask_binding = get_self_mask_binding(statement.participants, statement.encoding_digest)
        shares = []
        for sender, ciphertext in zip(senders, ciphertexts, strict=True):
            share = None
            if secret := self._sender_secrets.get(sender):
                kind = survivor_kind if survivors[sender] else ShareKind.MASK_KEY
                binding = self_mask_binding if survivors[sender] else b""
                cipher = ShareCipher(secret, context.digest, kind, sender, self._position, binding)
                share = cipher.decrypt_share(ciphertext)
            shares.append(share or bytes(SHARE_BYTES))
        return shares

    def _accept_sum_statement(self, statement: SumStatement) -> None:
        if (accepted := self._sum_statements.get(statement.kind)) is None:
            validate_sum_statement(self._context, statement)
            size_statement = self._sum_statements.get(SumKind.SIZE, statement)
            reporters = self._context.unpack(size_statement.reporters)
            if (self._context.unpack(statement.reporters) & ~reporters).any():
                raise ProtocolError("bound set is not within the accepted reporter set")
            self._sum_statements[statement.kind] = statement
        elif statement != accepted:
            raise ProtocolError(
                f"{statement.kind} statement differs from the one accepted for attempt "
                f"{self._context.attempt}"
            )

    def _accept_statement(self, statement: Statement) -> None:
        if self.accepted_statement is None:
            validate_statement(self._context, statement)
            if bound_statement := self._sum_statements.get(SumKind.BOUND):
                # Under an early plan, sites outside the bound set are in the masking set too.
                bound_set = self._context.unpack(bound_statement.reporters)
                if (bound_set & ~self._context.unpack(statement.participants)).any():
                    raise ProtocolError("participant list is not the bound set or a superset")
                if (self._context.unpack(statement.survivors) & ~bound_set).any():
                    raise ProtocolError("survivor set is not within the accepted bound set")
            self.accepted_statement = statement
        elif statement != self.accepted_statement:
            raise ProtocolError(
                f"statement differs from the one accepted for attempt {self._context.attempt}"
            )
