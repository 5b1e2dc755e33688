"""Translates a site's known sums to another roster.

Rosters are append-only, except after a restore of both the cluster and the authority. The sites
that both backups lack then have no index, or another one. A site without one gets a placeholder
beyond every roster, which depends only on its ID, so that all sites report equal sets.
"""

import functools
from collections.abc import Iterable

from msgspec.structs import replace

from secagg.protocol.membership import Roster
from secagg.protocol.rounds.known_sums import KnownSums
from secagg.protocol.wire import compute_digest, pack_indexes, unpack_indexes
from secagg.site.rounds.base_records import BaseRecord

_MIN_PLACEHOLDER_INDEX = 2**31


def _compute_placeholder_index(site_id: str) -> int:
    return _MIN_PLACEHOLDER_INDEX | int.from_bytes(compute_digest(site_id.encode())[:4], "little")


def translate_records(
    records: Iterable[BaseRecord], previous: Roster, roster: Roster
) -> tuple[BaseRecord, ...]:
    """Return `records`, whose sets have the indexes of `previous`, with those of `roster`."""

    @functools.cache
    def get_index_by_placeholder() -> dict[int, int]:
        items = roster.index_by_site_id.items()
        return {_compute_placeholder_index(site_id): index for site_id, index in items}

    @functools.cache
    def translate_index(index: int) -> int:
        if index >= len(previous.sites):
            return get_index_by_placeholder().get(index, index)
        if (site_id := previous.sites[index].site_id) in roster.index_by_site_id:
            return roster.index_by_site_id[site_id]
        return _compute_placeholder_index(site_id)

    def translate_sets(items: Iterable[bytes]) -> tuple[bytes, ...]:
        index_sets = (set(map(translate_index, unpack_indexes(item))) for item in items)
        return tuple(pack_indexes(sorted(indexes)) for indexes in index_sets)

    def translate_sums(sums: KnownSums) -> KnownSums:
        return KnownSums(translate_sets(sums.revealed_sets))

    return tuple(replace(record, sums=translate_sums(record.sums)) for record in records)
