"""What a site must remember across restarts, so that a coordinator cannot make it repeat itself.

Each method returns only after the new state is durable.
"""

import asyncio
import contextlib
import fcntl
import time
from collections.abc import Callable, Iterator
from functools import cached_property
from pathlib import Path

from msgspec.structs import replace

from secagg.concurrency import run_in_thread_to_completion
from secagg.configuration import get_job_directory
from secagg.errors import ConfigurationError, ProtocolError
from secagg.protocol.descriptor import RunContext
from secagg.protocol.incarnation import INCARNATION_SIZE, Incarnation, decode_incarnation
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.membership import Roster
from secagg.protocol.rounds.known_sums import BaseId
from secagg.protocol.wire import Document, decode, encode
from secagg.site.rounds.base_records import BaseRecord, get_record, insert_record
from secagg.site.rounds.roster_indexes import translate_records
from secagg.storage.files import (
    CorruptFileError,
    acquire_lock,
    create_directory,
    get_inherited_mode,
    read_state_file,
    write_state_file,
)

_FILE_NAME = "guard.bin"
_MAX_SUPERSEDED_POLICY_COUNT = 64


class SupersededPolicy(Document, frozen=True):
    """A former `policy_serial`, with the base version and Unix time of the run that raised it."""

    serial: int
    base_version: int
    superseded_at: float


class GuardState(Document, frozen=True, kw_only=True):
    """What a site stores about one job, so that a coordinator can neither replay nor undo it."""

    policy_serial: int = 0
    """The highest serial number of a policy that the site has accepted. It refuses lower ones."""
    roster_serial: int = 0
    """The highest serial number of a roster that the site has accepted. It refuses lower ones."""
    run_sequence_number: int = -1
    """The latest run for which this site created keys. No later process takes part in that run,
    so whatever the site accepted or signed in it is final."""
    signed_incarnation: bytes = b""
    """The highest incarnation under which the site has joined a run. It has been verified."""
    version: int = 0
    """The highest version that the site has verified. Only `secagg accept-loss` lowers it."""
    version_digest: bytes | None = None
    """The manifest digest of the highest verified version; None before version 1."""
    head_receipt: bytes = b""
    """A node's receipt for a version, with which the site shows a single replica that it has lost
    that version."""
    base_records: tuple[BaseRecord, ...] = ()
    """The records of the latest rounds in which the site reported or revealed, the newest first.
    The site applies the retry rule to them."""
    superseded_policies: tuple[SupersededPolicy, ...] = ()
    """The newest last. A scheduled evaluation under one of them may still be open."""

    def get_min_evaluation_serial(self, version: int, min_time: float) -> int:
        """Return the lowest policy serial that was acceptable for `version` since `min_time`."""
        serials = (
            item.serial
            for item in self.superseded_policies
            if version <= item.base_version and item.superseded_at >= min_time
        )
        return min(serials, default=self.policy_serial)

    @cached_property
    def incarnation(self) -> Incarnation:
        return decode_incarnation(self.signed_incarnation)


class Guard:
    def __init__(self, path: Path) -> None:
        self._path, self._lock = path, asyncio.Lock()
        self._record_lock = asyncio.Lock()
        self.announced_receipt = b""
        """Of the latest `Status`. It is stored with the next version."""
        try:
            self.state = decode(read_state_file(path), GuardState)
        except FileNotFoundError:
            self.state = GuardState()
        except (CorruptFileError, ProtocolError) as error:
            raise ConfigurationError(
                f"cannot read {path}: {error}. Stop this site until the current attempt has "
                "ended, then delete the file"
            ) from None

    async def _store_changes(self, **changes: object) -> None:
        async with self._lock:
            state = replace(self.state, **changes)
            if state != self.state:
                await run_in_thread_to_completion(lambda: self._write_state(state))

    def _write_state(self, state: GuardState) -> None:
        """One step, so that a cancellation cannot leave the memory behind the file."""
        write_state_file(self._path, encode(state), get_inherited_mode(self._path, 0o600))
        self.state = state

    async def join_run(self, context: RunContext, signed_incarnation: bytes = b"") -> None:
        """The pair of policy serial and sequence number increases, so no descriptor repeats.

        Only the authority raises the serial, so it can always undo an excessive attempt number.
        The caller must have verified `signed_incarnation`.
        """
        state, descriptor = self.state, context.descriptor
        max_attempt = (context.policy.serial // INCARNATION_SIZE + 1) * INCARNATION_SIZE - 1
        if descriptor.attempt > max_attempt:
            raise ProtocolError(f"attempt is {descriptor.attempt}, expected at most {max_attempt}")
        incarnation = decode_incarnation(signed_incarnation)
        if incarnation.number == state.incarnation.number and incarnation != state.incarnation:
            raise ProtocolError(
                f"another recovery has already used incarnation {incarnation.number}; "
                "the operator must run `secagg authority sync`"
            )
        if incarnation.number < state.incarnation.number:
            signed_incarnation = state.signed_incarnation
        is_new_policy = context.policy.serial > state.policy_serial
        min_sequence_number = 0 if is_new_policy else state.run_sequence_number + 1
        for name, value, minimum in (
            ("policy serial", context.policy.serial, state.policy_serial),
            ("roster serial", context.roster.serial, state.roster_serial),
            ("base version", descriptor.base_version, state.version),
            ("run sequence number", descriptor.sequence_number, min_sequence_number),
        ):
            if value < minimum:
                raise ProtocolError(f"{name} is {value}, expected at least {minimum}")
        superseded = state.superseded_policies
        if is_new_policy:
            entry = SupersededPolicy(state.policy_serial, descriptor.base_version, time.time())
            superseded = (*superseded, entry)[-_MAX_SUPERSEDED_POLICY_COUNT:]
        await self._store_changes(
            superseded_policies=superseded,
            policy_serial=context.policy.serial,
            roster_serial=context.roster.serial,
            run_sequence_number=descriptor.sequence_number,
            signed_incarnation=signed_incarnation,
        )

    async def update_base_record(
        self, base: BaseId, change: Callable[[BaseRecord], BaseRecord]
    ) -> None:
        """Apply `change` atomically, because a report and a reveal can overlap."""
        async with self._record_lock:
            records = self.state.base_records
            record = change(get_record(records, base))
            await self._store_changes(base_records=insert_record(records, record))

    async def translate_sums(self, previous: Roster, roster: Roster) -> None:
        """The new serial number excludes a run under `previous`, and a second translation."""
        if previous.serial >= self.state.roster_serial:
            records = translate_records(self.state.base_records, previous, roster)
            if records != self.state.base_records:
                await self._store_changes(base_records=records, roster_serial=roster.serial)

    async def store_version(self, version: int, digest: bytes) -> None:
        if version > self.state.version:
            receipt = self.announced_receipt or self.state.head_receipt
            await self._store_changes(version=version, version_digest=digest, head_receipt=receipt)

    async def reset_version(self, version: int, digest: bytes) -> None:
        """Only for the site's owner, who accepts the loss of versions; never for a coordinator."""
        await self._store_changes(version=version, version_digest=digest, superseded_policies=())


def read_guard_state(data_directory: Path, job: str = DEFAULT_JOB) -> GuardState:
    """Takes no lock, so it is safe beside a running site."""
    return Guard(get_job_directory(data_directory, job) / _FILE_NAME).state


@contextlib.contextmanager
def open_guard(data_directory: Path, job: str = DEFAULT_JOB) -> Iterator[Guard]:
    """Lock the job's directory: two processes could post two sets of keys for one run."""
    job_directory = get_job_directory(data_directory, job)
    create_directory(job_directory, get_inherited_mode(job_directory, 0o700))
    subject = "the site" if job == DEFAULT_JOB else f"the job {job} of the site"
    with (job_directory / "lock").open("wb") as file:
        acquire_lock(
            file.fileno(),
            f"another process already runs {subject} in {data_directory.parent}; stop it first",
        )
        try:
            yield Guard(job_directory / _FILE_NAME)
        finally:
            fcntl.flock(file, fcntl.LOCK_UN)  # A process forked by the trainer shares the lock.
