"""Which releases the sites run, for `secagg status`."""

import re
from collections import defaultdict
from collections.abc import Mapping

from secagg.protocol.membership import Roster
from secagg.protocol.operations import SiteSoftware

MAX_VERSION_COUNT = 20
"""Each site chooses its string, so the report must not grow with their number."""
MAX_SITE_ID_COUNT = 100


def _parse_release(software_version: str) -> list[int]:
    """Return the leading numbers, so that 0.10.0 follows 0.9.0 and a suffix is ignored."""
    numbers = re.split(r"[^0-9.]", software_version)[0].split(".")
    return [int(number) for number in numbers if number]


def group_site_software(
    software_versions: Mapping[int, str], roster: Roster, leader_version: str
) -> tuple[SiteSoftware, ...]:
    """`software_versions` is by roster index. Return the most common versions, the newest first."""
    site_ids: dict[str, list[str]] = defaultdict(list)
    for index, version in software_versions.items():
        if roster.is_enrolled(index):
            site_ids[version].append(roster.sites[index].site_id)
    versions = sorted(site_ids, key=lambda item: (-len(site_ids[item]), item))[:MAX_VERSION_COUNT]
    groups = []
    for version in sorted(versions, key=_parse_release, reverse=True):
        is_behind = _parse_release(version) < _parse_release(leader_version)
        groups.append(
            SiteSoftware(
                software_version=version or None,
                site_count=len(site_ids[version]),
                is_behind=is_behind,
                site_ids=tuple(sorted(site_ids[version])[:MAX_SITE_ID_COUNT] if is_behind else ()),
            )
        )
    return tuple(groups)
