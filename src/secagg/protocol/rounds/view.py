"""A committed state together with the parsed blobs that it names."""

from collections.abc import Mapping
from functools import cached_property, lru_cache

import numpy as np

from secagg.protocol.descriptor import RunContext
from secagg.protocol.membership import Roster, verify_policy, verify_roster
from secagg.protocol.rounds.pacing import Pacing
from secagg.protocol.rounds.state import Attempt, ClusterState, Phase, Run, ShareTableRef
from secagg.protocol.sharing.group_key import get_key_row
from secagg.protocol.sharing.shares import RevealTables, ShareKind, ShareTable
from secagg.protocol.vector.encoding import UploadFormat
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.outliers import Sizes, TypicalSizes
from secagg.protocol.wire import BlobRef, BytesLike, Flags, unpack_indexes

Blobs = Mapping[bytes, BytesLike]
"""Verified blob contents by digest."""

_verify_policy = lru_cache(maxsize=4)(verify_policy)


def list_share_tables(run: Run) -> list[BlobRef]:
    tables = [run.mask_key_shares] if run.mask_key_shares else []
    tables += (table for item in run.checkpoints for table in item.self_mask_shares)
    return [table.blob for table in tables]


def list_required_blobs(state: ClusterState) -> list[BlobRef]:
    blobs = [state.roster, state.base_manifest.model]
    if state.attempt is not None:
        run = state.attempt.run
        blobs.append(state.attempt.roster)
        if run.key_table is not None:
            blobs.append(run.key_table)
        if run.group_key_offsets is not None and run.phase is Phase.UPLOAD:
            blobs.append(run.group_key_offsets)
        if run.certificate is not None:
            blobs += list_share_tables(run)
    return blobs


class RunView:
    def __init__(
        self,
        attempt: Attempt,
        context: RunContext,
        base_model: Model,
        blobs: Blobs,
        typical_sizes: TypicalSizes,
    ) -> None:
        self.attempt, self.state, self.context = attempt, attempt.run, context
        self.base_model = base_model
        self._blobs, self._typical_sizes = blobs, typical_sizes

    @property
    def step(self) -> tuple[bytes, Phase]:
        """Identifies one phase of one run."""
        return self.state.digest, self.state.phase

    @property
    def key_table(self) -> memoryview:
        """One row for each position; zeros for a site that posted no keys."""
        return memoryview(self._blobs[self.state.key_table.digest] if self.state.key_table else b"")

    @property
    def participant_bitmap(self) -> bytes:
        return self.state.mask_key_shares.senders if self.state.mask_key_shares else b""

    @cached_property
    def key_holders(self) -> Flags:
        return self._unpack_optional(self.state.key_holders)

    @cached_property
    def participants(self) -> Flags:
        return self._unpack_optional(self.participant_bitmap)

    @cached_property
    def committed(self) -> Flags:
        """By position: whether a checkpoint holds the upload, which makes the site a survivor."""
        committed = np.zeros(self.context.size, dtype=np.bool_)
        for checkpoint in self.state.checkpoints:
            committed |= self.context.unpack(checkpoint.members)
        return committed

    @cached_property
    def undecided(self) -> Flags:
        """By position: whether the upload is deferred, and neither released nor left out yet."""
        return self._unpack_optional(self.state.deferred)

    def get_size_limits(self, position: int) -> Sizes:
        return self._typical_sizes.get_limits(self.context.sample[position])

    def get_group_key_offset(self, position: int) -> bytes:
        """Available in the upload phase."""
        blob = self.state.group_key_offsets
        return get_key_row(self._blobs[blob.digest], position) if blob else b""

    @cached_property
    def open_slots(self) -> Flags:
        """By position: whether a node may receive the upload."""
        is_open: Flags = self.participants & ~self.committed & (self.state.phase is Phase.UPLOAD)
        is_open[list(self.state.exclusions)] = False
        return is_open

    @cached_property
    def addable_slots(self) -> Flags:
        """By position: whether the upload may enter a running sum now."""
        return self.open_slots & ~self.undecided

    @cached_property
    def upload_format(self) -> UploadFormat:
        """Available from the upload phase on."""
        return UploadFormat(self.context, self.state.encoding, self.base_model)

    @cached_property
    def reveal_tables(self) -> RevealTables:
        """Available once the survivor set is certified."""
        if self.state.mask_key_shares is None:
            raise LookupError(f"no share table exists in phase {self.state.phase}")
        tables = [table for item in self.state.checkpoints for table in item.self_mask_shares]
        return RevealTables(
            self.context.size,
            self._load_table(self.state.mask_key_shares),
            [self._load_table(table) for table in tables],
            ShareKind.SELF_MASK if self.state.phase is Phase.PUBLISH else ShareKind.TRAILER_MASK,
        )

    def _load_table(self, table: ShareTableRef) -> ShareTable:
        return ShareTable(
            self._blobs[table.blob.digest], self.context.list_positions(table.senders)
        )

    def _unpack_optional(self, bitmap: bytes) -> Flags:
        return (
            self.context.unpack(bitmap) if bitmap else np.zeros(self.context.size, dtype=np.bool_)
        )


class StateView:
    """`blobs` holds at least `list_required_blobs(state)`. `previous` only saves parsing.

    Of the base model, `blobs` may hold only the header, unless the view is the leader's.
    """

    def __init__(
        self, state: ClusterState, blobs: Blobs, authority_key: bytes, previous: "StateView | None"
    ) -> None:
        self.state, self.blobs, self.authority_key = state, blobs, authority_key
        self._rosters: dict[bytes, Roster] = {}
        self.policy = _verify_policy(authority_key, state.signed_policy)
        self.roster = self._load_roster(state.roster, previous)
        model = state.base_manifest.model
        self.base_model: Model = (
            previous.base_model
            if previous and previous.state.base_manifest.model == model
            else Model(blobs[model.digest], model.size)
        )
        self.next_sample = frozenset(unpack_indexes(state.next_sample or b""))
        self.run: RunView | None = None
        if (attempt := state.attempt) is not None:
            if previous and previous.run and previous.run.state.digest == attempt.run.digest:
                context = previous.run.context
            else:
                context = RunContext(
                    attempt.run.descriptor,
                    _verify_policy(authority_key, attempt.signed_policy),
                    self._load_roster(attempt.roster, previous),
                )
            self.run = RunView(attempt, context, self.base_model, blobs, state.typical_sizes)

    @cached_property
    def pacing(self) -> Pacing:
        state = self.state
        return Pacing.from_manifest(
            state.base_manifest, self.base_model.parameter_count, state.current_settings
        )

    def _load_roster(self, blob: BlobRef, previous: "StateView | None") -> Roster:
        if blob.digest not in self._rosters:
            known = previous._rosters.get(blob.digest) if previous else None
            self._rosters[blob.digest] = known or verify_roster(
                self.authority_key, bytes(self.blobs[blob.digest])
            )
        return self._rosters[blob.digest]
