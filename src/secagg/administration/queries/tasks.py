"""Reads the records and the results of tasks. Both work without a quorum."""

from dataclasses import dataclass
from typing import Any

from numpy.typing import NDArray

from secagg.administration.queries.client import ClusterClient
from secagg.errors import ConfigurationError, ProtocolError, SecaggError
from secagg.protocol.evaluation import add_quotients
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.membership import Roster
from secagg.protocol.messages import Endpoint
from secagg.protocol.task_values import decode_sums
from secagg.protocol.tasks.context import TaskContext
from secagg.protocol.tasks.failures import describe_exclusions
from secagg.protocol.tasks.privacy import decode_noisy_sums
from secagg.protocol.tasks.records import (
    TaskExclusion,
    TaskRecord,
    join_evidence,
    verify_task_evidence,
)
from secagg.protocol.tasks.request import TaskRequest, verify_task
from secagg.protocol.wire import decode, unpack_indexes

SHORT_ID_LENGTH = 8
"""Commands print and accept the end of a task's hexadecimal ID, because its start is a time."""


class TaskFailedError(SecaggError):
    """The task has ended without a result."""


@dataclass(frozen=True, repr=False)
class TaskResult:
    record: TaskRecord
    sums: dict[str, NDArray[Any]]
    noise_deviations: dict[str, float] | None
    """By array: the standard deviation of the noise in each value. None if the sums are exact."""
    site_ids: list[str]
    """The sites in the sum, as the committee has certified them."""
    roster: Roster

    @property
    def request(self) -> TaskRequest:
        return self.record.request

    def list_excluded_sites(self) -> dict[TaskExclusion, list[str]]:
        """Return the IDs of up to 30,000 omitted sites. Unlike `site_ids`, none is certified."""
        sites = self.roster.sites
        return {
            reason: [sites[index].site_id for index in unpack_indexes(data) if index < len(sites)]
            for reason, data in self.record.exclusions.items()
        }

    def describe_exclusions(self) -> list[str]:
        exclusions = {key: unpack_indexes(data) for key, data in self.record.exclusions.items()}
        return describe_exclusions(self.roster, exclusions, self.record.unlisted_counts)


def format_task_id(task_id: bytes) -> str:
    return task_id.hex()[-SHORT_ID_LENGTH:]


async def list_task_records(client: ClusterClient, after_id: bytes = b"") -> list[TaskRecord]:
    """Return the ended tasks of all jobs whose IDs exceed `after_id`, in the order of issue."""
    client = client.select_job(DEFAULT_JOB)  # The paths of tasks name no job.
    records: list[TaskRecord] = []

    def parse_page(data: bytes, endpoint: Endpoint) -> list[TaskRecord]:
        page = [decode(item, TaskRecord) for item in decode(data, list[bytes])]
        for record in page:
            verify_task(client.directory.config.authority_key, record.task)
        if page and page[-1].request.task_id <= after_id:
            raise ProtocolError(f"a page of the task records ends before {after_id.hex()}")
        return page

    while True:
        params = {"start": after_id.hex() + "00"}
        if not (page := (await client.read_current("/v1/tasks", parse_page, params)).value):
            return records
        records += page
        after_id = page[-1].request.task_id


async def find_task_record(client: ClusterClient, name_or_id: str) -> TaskRecord:
    """Return the task whose ID ends with `name_or_id`, or the newest result of that name."""
    records = (await list_task_records(client))[::-1]
    is_id = len(name_or_id) >= SHORT_ID_LENGTH
    matches = [
        item for item in records if is_id and item.request.task_id.hex().endswith(name_or_id)
    ]
    matches += (item for item in records if item.request.name == name_or_id and not item.failure)
    if not matches:
        raise ConfigurationError(
            f"no task has the ID {name_or_id!r}, and no result has that name; "
            "`secagg task list` prints both"
        )
    return matches[0]


async def load_task_result(client: ClusterClient, record: TaskRecord) -> TaskResult:
    """Verify the authority's signature and the committee's certificate of the site set."""
    request = record.request
    if record.failure is not None:
        raise TaskFailedError(
            f"task {request.name} ({format_task_id(request.task_id)}) failed: {record.failure}"
        )
    client = client.select_job(DEFAULT_JOB)
    parts = [
        await client.get_by_digest("/v1/tasks/parts", digest, "a part of the result")
        for digest in record.part_digests
    ]
    evidence = join_evidence(parts)
    roster = await client.get_roster(evidence.roster_digest)
    authority_key = client.directory.config.authority_key
    site_ids = verify_task_evidence(authority_key, record, evidence, roster)
    if request.privacy is None:
        sums = decode_sums(evidence.layout, evidence.total)
        sums = sums if request.is_evaluation else add_quotients(sums)
        return TaskResult(record, sums, None, site_ids, roster)
    policy = TaskContext(evidence.descriptor, record.task, roster).policy
    noisy = decode_noisy_sums(request, policy, evidence.total, len(site_ids))
    return TaskResult(record, noisy.sums, noisy.deviations, site_ids, roster)
