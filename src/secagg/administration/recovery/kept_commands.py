"""What the commands at a kept version have set, when a recovery discards its successors.

The next version ends a revert or a replacement, and a tag may have moved to a discarded version.
"""

from collections.abc import Iterable, Mapping, Sequence

from secagg.administration.queries.client import EncodedManifest
from secagg.administration.recovery.command_log import find_earlier_tag_version
from secagg.protocol.jobs import format_job_suffix
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.rounds.upgrade import upgrade_state
from secagg.protocol.signed_base import SignedBase
from secagg.protocol.tags import Tag
from secagg.storage.ledger.entry import Entry


def find_kept_state(entries: Iterable[Entry], job: str, head: bytes) -> ClusterState | None:
    """Return the last state with the manifest `head`. `entries` begin with the newest."""
    states = (upgrade_state(item.states[job]).state for item in entries if job in item.states)
    return next((state for state in states if state.head == head), None)


def find_kept_base(
    items: Sequence[EncodedManifest], version: int, kept_state: ClusterState | None
) -> SignedBase | None:
    """Return the base of the successor of `version`, even if that one's manifest is lost."""
    if version + 1 < len(items):
        return items[version + 1].manifest.signed_base
    return kept_state.signed_base if kept_state else None


def select_kept_tags(
    state: ClusterState,
    items: Sequence[EncodedManifest],
    kept_state: ClusterState | None,
    records: Mapping[str, bytes],
) -> dict[str, Tag]:
    """A tag of a version after `items` returns to what it named before, or else is deleted."""
    earlier_tags = kept_state.tags if kept_state else {}
    tags = {}
    for name, tag in state.tags.items():
        if tag.version < len(items):
            tags[name] = tag
        elif name in earlier_tags:
            tags[name] = earlier_tags[name]
        else:  # A restore, a migration and a gap each leave the command log without its states.
            max_version = len(items) - 1
            version = find_earlier_tag_version(records, state.job, name, tag.version, max_version)
            if version is not None:
                tags[name] = Tag(version, items[version].digest)
    return tags


def describe_discarded_bases(
    items: Sequence[EncodedManifest], version: int, pending_base: SignedBase | None, job: str
) -> list[str]:
    """Name each revert or replacement that the authority signed for a version after `version`."""
    bases = [*(item.manifest.signed_base for item in items[version + 2 :]), pending_base]
    return [
        f"The {base.description}{format_job_suffix(job)} followed a discarded version, and is "
        "discarded with it. Repeat that command before `secagg resume` if you still need it."
        for base in filter(None, bases)
    ]
