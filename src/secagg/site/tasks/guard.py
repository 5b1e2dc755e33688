"""What a site must remember of tasks across restarts, so that a coordinator cannot replay one.

Each method returns only after the new state is durable. All jobs share the file, and two processes
may run different jobs of one site, so every change reads it again under a lock.
"""

import fcntl
from collections.abc import Callable
from pathlib import Path
from typing import BinaryIO

from msgspec.structs import replace

from secagg.concurrency import run_in_thread_to_completion
from secagg.errors import ConfigurationError, ProtocolError
from secagg.protocol.membership import Roster
from secagg.protocol.tasks.groups import find_group
from secagg.protocol.wire import Document, decode, encode
from secagg.storage.files import CorruptFileError, read_state_file, write_state_file

FILE_NAME = "task-guard.bin"
MAX_TASK_ID_COUNT = 1024


class RepeatedTaskError(ProtocolError):
    """An earlier process may have computed this task, and its values and keys are gone."""


class TaskGuardState(Document, frozen=True, kw_only=True):
    task_ids: tuple[bytes, ...] = ()
    """Of the signed requests whose function has run, ascending. The oldest are forgotten."""
    forgotten_task_id: bytes = b""
    """The highest of those. Every ID up to it counts as used."""
    evaluations: dict[str, tuple[int, int]] = {}  # noqa: RUF012 - msgspec copies the default
    """By job: the policy serial and the version of the latest scheduled evaluation."""
    group: tuple[str, ...] = ()
    """The IDs of the sites in this site's fixed group, or none before its first such task."""
    regrouping_serial: int = 0


class TaskGuard:
    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / FILE_NAME
        self._name_locks: dict[str, BinaryIO] = {}

    def lock_task_name(self, name: str) -> bool:
        """Return whether this process serves the task, if several of the site have named it."""
        if name not in self._name_locks:
            file = self._path.with_name(f"task-{name}.owner").open("wb")
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                file.close()
                return False
            self._name_locks[name] = file
        return True

    def release_task_names(self) -> None:
        while self._name_locks:
            self._name_locks.popitem()[1].close()

    async def _change_state(self, change: Callable[[TaskGuardState], TaskGuardState]) -> None:
        def apply_change() -> None:
            with self._path.with_suffix(".lock").open("wb") as file:
                fcntl.flock(file, fcntl.LOCK_EX)
                try:
                    state = self._read_state()
                    if (changed := change(state)) != state:
                        write_state_file(self._path, encode(changed))
                finally:
                    fcntl.flock(file, fcntl.LOCK_UN)  # A forked process shares the lock.

        await run_in_thread_to_completion(apply_change)

    def _read_state(self) -> TaskGuardState:
        try:
            return decode(read_state_file(self._path), TaskGuardState)
        except FileNotFoundError:
            return TaskGuardState()
        except (CorruptFileError, ProtocolError) as error:
            raise ConfigurationError(
                f"cannot read {self._path}: {error}. Delete the file while `secagg status` shows "
                "no open task"
            ) from None

    async def claim_task(self, task_id: bytes) -> None:
        """Succeed at most once for an ID. No clock is involved."""

        def add_task(state: TaskGuardState) -> TaskGuardState:
            if task_id in state.task_ids or task_id <= state.forgotten_task_id:
                raise RepeatedTaskError("this site has already run this request")
            task_ids = sorted((*state.task_ids, task_id))
            if len(task_ids) > MAX_TASK_ID_COUNT:
                state = replace(state, forgotten_task_id=task_ids.pop(0))
            return replace(state, task_ids=tuple(task_ids))

        await self._change_state(add_task)

    async def claim_evaluation(self, job: str, policy_serial: int, version: int) -> None:
        """Only a new policy permits a version again, as after a recovery that has discarded it."""

        def add_evaluation(state: TaskGuardState) -> TaskGuardState:
            if (policy_serial, version) <= (latest := state.evaluations.get(job, (0, 0))):
                raise RepeatedTaskError(
                    f"this site has already evaluated version {latest[1]} under policy {latest[0]}"
                )
            return replace(state, evaluations={**state.evaluations, job: (policy_serial, version)})

        await self._change_state(add_evaluation)

    async def require_same_group(self, roster: Roster, index: int) -> None:
        """An authority that was restored from a backup could sign other groups by accident."""
        group = tuple(sorted(roster.sites[item].site_id for item in find_group(roster, index)))

        def store_group(state: TaskGuardState) -> TaskGuardState:
            is_regrouped = roster.regrouping_serial > state.regrouping_serial
            if state.group not in ((), group) and not is_regrouped:
                raise ProtocolError(
                    f"the roster puts this site in the group {', '.join(group)}, expected "
                    f"{', '.join(state.group)}; only `secagg authority regroup` may change a group"
                )
            serial = max(state.regrouping_serial, roster.regrouping_serial)
            return replace(state, group=group, regrouping_serial=serial)

        await self._change_state(store_group)
