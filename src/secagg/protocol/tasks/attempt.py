"""The leader's side of one attempt at a task, from the keys to the unmasked sum.

Invariant: an attempt freezes one survivor set, a union of complete groups, and asks for shares
only with the certificate of that set. The participants are committed before an upload is requested,
and the survivors before a confirmation is, so every leader continues with the same two sets.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from enum import StrEnum
from typing import Self

import numpy as np

from secagg.protocol.chain import create_certificate
from secagg.protocol.manifest import Certificate, Statement
from secagg.protocol.messages import (
    Confirmation,
    ConfirmRequest,
    KeysAnswer,
    MemberKeys,
    RevealAnswer,
    RevealRequest,
    SharesAnswer,
)
from secagg.protocol.privacy.spending import SpendingRecord, get_upload_rho
from secagg.protocol.sharing.key_table import (
    create_shares_request,
    encode_key_table,
    select_signed_keys,
    validate_keys_answer,
    validate_shares_answer,
    validate_size,
)
from secagg.protocol.sharing.keys import join_seeds
from secagg.protocol.sharing.recovery import (
    derive_pairwise_mask_removal,
    derive_self_mask_removal,
    list_dropped_sites,
    restore_secrets,
)
from secagg.protocol.sharing.shamir import SHARE_BYTES, combine_shares
from secagg.protocol.sharing.shares import (
    RevealTables,
    ShareKind,
    ShareTable,
    compute_commitment,
    encode_share_table,
)
from secagg.protocol.signatures import verify_signature
from secagg.protocol.task_values import get_encoded_size
from secagg.protocol.tasks.checkpoint import Abort, AttemptProgress, AttemptSetup
from secagg.protocol.tasks.context import TaskContext
from secagg.protocol.tasks.masking import unmask_sum
from secagg.protocol.tasks.messages import (
    LeaderMessage,
    PartAnswer,
    PartRequest,
    RunAnswer,
    TaskKeysRequest,
    UploadReceipt,
)
from secagg.protocol.tasks.participant import SELF_MASK_KIND
from secagg.protocol.tasks.records import TaskEvidence, decode_layout
from secagg.protocol.tasks.request import AuthorizedTask
from secagg.protocol.tasks.uploads import UploadSum
from secagg.protocol.wire import Flags, list_positions, pack_flags, pack_indexes


class Step(StrEnum):
    """In the order of an attempt."""

    KEYS = "keys"
    SHARES = "shares"
    UPLOAD = "upload"
    CONFIRM = "confirm"
    REVEAL = "reveal"


_ANSWER_TYPES = {
    Step.KEYS: KeysAnswer,
    Step.SHARES: SharesAnswer,
    Step.UPLOAD: PartAnswer,
    Step.CONFIRM: Confirmation,
    Step.REVEAL: RevealAnswer,
}


@dataclass(frozen=True)
class _Opening:
    """What exists from the freeze of the survivor set on."""

    statement: Statement
    tables: RevealTables


class TaskAttempt:
    """Collects the keys, shares and masked uploads of one attempt at a task, and unmasks their sum.

    The caller passes each answer to `receive_answer`, names the sites that it no longer awaits with
    `abandon_site`, and then calls `advance`.
    """

    def __init__(
        self, context: TaskContext, descriptor: bytes, encoded_layout: bytes, now: float
    ) -> None:
        self.context = context
        self.step = Step.KEYS
        self.progress_at = now
        """When the step began, or last got an answer."""
        self.due_positions = set(range(context.size))
        """The sites with a request that the caller has yet to send."""
        self.spending: SpendingRecord | None = None
        """Of a private task, until `TaskLeader.charge_attempt` takes it."""
        self.setup: AttemptSetup | None = None
        """From the step `UPLOAD` on."""
        self._stored_positions: set[int] = set()
        """The sites whose uploads are in the latest checkpoint."""
        self._stored_step = Step.KEYS
        self._descriptor = descriptor
        self._encoded_layout = encoded_layout
        self._data_size = get_encoded_size(decode_layout(encoded_layout))
        self._awaited = set(range(context.size))
        """The sites whose answer to the step is missing. `_uploads` has those of its step."""
        self._abandoned: set[int] = set()
        self._answers: dict[int, RunAnswer] = {}
        """Of the current step, by position."""
        self._key_table = b""
        self._key_holders = self._participants = self._create_flags(())
        self._uploads = UploadSum(context, self._data_size, ())
        self._opening: _Opening | None = None
        self._certificate: Certificate | None = None
        self._min_reveal_count = context.parameters.threshold

    @classmethod
    def resume_attempt(
        cls, task: AuthorizedTask, setup: AttemptSetup, progress: AttemptProgress, now: float
    ) -> Self:
        """Continue an earlier leader's attempt. Sites repeat the answers that `progress` lacks."""
        context = TaskContext(setup.descriptor, task, setup.roster)
        attempt = cls(context, setup.descriptor, setup.encoded_layout, now)
        attempt._abandoned = set(progress.abandoned_positions)
        attempt._start_uploads(setup, now)
        attempt._uploads.restore_sum(progress.part_sums, progress.self_mask_bundles)
        if progress.statement is None:
            attempt._admit_uploads(now)
        else:
            attempt._request_confirmations(progress.statement, now)
        attempt._mark_stored()
        return attempt

    @property
    def needs_checkpoint(self) -> bool:
        """Whether the current step's requests depend on a set that no checkpoint holds."""
        return self.step in (Step.UPLOAD, Step.CONFIRM) and self.step is not self._stored_step

    @property
    def has_unstored_uploads(self) -> bool:
        return len(self._uploads.bundles) > len(self._stored_positions)

    def take_progress(self) -> AttemptProgress | None:
        """The caller commits the result before it sends any further request."""
        if self.setup is None:
            return None
        self._mark_stored()
        return AttemptProgress(
            part_sums=self._uploads.encode_part_sums(),
            self_mask_bundles=dict(self._uploads.bundles),
            abandoned_positions=sorted(self._abandoned),
            statement=self._opening.statement if self._opening else None,
        )

    def _mark_stored(self) -> None:
        self.due_positions |= self._uploads.bundles.keys() - self._stored_positions
        self._stored_positions = set(self._uploads.bundles)
        self._stored_step = self.step

    def list_awaited(self) -> Collection[int]:
        return self._uploads.transfers.keys() if self.step is Step.UPLOAD else self._awaited

    def get_large_upload_start(self, position: int) -> float | None:
        """Return when the site's upload began, if that may wait for the transfers of rounds."""
        if self.step is not Step.UPLOAD or self._uploads.has_one_part:
            return None
        return self._uploads.transfers[position].started_at

    def abandon_site(self, position: int) -> None:
        """Await nothing further from the site. A complete upload of it still counts."""
        self._abandoned.add(position)
        self._awaited.discard(position)
        self._uploads.discard_group(position)

    def build_requests(self, position: int) -> list[LeaderMessage]:
        requests = self._build_step_requests(position)
        is_stored = position in self._stored_positions
        return [UploadReceipt(self.context.digest), *requests] if is_stored else requests

    def _build_step_requests(self, position: int) -> list[LeaderMessage]:
        if position not in self.list_awaited():
            return []
        context, run = self.context, self.context.digest
        participants = pack_flags(self._participants)
        if self.step is Step.KEYS:
            return [TaskKeysRequest(self._descriptor)]
        if self.step is Step.SHARES:
            return [create_shares_request(context, self._key_table, self._key_holders, position)]
        if self._opening is None:
            return [PartRequest(run, participants, self._uploads.transfers[position].part_index)]
        statement = self._opening.statement
        if self._certificate is None:
            return [ConfirmRequest(run, statement)]
        signed_keys = select_signed_keys(self._key_table, self._participants)
        ciphertexts = self._opening.tables.get_ciphertexts(context.committee.index(position))
        return [
            MemberKeys(run, participants, signed_keys),
            RevealRequest(run, statement, self._certificate, ciphertexts),
        ]

    def receive_answer(self, position: int, answer: RunAnswer, now: float) -> None:
        """Ignore an answer that is late or repeated. Raise ProtocolError for an invalid one."""
        is_current = answer.run == self.context.digest and type(answer) is _ANSWER_TYPES[self.step]
        if not is_current or position not in self.list_awaited():
            return
        if isinstance(answer, PartAnswer):
            if not self._uploads.add_part(position, answer):
                return
            self.due_positions.add(position)
        else:
            self._validate_answer(position, answer)
            self._answers[position] = answer
            self._awaited.remove(position)
        self.progress_at = now

    def _validate_answer(self, position: int, answer: RunAnswer) -> None:
        site = self.context.sites[position]
        match answer:
            case KeysAnswer():
                validate_keys_answer(self.context, position, answer)
            case SharesAnswer():
                validate_shares_answer(self.context, self._key_table, position, answer)
            case Confirmation() if self._opening:
                payload = self._opening.statement.payload
                verify_signature(
                    site.identity_key, "statement", payload, answer.signature, signer=site.site_id
                )
            case RevealAnswer():
                validate_size("shares", answer.shares, int(self._participants.sum()) * SHARE_BYTES)

    def advance(self, now: float) -> TaskEvidence | Abort | None:
        """Close the step if it can end. Return None while the attempt continues."""
        match self.step:
            case Step.KEYS:
                return None if self._awaited else self._close_keys(now)
            case Step.SHARES:
                return None if self._awaited else self._close_shares(now)
            case Step.UPLOAD:
                self._admit_uploads(now)
                return self._freeze_survivors(now) if self._uploads.is_complete else None
        # The committee proceeds at its threshold, so a hung or vanished member costs no time.
        if len(self._answers) >= self._min_reveal_count:
            if self.step is Step.REVEAL:
                return self._open_sum()
            self._certify_survivors(now)
            return None
        if self._awaited:
            return None
        if len(self._answers) >= (threshold := self.context.parameters.threshold):
            if (position := self._find_faulty_sender()) is None:
                return Abort("too few shares of some site were correct", is_sum_corrupt=True)
            cause = f"too few shares of {self.context.sites[position].site_id} were correct"
            return Abort(cause, faulty_index=self.context.sample[position])
        return Abort(f"{len(self._answers)} committee members answered, expected {threshold}")

    def _enter_step(self, step: Step, positions: Iterable[int], now: float) -> None:
        self.step = step
        self.progress_at = now
        self._answers = {}
        self._awaited = set(positions) - self._abandoned
        self.due_positions = set(self._awaited)

    def _create_flags(self, positions: Iterable[int]) -> Flags:
        flags = np.zeros(self.context.size, dtype=np.bool_)
        flags[list(positions)] = True
        return flags

    def _select_answering_groups(self) -> Flags:
        answering = self._create_flags(self._answers.keys() - self._abandoned)
        return self.context.select_complete_groups(answering)

    def _list_members(self) -> list[int]:
        """A site whose group is incomplete still serves on the committee."""
        return [position for position in self.context.committee if self._key_holders[position]]

    def _close_keys(self, now: float) -> Abort | None:
        candidates = self._select_answering_groups()
        if set_error := self.context.find_survivor_error(candidates):
            return Abort(f"too few sites posted keys: {set_error}")
        answers = {key: item for key, item in self._answers.items() if isinstance(item, KeysAnswer)}
        self._key_table = encode_key_table(self.context, answers)
        self._key_holders = self._create_flags(answers)
        if len(self._list_members()) < self.context.parameters.threshold:
            return Abort("too few committee members posted keys")
        self._enter_step(Step.SHARES, list_positions(candidates), now)
        return None

    def _close_shares(self, now: float) -> Abort | None:
        context, participants = self.context, self._select_answering_groups()
        if set_error := context.find_survivor_error(participants):
            return Abort(f"too few sites shared their keys: {set_error}")
        bundles = {
            position: answer.bundle
            for position, answer in sorted(self._answers.items())
            if participants[position] and isinstance(answer, SharesAnswer)
        }
        if context.policy.is_private:
            self.spending = SpendingRecord(
                job=context.request.job,
                attempt=context.descriptor.attempt,
                rho=get_upload_rho(context.policy),
                sites=pack_indexes(context.sample[item] for item in bundles),
                task_run=context.digest,
                task_id=context.request.task_id,
            )
        setup = AttemptSetup(
            descriptor=self._descriptor,
            roster=context.roster,
            encoded_layout=self._encoded_layout,
            key_table=self._key_table,
            key_holders=pack_flags(self._key_holders),
            mask_key_bundles=bundles,
        )
        self._start_uploads(setup, now)
        self._admit_uploads(now)
        return None

    def _start_uploads(self, setup: AttemptSetup, now: float) -> None:
        self.setup = setup
        self._key_table = setup.key_table
        self._key_holders = self.context.unpack(setup.key_holders)
        self._participants = self._create_flags(setup.mask_key_bundles)
        groups: dict[int, list[int]] = defaultdict(list)
        for position in setup.mask_key_bundles:
            groups[self.context.group_labels[position]].append(position)
        self._uploads = UploadSum(self.context, self._data_size, groups.values())
        self._enter_step(Step.UPLOAD, (), now)

    def _admit_uploads(self, now: float) -> None:
        while positions := self._uploads.admit_groups(now):
            self.progress_at = now
            self.due_positions.update(positions)
            for position in self._abandoned.intersection(positions):
                self._uploads.discard_group(position)

    def _freeze_survivors(self, now: float) -> Abort | None:
        context, survivors = self.context, self._create_flags(self._uploads.bundles)
        if set_error := context.find_survivor_error(survivors):
            return Abort(f"too few sites uploaded: {set_error}")
        statement = Statement(
            context.digest,
            pack_flags(self._participants),
            context.descriptor.layout_digest,
            pack_flags(survivors),
        )
        self._request_confirmations(statement, now)
        return None

    def _request_confirmations(self, statement: Statement, now: float) -> None:
        if (setup := self.setup) is None:
            raise LookupError(f"no setup exists in step {self.step}")
        key_shares, self_mask_shares = (
            ShareTable(encode_share_table(list(bundles.values())), list(bundles))
            for bundles in (setup.mask_key_bundles, self._uploads.bundles)
        )
        participants = list_positions(self._participants)
        tables = RevealTables(
            self.context.size, key_shares, [self_mask_shares], SELF_MASK_KIND, participants
        )
        self._opening = _Opening(statement, tables)
        self._enter_step(Step.CONFIRM, self._list_members(), now)

    def _list_member_answers(self) -> list[tuple[int, RunAnswer]]:
        """Return each answer with its member index."""
        committee = enumerate(self.context.committee)
        return [(index, self._answers[item]) for index, item in committee if item in self._answers]

    def _certify_survivors(self, now: float) -> None:
        signatures = {
            index: answer.signature
            for index, answer in self._list_member_answers()
            if isinstance(answer, Confirmation)
        }
        self._certificate = create_certificate(self.context, signatures)
        self._enter_step(Step.REVEAL, self._list_members(), now)

    def _list_reveals(self) -> dict[int, bytes]:
        return {
            index: answer.shares
            for index, answer in self._list_member_answers()
            if isinstance(answer, RevealAnswer)
        }

    def _find_faulty_sender(self) -> int | None:
        """Return the position of the only site whose secret the reveals do not restore.

        Without a spare reveal, one wrong share of a member would look the same.
        """
        context, opening, reveals = self.context, self._opening, self._list_reveals()
        if opening is None or len(reveals) <= (threshold := context.parameters.threshold):
            return None
        members, participants = list(reveals)[:threshold], list_positions(self._participants)
        shares = np.frombuffer(b"".join(map(reveals.__getitem__, members)), dtype=np.uint8)
        secrets = combine_shares(members, shares.reshape(threshold, -1, SHARE_BYTES))
        commitments = opening.tables.get_commitments()
        positions = []
        for position, secret, commitment in zip(participants, secrets, commitments, strict=True):
            kind = SELF_MASK_KIND if position in self._uploads.bundles else ShareKind.MASK_KEY
            if compute_commitment(kind, secret) != bytes(commitment):
                positions.append(position)
        return positions[0] if len(positions) == 1 else None

    def _open_sum(self) -> TaskEvidence | Abort | None:
        context, opening, certificate = self.context, self._opening, self._certificate
        if opening is None or certificate is None:
            raise LookupError(f"no certificate exists in step {self.step}")
        reveals = self._list_reveals()
        secrets = restore_secrets(context, opening.statement, opening.tables, reveals)
        if secrets is None:
            self._min_reveal_count = len(reveals) + 1
            return None
        survivors = context.unpack(opening.statement.survivors)
        dropped_sites = list_dropped_sites(context, survivors, secrets, self._key_table)
        seeds = [derive_pairwise_mask_removal(context.digest, site) for site in dropped_sites]
        seeds.append(derive_self_mask_removal(context.digest, survivors, secrets))
        total = unmask_sum(self._uploads.part_sums, self._data_size, join_seeds(seeds))
        if total is None:
            return Abort("the sum failed its checksum", is_sum_corrupt=True)
        return TaskEvidence(
            descriptor=self._descriptor,
            statement=opening.statement,
            certificate=certificate,
            encoded_layout=self._encoded_layout,
            total=total,
        )
