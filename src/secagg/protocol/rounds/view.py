"""A committed state together with the parsed blobs that it names."""

from collections.abc import Mapping
from functools import cached_property, lru_cache

import numpy as np

from secagg.errors import UnavailableError
from secagg.protocol.descriptor import RunContext
from secagg.protocol.jobs import MAX_TOTAL_JOB_COUNT
from secagg.protocol.membership import Roster, verify_policy, verify_roster
from secagg.protocol.rounds.pacing import Pacing
from secagg.protocol.rounds.publication_reserve import get_extra_reserve_seconds
from secagg.protocol.rounds.report_layout import create_report_layout, describe_oversized_reports
from secagg.protocol.rounds.state import Attempt, ClusterState, Phase, Run, ShareTableRef
from secagg.protocol.sharing.group_key import get_key_row
from secagg.protocol.sharing.reports import ReportLayout, ReportTable, SumKind, SumStatement
from secagg.protocol.sharing.shares import RevealTables, ShareKind, ShareTable
from secagg.protocol.vector.encoding import UploadFormat
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.outliers import NO_LIMITS, Limits
from secagg.protocol.vector.size_report import SizeSummary
from secagg.protocol.wire import BlobRef, BytesLike, Flags, list_positions, unpack_indexes

Blobs = Mapping[bytes, BytesLike]
"""Verified blob contents by digest."""

_MIN_PREFETCHED_ROSTER_BYTES = 2**16
"""About 1,000 sites. A smaller roster takes a link of 2 Mbps at most a quarter of a second."""

_verify_policy = lru_cache(maxsize=2 * MAX_TOTAL_JOB_COUNT)(verify_policy)


def list_share_tables(run: Run) -> list[BlobRef]:
    """Return the tables that a node needs now or in a later phase."""
    tables = [run.mask_key_shares] if run.mask_key_shares else []
    if run.phase.precedes(Phase.UPLOAD):
        tables += run.report_tables
    tables += (table for item in run.checkpoints for table in item.self_mask_shares)
    return [table.blob for table in tables]


def list_required_blobs(state: ClusterState) -> list[BlobRef]:
    blobs = [state.roster, state.base_manifest.model]
    if state.attempt is not None:
        run = state.attempt.run
        blobs.append(state.attempt.roster)
        if run.key_table is not None:
            blobs.append(run.key_table)
        if run.group_key_offsets is not None and run.phase.precedes(Phase.CONFIRM):
            blobs.append(run.group_key_offsets)
        # The first confirm phase does not wait for the tables, which then stay loaded.
        if Phase.SIZE_CONFIRM.precedes(run.phase) and run.phase.precedes(Phase.UPLOAD):
            blobs += (table.blob for table in run.report_tables)
        if run.certificate is not None:
            blobs += list_share_tables(run)
    return blobs


def describe_missing_model(job: str) -> str:
    return f"the leader has not loaded the model of job={job!r} yet"


class RunView:
    """Gives read-only access to one committed state of a run, with its bitmaps and tables decoded.

    Each set of sites is an array of flags by position, and is empty until its commit. A later state
    gets a new view, so derived values can be cached.
    """

    def __init__(
        self, attempt: Attempt, context: RunContext, base_model: Model, blobs: Blobs
    ) -> None:
        self.attempt, self.state, self.context = attempt, attempt.run, context
        self.base_model = base_model
        self._blobs = blobs

    @property
    def step(self) -> tuple[bytes, Phase]:
        """Identifies one phase of one run."""
        return self.state.digest, self.state.phase

    def get_site_step(self, position: int) -> tuple[bytes, Phase, bool]:
        """Identifies the requests to one site. Under an early plan, its report changes them."""
        return *self.step, bool(self.reporters[position])

    @property
    def is_early(self) -> bool:
        """Whether the plan was committed during the report phase."""
        return self.state.early_limits is not None

    @property
    def accepts_uploads(self) -> bool:
        return bool(self.state.encoding) and self.state.phase.precedes(Phase.CONFIRM)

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
    def reporters(self) -> Flags:
        """The sites whose reports are committed. From its phases on, the set of the size sum."""
        reporters = np.zeros(self.context.size, dtype=np.bool_)
        for table in self.state.report_tables:
            reporters |= self.context.unpack(table.senders)
        return reporters

    @cached_property
    def uploaders(self) -> Flags:
        """The bound set, or under an early plan the sites that can still enter it."""
        statement = self.state.sum_statement
        if statement is not None and (statement.kind is SumKind.BOUND or self.is_early):
            return self.context.unpack(statement.reporters)
        return self._unpack_optional(self.participant_bitmap if self.is_early else b"")

    @property
    def masking_sites(self) -> Flags:
        """The sites that mask with each other. An early plan precedes the bound set."""
        return self.participants if self.is_early else self.uploaders

    @cached_property
    def committed(self) -> Flags:
        """By position: whether a checkpoint holds the upload, which makes the site a survivor."""
        committed = np.zeros(self.context.size, dtype=np.bool_)
        for checkpoint in self.state.checkpoints:
            committed |= self.context.unpack(checkpoint.members)
        return committed

    def is_closed(self, position: int) -> bool:
        """Whether the site can no longer become a survivor, unless it is one already."""
        return position in self.state.exclusions or Phase.UPLOAD.precedes(self.state.phase)

    def requires_same_result(self, position: int) -> bool:
        return bool(self._unpack_optional(self.state.revealed_positions)[position])

    @cached_property
    def report_layout(self) -> ReportLayout:
        return create_report_layout(self.context.policy, self.base_model)

    @cached_property
    def report_table(self) -> ReportTable:
        parts = [
            (self._blobs[table.blob.digest], self.context.list_positions(table.senders))
            for table in self.state.report_tables
        ]
        return ReportTable(self.report_layout, parts)

    @property
    def sum_statement(self) -> SumStatement:
        if self.state.sum_statement is None:
            raise LookupError(f"no set of a small sum exists in phase {self.state.phase}")
        return self.state.sum_statement

    @property
    def sizes(self) -> SizeSummary:
        if self.state.sizes is None:
            raise LookupError(f"the size sum is not open in phase {self.state.phase}")
        return self.state.sizes

    @property
    def limits(self) -> Limits:
        """Those that select the outliers. Early ones yield to a size sum that shows none."""
        sizes, early_limits = self.state.sizes, self.state.early_limits
        if early_limits is not None and (sizes is None or sizes.may_have_outliers):
            return early_limits
        return sizes.limits if sizes else NO_LIMITS

    def get_group_key_offset(self, position: int) -> bytes:
        """Available while the run accepts uploads."""
        blob = self.state.group_key_offsets
        return get_key_row(self._blobs[blob.digest], position) if blob else b""

    @cached_property
    def open_slots(self) -> Flags:
        """By position: whether a node may receive the upload."""
        is_open: Flags = self.uploaders & ~self.committed & self.accepts_uploads
        return is_open

    @cached_property
    def upload_format(self) -> UploadFormat:
        """Available once the plan is committed."""
        return UploadFormat(self.context, self.state.encoding, self.base_model)

    def get_slice_limit(self, position: int | None) -> int | None:
        limits = self.state.slice_limits
        if position is None or not limits or not self.upload_format.is_narrow(position):
            return None
        return limits[position]

    @cached_property
    def upload_sizes(self) -> list[int]:
        """The distinct sizes of the planned uploads in bytes, in ascending order."""
        return sorted(set(map(self.upload_format.get_planned_size, list_positions(self.uploaders))))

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
            list_positions(self.masking_sites),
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

    Of the base model, `blobs` may hold only the header, unless the view is the leader's. If it
    lacks the model, the view serves only commands, and has no `run` even if an attempt is open.
    """

    def __init__(
        self, state: ClusterState, blobs: Blobs, authority_key: bytes, previous: "StateView | None"
    ) -> None:
        self.state, self.blobs, self.authority_key = state, blobs, authority_key
        self._rosters: dict[bytes, Roster] = {}
        self.policy = _verify_policy(authority_key, state.signed_policy, state.job)
        self.roster = self._load_roster(state.roster, previous)
        model = state.base_manifest.model
        self._base_model: Model | None = None
        if (data := blobs.get(model.digest)) is not None:
            parsed = previous._base_model if previous else None
            is_parsed = previous is not None and previous._base_data is data
            self._base_model = parsed if is_parsed else Model(data, model.size)
        self._base_data: BytesLike | None = data
        self.next_sample = frozenset(unpack_indexes(state.next_sample or b""))
        self.run: RunView | None = None
        if (attempt := state.attempt) is not None and self.has_model:
            if previous and previous.run and previous.run.state.digest == attempt.run.digest:
                context = previous.run.context
            else:
                context = RunContext(
                    attempt.run.descriptor,
                    _verify_policy(authority_key, attempt.signed_policy, state.job),
                    self._load_roster(attempt.roster, previous),
                )
            self.run = RunView(attempt, context, self.base_model, blobs)

    @property
    def has_model(self) -> bool:
        return self._base_model is not None

    @cached_property
    def base_model(self) -> Model:
        if self._base_model is None:
            raise UnavailableError(describe_missing_model(self.state.job))
        return self._base_model

    @cached_property
    def pacing(self) -> Pacing:
        state = self.state
        pacing = Pacing.from_manifest(
            state.base_manifest, self.base_model.parameter_count, state.current_settings
        )
        if last_upload := state.last_upload:
            pacing = pacing.include_wide_tensors(*last_upload.byte_counts)
        return pacing.shorten_window(get_extra_reserve_seconds(state, self.policy.sample_size))

    @cached_property
    def report_size_error(self) -> str | None:
        return describe_oversized_reports(self.policy, self.base_model)

    @cached_property
    def expected_pacing(self) -> Pacing:
        """Expects the last plan's upload size, which a mostly frozen model keeps far smaller."""
        last_upload = self.state.last_upload
        return self.pacing.scale_uploads(*last_upload.byte_counts) if last_upload else self.pacing

    @cached_property
    def prefetch_roster_digest(self) -> bytes | None:
        """From version 1 on, a site gets its first roster with the head's certificate."""
        roster, version = self.state.roster, self.state.head_manifest.version
        is_announced = version == 0 and roster.size >= _MIN_PREFETCHED_ROSTER_BYTES
        return roster.digest if is_announced else None

    @cached_property
    def _next_sample_ranks(self) -> dict[int, int]:
        return {index: rank for rank, index in enumerate(sorted(self.next_sample))}

    def get_prefetch_delay(self, index: int, prefetch_seconds: float) -> float | None:
        """Spread the announced sites evenly over `prefetch_seconds`, while no attempt is open."""
        if not prefetch_seconds or self.run is not None or index not in self.next_sample:
            return None
        return prefetch_seconds * self._next_sample_ranks[index] / len(self.next_sample)

    def _load_roster(self, blob: BlobRef, previous: "StateView | None") -> Roster:
        if blob.digest not in self._rosters:
            known = previous._rosters.get(blob.digest) if previous else None
            self._rosters[blob.digest] = known or verify_roster(
                self.authority_key, bytes(self.blobs[blob.digest])
            )
        return self._rosters[blob.digest]
