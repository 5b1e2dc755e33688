"""Whether a disk holds records that the operator of a recovery was not shown. No I/O happens here.

A recovery entry lists the heads that its command has read. A disk cannot tell which of its newest
entries are released, so every record beyond those heads counts as confirmed.
"""

import re
from collections.abc import Iterable

import msgspec

from secagg.protocol.jobs import DEFAULT_JOB, format_job_suffix
from secagg.storage.ledger.entry import EntryHeader, Review, ReviewedHead

_KEY_PATTERN = re.compile(r"secagg/(?:jobs/(?P<job>[^/]+)/)?(?P<kind>[^/]+)/(?P<name>.*)")
_REPLACEABLE_KINDS = ("attempts", "aggregators", "archive")
"""No client is told that these records are stored, and the cluster needs none of them."""
_DESCRIPTIONS_BY_KIND = {
    "audit": "commands",
    "tasks": "task results",
    "task-parts": "task results",
    "privacy": "privacy spending",
}


class RecordLocation(msgspec.Struct, frozen=True, array_like=True, order=True):
    recovery_ids: tuple[bytes, ...]
    generation: int
    offset: int
    key: str


def list_newest_records(headers: Iterable[EntryHeader]) -> tuple[RecordLocation, ...]:
    """Return the newest record of each history and key prefix that a recovery must not miss."""
    newest: dict[tuple[tuple[bytes, ...], str], tuple[EntryHeader, str]] = {}
    for header in headers:
        for key in header.record_keys if header.has_state else ():
            group = (header.recovery_ids, key.rpartition("/")[0])
            if group not in newest or newest[group][0].id <= header.id:
                newest[group] = (header, key)
    return tuple(
        sorted(
            RecordLocation(header.recovery_ids, header.id.generation, header.id.offset, key)
            for header, key in newest.values()
            if not ((match := _KEY_PATTERN.match(key)) and match["kind"] in _REPLACEABLE_KINDS)
        )
    )


def create_review(
    heads: Iterable[EntryHeader], recoveries: Iterable[EntryHeader], disk_nonces: Iterable[bytes]
) -> Review:
    """`recoveries` are the recovery entries among the sources, whose reviews stay valid."""
    items = [ReviewedHead(item.recovery_ids, item.id.generation, item.id.offset) for item in heads]
    items += (head for item in recoveries if item.review for head in item.review.heads)
    highest = {item.recovery_ids: item for item in sorted(items)}
    return Review(tuple(highest.values()), tuple(sorted(filter(None, disk_nonces))))


def _is_reviewed(record: RecordLocation, head: ReviewedHead) -> bool:
    """A history that follows a further recovery has kept or discarded all of the earlier one."""
    if record.recovery_ids == head.recovery_ids:
        return (record.generation, record.offset) <= (head.generation, head.offset)
    return set(record.recovery_ids) < set(head.recovery_ids)


def list_unreviewed_records(
    recovery: EntryHeader, records: Iterable[RecordLocation]
) -> list[RecordLocation]:
    """Records of a history of which `recovery` does not know are a fork, and are not returned."""
    heads = recovery.review.heads if recovery.review else ()
    return [
        record
        for record in records
        if set(record.recovery_ids) < set(recovery.recovery_ids)
        and not any(_is_reviewed(record, head) for head in heads)
    ]


def describe_records(records: Iterable[RecordLocation]) -> str:
    """Return text such as `versions up to 8 of job demand and commands`."""
    versions: dict[str, int] = {}
    descriptions = set()
    for record in records:
        match = _KEY_PATTERN.match(record.key)
        if match and match["kind"] == "versions":
            job = match["job"] or DEFAULT_JOB
            versions[job] = max(versions.get(job, 0), int(match["name"]))
        else:
            descriptions.add(_DESCRIPTIONS_BY_KIND.get(match["kind"] if match else "", "records"))
    ranges = [f"versions up to {last}{format_job_suffix(job)}" for job, last in versions.items()]
    return " and ".join([*ranges, *sorted(descriptions)])
