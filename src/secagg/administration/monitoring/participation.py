"""Whether the sites of a member were counted, left out or not sampled in the newest versions."""

import difflib
from dataclasses import dataclass, field

from secagg.administration.queries.client import ClusterClient
from secagg.administration.roster import fold_organization
from secagg.errors import ConfigurationError
from secagg.protocol import chain, wire
from secagg.protocol.descriptor import Descriptor
from secagg.protocol.manifest import Evidence
from secagg.protocol.membership import Roster
from secagg.protocol.operations import Exclusion

LISTED_VERSION_COUNT = 5
_MAX_SUGGESTION_COUNT = 3


@dataclass(frozen=True)
class SiteParticipation:
    site_id: str
    organization: str
    current_exclusion: str | None
    """Why the last attempt left the site out, if that attempt aborted."""
    outcomes: dict[int, str] = field(default_factory=dict)
    """By version: `counted`, `not_sampled`, an `Exclusion`, or `left_out` without a record."""


def _map_exclusions(exclusions: dict[Exclusion, bytes]) -> dict[int, str]:
    return {
        index: reason.value
        for reason, packed_indexes in exclusions.items()
        for index in wire.unpack_indexes(packed_indexes)
    }


def find_site_indexes(roster: Roster, name: str) -> list[int]:
    """`name` is a site ID or an organization, in any case and spacing."""
    names = [entry.organization for entry in roster.sites]
    names += [entry.site_id for entry in roster.sites]
    folded_name, folded_names = fold_organization(name), list(map(fold_organization, names))
    if indexes := {
        index % len(roster.sites) for index, item in enumerate(folded_names) if item == folded_name
    }:
        return sorted(indexes)
    spellings = dict(zip(folded_names, names, strict=True))
    matches = [item for item in spellings if folded_name in item]
    matches = matches or difflib.get_close_matches(folded_name, spellings)
    suggestions = " or ".join(f"'{spellings[item]}'" for item in matches[:_MAX_SUGGESTION_COUNT])
    raise ConfigurationError(
        f"{name!r} is neither a site ID nor an organization of the roster"
        + (f"; did you mean {suggestions}?" if suggestions else "")
    )


async def list_participation(client: ClusterClient, name: str) -> list[SiteParticipation]:
    status = await client.get_status()
    roster = await client.get_roster(status.roster_digest)
    record = status.last_attempt
    reasons = _map_exclusions(record.exclusions if record and record.abort_reason else {})
    entries = {index: roster.sites[index] for index in find_site_indexes(roster, name)}
    sites = {
        index: SiteParticipation(entry.site_id, entry.organization, reasons.get(index))
        for index, entry in entries.items()
    }
    exclusions = {record.version: record.exclusions for record in await client.list_attempts()}
    manifests = await client.list_manifests(max(status.head_version - LISTED_VERSION_COUNT + 1, 0))
    async for item, data in client.iterate_evidence(manifests[-LISTED_VERSION_COUNT:]):
        version, evidence = item.manifest.version, wire.decode(data, Evidence)
        descriptor = wire.decode(evidence.descriptor, Descriptor)
        outcomes = dict.fromkeys(wire.unpack_indexes(descriptor.sample), "left_out")
        outcomes |= _map_exclusions(exclusions.get(version, {}))
        survivors = chain.get_survivor_indexes(descriptor, evidence.statement)
        outcomes |= dict.fromkeys(survivors.tolist(), "counted")
        for index, site in sites.items():
            site.outcomes[version] = outcomes.get(index, "not_sampled")
    return list(sites.values())
