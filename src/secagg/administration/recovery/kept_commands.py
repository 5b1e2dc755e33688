"""What the commands at a kept version have set, when a recovery discards its successors.

The next version ends a revert or a replacement, and a tag may have moved to a discarded version.
"""

from collections.abc import Iterable, Sequence

from secagg.administration.queries.client import EncodedManifest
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
    state: ClusterState, version: int, kept_state: ClusterState | None
) -> dict[str, Tag]:
    """A tag of a discarded version returns to what it named at `version`, or else is deleted."""
    earlier_tags = kept_state.tags if kept_state else {}
    tags = {
        name: tag if tag.version <= version else earlier_tags.get(name)
        for name, tag in state.tags.items()
    }
    return {name: tag for name, tag in tags.items() if tag is not None}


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
