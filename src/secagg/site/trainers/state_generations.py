"""Earlier generations of the trainer's state files, as the agent and `secagg site state` see them.

A generation is a state that a commit or a restore has replaced, in a directory
`data/generations/NUMBER`. A failed call adds none: however long a site fails, it loses no
generation. The replaced files are linked there, so a commit copies nothing. A file that stays
current is copied, because its owner may write into it.

The site never returns to an older generation by itself. It cannot tell a state that has diverged
from an outage of the trainer's data, and a wrong guess would be counted as its training.
"""

import contextlib
import logging
import os
import secrets
import shutil
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from secagg.configuration import get_job_directory, list_stored_jobs
from secagg.errors import ConfigurationError
from secagg.site.trainer_state import DIGEST_BYTES, STATE_FILE_NAMES
from secagg.site.training import TRAINER_DIRECTORY_NAME
from secagg.storage.files import TEMPORARY_SUFFIX, create_directory, sync_directory, write_durably

logger = logging.getLogger(__name__)

MAX_GENERATION_COUNT = 64
MAX_TOTAL_BYTES = 2**30
MIN_GENERATION_COUNT = 4
"""These are retained even above `MAX_TOTAL_BYTES`, unless the disk is nearly full."""
_FREE_SPACE_FACTOR = 2
"""The disk must have room for this many further copies of the state."""
_METADATA_BYTES = 2**18
_FORMAT_VERSION = 1
_RECORD_NAME = "generation.json"
_STAGING_NAME = "staging"
_DELETED_PREFIX = "deleted-"
_INTERRUPTED_NAME = "interrupted"


class _Record(msgspec.Struct):
    format_version: int
    base_version: int | None


@dataclass(frozen=True)
class Generation:
    number: int
    path: Path

    def read_base_version(self) -> int | None:
        """Return the base version of the call that replaced this state, if known."""
        try:
            record = msgspec.json.decode((self.path / _RECORD_NAME).read_bytes(), type=_Record)
        except (OSError, ValueError, msgspec.DecodeError):
            return None
        return record.base_version if record.format_version == _FORMAT_VERSION else None


def list_state_files(directory: Path) -> list[Path]:
    return [directory / name for name in STATE_FILE_NAMES if (directory / name).is_file()]


def _measure_size(directory: Path) -> int:
    with contextlib.suppress(OSError):  # An unreadable generation must block no commit.
        return sum(path.stat().st_size for path in list_state_files(directory))
    return 0


def identify_state(directory: Path) -> dict[str, tuple[bytes, int]]:
    """Return the stored digest and the size of each state file."""
    identities = {}
    for path in list_state_files(directory):
        with path.open("rb") as file:
            identities[path.name] = file.read(DIGEST_BYTES), path.stat().st_size
    return identities


def _copy_file(source_path: Path, target_path: Path) -> None:
    try:
        shutil.copy2(source_path, target_path)
        with target_path.open("rb") as file:
            if os.geteuid() == 0 and (status := source_path.stat()).st_uid:
                os.fchown(file.fileno(), status.st_uid, status.st_gid)
            os.fsync(file.fileno())
    except OSError:
        target_path.unlink(missing_ok=True)
        raise


def link_file(source_path: Path, target_path: Path) -> None:
    try:
        os.link(source_path, target_path)
    except OSError:  # `data/trainer` is another mount, or the file system has no hard links.
        _copy_file(source_path, target_path)


def select_expendable_index(numbers: Sequence[int]) -> int:
    """Return the index of the generation whose deletion leaves the smallest gap for its age.

    Recent generations therefore stay complete, and older ones get ever sparser. Of three or more,
    neither the oldest nor the newest is selected.
    """
    return min(
        range(1, len(numbers) - 1),
        key=lambda index: (
            (numbers[index + 1] - numbers[index - 1]) / (numbers[-1] - numbers[index])
        ),
        default=0,
    )


class StateGenerations:
    """Replaces the trainer's state files, and retains what they held.

    Except for listing, the caller holds the job's lock.
    """

    def __init__(self, data_directory: Path) -> None:
        self.trainer_directory = data_directory / TRAINER_DIRECTORY_NAME
        self.directory = data_directory / "generations"

    def list_generations(self) -> list[Generation]:
        """Return the oldest first."""
        paths = [path for path in self.directory.glob("*") if path.name.isdecimal()]
        generations = [Generation(int(path.name), path) for path in paths]
        return sorted(generations, key=lambda generation: generation.number)

    def is_current(self, generation: Generation) -> bool:
        current = identify_state(self.trainer_directory)
        with contextlib.suppress(OSError):
            return identify_state(generation.path) == current
        return False

    def move_files_in(self, paths: Sequence[Path], base_version: int | None) -> Generation | None:
        """Make `paths` current. Return the generation that holds the replaced state, if any.

        `paths` are all state files of one directory. A second call completes one that failed.
        """
        current, new = identify_state(self.trainer_directory), identify_state(paths[0].parent)
        is_changed = not new.items() <= current.items()
        with self._stage_files(paths, is_copy=False) as staged_paths:
            replaced = self._record_generation(base_version, new.keys()) if is_changed else None
            self._rename_files(staged_paths)
        for path in paths:
            path.unlink()
        return replaced

    def restore_generation(self, generation: Generation | None) -> Generation | None:
        """Return the generation that holds the replaced state. None stands for no state at all."""
        replaced_generation = self._record_generation(None, (), deletes_others=False)
        self.install_generation(generation)
        return replaced_generation

    def install_generation(self, generation: Generation | None) -> None:
        paths = list_state_files(generation.path) if generation else []
        # After the listing, because `release_disk_space` does not take the job's lock.
        if generation is not None and not generation.path.is_dir():
            raise ConfigurationError(f"{generation.path} was deleted")
        with self._stage_files(paths, is_copy=True) as staged_paths:
            for path in list_state_files(self.trainer_directory):
                if path.name not in staged_paths:
                    path.unlink()
            self._rename_files(staged_paths)

    def separate_current_files(self) -> None:
        """Release 0.4.0, or an interrupted commit, leaves files that are also a generation's."""
        paths = [
            path for path in list_state_files(self.trainer_directory) if path.stat().st_nlink > 1
        ]
        if paths:
            # The state is intact without this step, so a full disk must not stop the site.
            with contextlib.suppress(OSError), self._stage_files(paths, is_copy=True) as staged:
                self._rename_files(staged)

    def copy_interrupted_state(self, generation: Generation | None) -> None:
        """Retain the current files, which `generation` is about to replace."""
        paths = list_state_files(self.trainer_directory)
        if paths and not (generation and self.is_current(generation)):
            copy_directory = self.directory / _INTERRUPTED_NAME
            shutil.rmtree(copy_directory, ignore_errors=True)
            copy_directory.mkdir()
            for path in paths:
                link_file(path, copy_directory / path.name)
            logger.warning(
                "the site ended during a call, so the trainer's state returns to "
                "generation %d; the replaced files are in %s",
                generation.number if generation else 0,
                copy_directory,
            )

    @contextlib.contextmanager
    def _stage_files(self, paths: Sequence[Path], *, is_copy: bool) -> Iterator[dict[str, Path]]:
        """Yield temporary files by state file name, so that a full disk changes no state file."""
        create_directory(self.trainer_directory)
        staged_paths = {
            path.name: self.trainer_directory / f".{path.name}{TEMPORARY_SUFFIX}" for path in paths
        }
        try:
            for path in paths:
                staged_paths[path.name].unlink(missing_ok=True)
                (_copy_file if is_copy else link_file)(path, staged_paths[path.name])
            yield staged_paths
        finally:
            for path in staged_paths.values():  # A rename onto the same inode keeps it too.
                path.unlink(missing_ok=True)

    def _rename_files(self, staged_paths: Mapping[str, Path]) -> None:
        for name, path in staged_paths.items():
            path.replace(self.trainer_directory / name)
        sync_directory(self.trainer_directory)

    def _record_generation(
        self,
        base_version: int | None,
        replaced_names: Collection[str],
        *,
        deletes_others: bool = True,
    ) -> Generation | None:
        if not (paths := list_state_files(self.trainer_directory)):
            return None
        generations = self.list_generations()
        if not generations or not self.is_current(generations[-1]):
            create_directory(self.directory)
            if (staging_path := self.directory / _STAGING_NAME).exists():
                self.delete_directory(staging_path)
            if deletes_others:  # It makes room first, because the following steps may need it.
                self._delete_excess_generations(generations, _measure_size(self.trainer_directory))
            staging_path.mkdir()
            for path in paths:
                transfer_file = link_file if path.name in replaced_names else _copy_file
                transfer_file(path, staging_path / path.name)
            record = _Record(_FORMAT_VERSION, base_version)
            write_durably(staging_path / _RECORD_NAME, msgspec.json.encode(record))
            number = generations[-1].number + 1 if generations else 1
            generations.append(Generation(number, self.directory / str(number)))
            staging_path.rename(generations[-1].path)
            sync_directory(self.directory)
        return generations[-1]

    def prepare_next_save(self) -> None:
        """Make room for a state of the current size, which a commit could do only afterwards."""
        if size := _measure_size(self.trainer_directory):
            with contextlib.suppress(OSError):
                release_disk_space(self.directory.parent, size + _METADATA_BYTES)

    def delete_directory(self, path: Path) -> None:
        """After the rename, neither a crash nor another user's files leave a partial generation."""
        path.rename(self.directory / f"{_DELETED_PREFIX}{secrets.token_hex(8)}")
        for deleted_path in self.directory.glob(f"{_DELETED_PREFIX}*"):
            shutil.rmtree(deleted_path, ignore_errors=True)

    def _delete_excess_generations(self, generations: list[Generation], new_size: int) -> None:
        """Delete from the disk and from `generations`. Its newest one always stays."""
        sizes = [_measure_size(generation.path) for generation in generations]
        while len(generations) > 1 and (
            len(generations) >= MAX_GENERATION_COUNT
            or (len(sizes) >= MIN_GENERATION_COUNT and sum(sizes) + new_size > MAX_TOTAL_BYTES)
            or shutil.disk_usage(self.directory).free < _FREE_SPACE_FACTOR * new_size
        ):
            index = select_expendable_index([generation.number for generation in generations])
            with contextlib.suppress(OSError):  # A damaged directory cannot even be renamed.
                self.delete_directory(generations.pop(index).path)
            del sizes[index]


def release_disk_space(job_directory: Path, required_size: int) -> None:
    """Delete generations of any job of this site, until `required_size` bytes are free.

    Each job's newest one stays, which a rejected call returns to. If the others would not
    suffice, all stay.
    """
    if (missing_size := required_size - shutil.disk_usage(job_directory).free) <= 0:
        return
    is_default = job_directory.parent.name != "jobs"
    data_directory = job_directory if is_default else job_directory.parents[1]
    paths = {get_job_directory(data_directory, job) for job in list_stored_jobs(data_directory)}
    device = job_directory.stat().st_dev
    sizes: dict[StateGenerations, dict[Generation, int]] = {}
    for store in map(StateGenerations, sorted(paths | {job_directory})):
        if (generations := store.list_generations()) and store.directory.stat().st_dev == device:
            sizes[store] = {item: _measure_size(item.path) for item in generations}

    def sum_deletable_sizes(store: StateGenerations) -> int:
        return sum(list(sizes[store].values())[:-1])

    if sum(map(sum_deletable_sizes, sizes)) < missing_size:
        return
    while missing_size > 0:
        store = max(sizes, key=sum_deletable_sizes)
        generations = list(sizes[store])
        generation = generations[select_expendable_index([item.number for item in generations])]
        missing_size -= sizes[store].pop(generation)
        with contextlib.suppress(OSError):
            store.delete_directory(generation.path)
