"""One site's part in one run. It trusts nothing that the coordinator sends.

Invariants: the site shares its mask key once, reports one update, answers one list of limits, and
uploads that update under one bound set and one plan. So no mask and no nonce is used twice. A
repeated request gets the same answer, and a different one is refused. The caller creates at most
one `Participant` for a descriptor, ever, even across restarts.
"""

import os
from dataclasses import dataclass

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from secagg.errors import ProtocolError
from secagg.protocol.chain import SignatureVerifier
from secagg.protocol.descriptor import RunContext, SampleContext
from secagg.protocol.member import CommitteeMember
from secagg.protocol.messages import (
    KeysAnswer,
    LimitsAnswer,
    LimitsRequest,
    ReportAnswer,
    ReportRequest,
    SharesAnswer,
    SharesRequest,
    UploadRequest,
)
from secagg.protocol.privacy.quantization import PublicUpdate
from secagg.protocol.sharing.group_key import create_links, derive_group_key
from secagg.protocol.sharing.key_ring import KeyRing, PublicKeys
from secagg.protocol.sharing.keys import (
    MaskSeeds,
    derive_key,
    derive_pairwise_seeds,
    derive_self_seed,
    join_seeds,
)
from secagg.protocol.sharing.reports import create_report_bundle, verify_own_shares
from secagg.protocol.sharing.shamir import SECRET_BYTES
from secagg.protocol.sharing.shares import (
    ShareKind,
    create_bundle,
    create_upload_bundle,
    derive_trailer_secret,
    get_self_mask_binding,
)
from secagg.protocol.signatures import sign_payload, verify_signature
from secagg.protocol.vector.bound_report import create_bound_report
from secagg.protocol.vector.encoding import UploadFormat
from secagg.protocol.vector.masking import MaskedUpload
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.outliers import NO_LIMITS, OutlierError, validate_sizes
from secagg.protocol.vector.size_report import create_size_report
from secagg.protocol.vector.update import Update
from secagg.protocol.wire import Flags


class DuplicateIdentityError(ProtocolError):
    def __init__(self, evidence: str) -> None:
        super().__init__(
            f"{evidence} under this site's identity; "
            "stop the site that runs from a copy of this directory"
        )


@dataclass(frozen=True, repr=False)
class _ReportedUpdate:
    base_model: Model
    update: Update


class MaskingSite:
    """Creates a site's keys for one run, shares its mask key, and derives its mask seeds.

    Rounds and tasks have these first two phases in common, and each has a subclass for the rest.
    The caller calls `answer_keys`, and then `answer_shares`.
    """

    def __init__(
        self,
        context: SampleContext,
        position: int,
        identity_key: Ed25519PrivateKey,
        verify: SignatureVerifier = verify_signature,
    ) -> None:
        self.context = context
        self.position = position
        self._identity_key = identity_key
        self._keys = KeyRing(context, verify)
        self._link_key = derive_key(self._keys.share_key.secret, context.digest, "group-key")
        self._member: CommitteeMember | None = None
        if context.topology.get_member_index(position) is not None:
            self._member = CommitteeMember(context, position, identity_key, self._keys, verify)

        self._shares: tuple[SharesRequest, SharesAnswer] | None = None
        self._contact_keys: dict[int, PublicKeys] = {}
        self._member_secrets: dict[int, bytes] = {}
        """By position: the secrets shared with the members whose keys are in `_contact_keys`."""
        self._pairwise_seeds: dict[int, MaskSeeds] = {}
        """By the position of each participating neighbor."""

    def get_member(self) -> CommitteeMember:
        if self._member is None:
            raise ProtocolError("this site is not a committee member")
        return self._member

    def answer_keys(self) -> KeysAnswer:
        run, keys = self.context.digest, self._keys.public_keys
        signature = sign_payload(self._identity_key, "keys", run + keys.mask_key + keys.share_key)
        return KeysAnswer(run, keys.mask_key, keys.share_key, signature)

    def answer_shares(self, request: SharesRequest) -> SharesAnswer:
        if self._shares is not None:
            if request != self._shares[0]:
                raise ProtocolError("key list differs from the one that was already answered")
            return self._shares[1]
        context, keys = self.context, self._keys
        contact_keys = keys.verify_key_list(request.positions, request.signed_keys)
        if contact_keys.get(self.position, keys.public_keys) != keys.public_keys:
            raise DuplicateIdentityError("another process posted keys")

        def derive_secret(position: int) -> bytes | None:
            is_known = position in contact_keys
            return keys.derive_share_secret(contact_keys[position]) if is_known else None

        member_secrets = {
            position: secret
            for position in context.committee
            if (secret := derive_secret(position))
        }
        if len(member_secrets) < context.parameters.threshold:
            raise ProtocolError(
                f"key list holds {len(member_secrets)} committee members, "
                f"expected at least threshold={context.parameters.threshold}"
            )
        links = create_links(context, self.position, self._link_key, derive_secret)
        bundle = create_bundle(
            context, ShareKind.MASK_KEY, self.position, keys.mask_key.secret, member_secrets
        )
        self._contact_keys = contact_keys
        self._member_secrets = member_secrets
        self._shares = (request, SharesAnswer(context.digest, bundle, links))
        return self._shares[1]

    def _derive_pairwise_seeds(self, bitmap: bytes) -> None:
        """`bitmap` is the participant list."""
        context = self.context
        if self._shares is None:
            raise ProtocolError("cannot mask: this site has not shared its mask key")
        participants = self._validate_site_set(bitmap, "participant list")
        neighbors = context.topology.get_neighbors(self.position)
        neighbor_positions: list[int] = neighbors[participants[neighbors]].tolist()
        if missing := [index for index in neighbor_positions if index not in self._contact_keys]:
            raise ProtocolError(
                "cannot mask: no signed key for participating neighbors "
                f"site_ids={[context.sites[index].site_id for index in missing]}"
            )
        self._pairwise_seeds = {
            index: derive_pairwise_seeds(
                self._keys.mask_key,
                context.digest,
                self.position,
                {index: self._contact_keys[index].mask_key},
            )
            for index in neighbor_positions
        }

    def _derive_mask_seeds(self, bound_set: Flags, secret: bytes) -> MaskSeeds:
        self_seed = derive_self_seed(secret, self.context.digest, self.position)
        pairwise = (seeds for index, seeds in self._pairwise_seeds.items() if bound_set[index])
        return join_seeds([*pairwise, MaskSeeds(self_seed)])

    def _validate_site_set(self, bitmap: bytes, description: str) -> Flags:
        """Masks with the neighbors in an admissible set cannot all be known to colluders."""
        flags = self.context.unpack(bitmap)
        if not flags[self.position]:
            raise ProtocolError(f"this site is not in the {description}")
        if validation_error := self.context.find_survivor_error(flags):
            raise ProtocolError(f"cannot accept the {description}: {validation_error}")
        return flags


class Participant(MaskingSite):
    """Turns a site's update into the reports and the masked upload of one run, without I/O.

    After the phases of `MaskingSite`, the methods follow in the order of their definition. Each
    validates the coordinator's request before it returns anything that depends on the update.
    """

    context: RunContext

    def __init__(
        self,
        context: RunContext,
        position: int,
        identity_key: Ed25519PrivateKey,
        verify: SignatureVerifier = verify_signature,
    ) -> None:
        super().__init__(context, position, identity_key, verify)
        self._report_request: ReportRequest | None = None
        self._reported: _ReportedUpdate | None = None
        self._limits_request: LimitsRequest | None = None
        self._upload_request: UploadRequest | None = None
        self._has_upload = False

    def accept_report_request(self, request: ReportRequest) -> None:
        """Derive the pairwise seeds while the site trains, so that the upload need not wait."""
        if self._report_request is not None:
            if request != self._report_request:
                raise ProtocolError("report request differs from the accepted one")
            return
        self._derive_pairwise_seeds(request.participants)
        self._report_request = request

    def create_report(self, base_model: Model, update: Update) -> ReportAnswer:
        """Freeze `update`. The caller repeats the result, because new shares would reuse a nonce.

        Raises OutlierError for a signed limit, UnencodableUpdateError, and SelfCheckError.
        """
        if self._report_request is None or self._reported is not None:
            raise ProtocolError("a run has one report, which follows the report request")
        context = self.context
        if context.policy.is_private:  # Its report says only that the site can upload.
            size_report = bound_report = np.empty(0, np.int64)
        else:
            validate_sizes(base_model.tensors, update, NO_LIMITS, context.policy)
            size_report = create_size_report(base_model, update, context.size)
            bound_report = create_bound_report(base_model, update, context.size)
        self._reported = _ReportedUpdate(base_model, update)
        bundle = create_report_bundle(
            context, self.position, size_report, bound_report, self._member_secrets
        )
        if not context.policy.is_private:
            verify_own_shares(
                context, self.position, size_report, bound_report, self._member_secrets, bundle
            )
        return ReportAnswer(context.digest, bundle)

    def answer_limits(self, request: LimitsRequest) -> LimitsAnswer | None:
        """Return None while provisional limits withhold the upload. Final ones raise OutlierError.

        Answers to several lists would let a coordinator bisect a size. So final limits may only
        repeat the provisional ones, or be empty.
        """
        if self.context.policy.is_private:
            raise ProtocolError("cannot answer the limits: the policy requires privacy")
        if self._reported is None:
            raise ProtocolError("cannot answer the limits: this site has not reported")
        if (accepted := self._limits_request) is None:
            if self._upload_request is not None:
                raise ProtocolError("cannot answer the limits: they follow the plan")
            self._limits_request = request
        elif accepted.is_provisional and not request.is_provisional:
            if request.limits not in (accepted.limits, NO_LIMITS):
                raise ProtocolError("final limits neither repeat nor waive the provisional ones")
            self._limits_request = request
        # A node that lags may still send provisional limits after the final ones.
        elif request != accepted and request.is_provisional == accepted.is_provisional:
            raise ProtocolError("limits differ from the accepted ones")
        if self.is_upload_withheld:
            return None
        self._validate_limits(self._reported)
        return LimitsAnswer(request.run)

    @property
    def is_upload_withheld(self) -> bool:
        """Whether the update exceeds provisional limits. The caller then ignores the plan."""
        return self.find_provisional_limit_error() is not None

    def find_provisional_limit_error(self) -> OutlierError | None:
        if self._reported and self._limits_request and self._limits_request.is_provisional:
            try:
                self._validate_limits(self._reported)
            except OutlierError as error:
                return error
        return None

    def accept_upload_request(self, request: UploadRequest) -> None:
        """The limits are optional: the leader skips them if no reporter can exceed them."""
        if self._upload_request is not None:
            if request != self._upload_request:
                raise ProtocolError("bound set or encoding differs from the accepted one")
            return
        if self._reported is None or self._report_request is None:
            raise ProtocolError("cannot upload: this site has not reported")
        self._validate_limits(self._reported)
        bound_set = self._validate_site_set(request.participants, "bound set")
        if (bound_set & ~self.context.unpack(self._report_request.participants)).any():
            raise ProtocolError("bound set is not within the participant list")
        self._upload_request = request

    def create_upload(self, *, is_checked: bool = False) -> MaskedUpload:
        """Mask the reported update. No error depends on both the update and the plan.

        `is_checked` enables the checks of `self_check` even if the request does not.
        """
        request, reported = self._upload_request, self._reported
        if request is None or reported is None or self._has_upload:
            raise ProtocolError("a run has one upload, which follows the upload request")
        self._has_upload = True
        context = self.context
        upload_format = UploadFormat(context, request.encoding, reported.base_model)
        group_key = b""
        if upload_format.encoding.metric_names:
            expected_digest = upload_format.encoding.group_key_digest
            group_key = derive_group_key(self._link_key, request.group_key_offset, expected_digest)
        secret = os.urandom(SECRET_BYTES)
        bound_set = context.unpack(request.participants)
        trailer_seeds = self._derive_mask_seeds(bound_set, derive_trailer_secret(secret))

        described_update: Update = reported.update
        if context.policy.is_private:
            described_update = PublicUpdate(len(reported.base_model.tensors))

        def create_ending(vector_checksum: int, counter_indexes: list[int]) -> bytes:
            trailer = upload_format.trailer.encode_update(
                described_update,
                vector_checksum,
                group_key=group_key,
                self_seed=derive_self_seed(secret, context.digest, self.position),
                plane_counter_indexes=counter_indexes,
            )
            binding = get_self_mask_binding(request.participants, upload_format.encoding_digest)
            bundle = create_upload_bundle(
                context, self.position, secret, self._member_secrets, binding
            )
            return upload_format.trailer.mask_trailer(trailer, trailer_seeds) + bundle

        return MaskedUpload(
            upload_format,
            self.position,
            reported.base_model,
            reported.update,
            seeds=self._derive_mask_seeds(bound_set, secret),
            create_ending=create_ending,
            private_seed=os.urandom(SECRET_BYTES),
            is_checked=is_checked or request.requires_self_check,
        )

    def _validate_limits(self, reported: _ReportedUpdate) -> None:
        if self._limits_request is not None:
            limits, policy = self._limits_request.limits, self.context.policy
            validate_sizes(reported.base_model.tensors, reported.update, limits, policy)
