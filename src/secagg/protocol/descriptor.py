"""A run's descriptor, and everything that a site or a coordinator derives from it."""

from collections import Counter
from collections.abc import Iterable
from typing import Literal

import numpy as np

from secagg.errors import ProtocolError
from secagg.protocol.membership import Policy, Roster, RosterEntry
from secagg.protocol.signed_base import SignedBase
from secagg.protocol.topology import Topology
from secagg.protocol.wire import (
    Count,
    Digest,
    Document,
    Flags,
    compute_digest,
    decode,
    list_positions,
    pack_positions,
    unpack_flags,
    unpack_indexes,
)


class Descriptor(Document, frozen=True, kw_only=True, omit_defaults=True):
    federation_id: str
    policy_digest: Digest
    roster_digest: Digest
    attempt: Count
    kind: Literal["main"] = "main"
    """Formats 1 to 3 also had calibration runs, whose certificates must not pass as evidence."""
    base_version: Count
    base_digest: Digest
    """Digest of the base version's manifest, which names the model."""
    sample: bytes
    """Ascending roster indexes, packed by `pack_indexes`. A position is an index into this."""
    signed_base: SignedBase | None = None
    """Replaces the model of `base_version`."""

    @property
    def sequence_number(self) -> int:
        return get_sequence_number(self.attempt)


def get_sequence_number(attempt: int) -> int:
    """Orders all runs. Formats 1 to 3 stored the even numbers for their calibration runs."""
    return 2 * attempt + 1


class SampleContext:
    """The sites of one run of a round or a task, with their ring and their committee."""

    def __init__(
        self, digest: bytes, attempt: int, sample: list[int], policy: Policy, roster: Roster
    ) -> None:
        """Every key and every signature of the run is bound to `digest`."""
        self.digest = digest
        self.attempt = attempt
        self.policy, self.roster = policy, roster
        self.sample = sample
        self.sites = _validate_sample(sample, policy, roster)
        self.position_by_index = {index: position for position, index in enumerate(sample)}
        self.parameters = policy.parameters
        self.topology = Topology(digest, self.parameters)
        self.committee: list[int] = self.topology.committee.tolist()

    @property
    def size(self) -> int:
        return len(self.sample)

    def unpack(self, bitmap: bytes) -> Flags:
        return unpack_flags(bitmap, self.size)

    def list_positions(self, bitmap: bytes) -> list[int]:
        return list_positions(self.unpack(bitmap))

    def find_survivor_error(self, survivors: Flags) -> str | None:
        """Return why the sum of `survivors` must not be revealed, or None if it may be."""
        positions = list_positions(survivors)
        if len(positions) < self.policy.min_survivors:
            return (
                f"survivor_count={len(positions)}, "
                f"expected at least min_survivors={self.policy.min_survivors}"
            )
        organization_count = len({self.sites[position].organization for position in positions})
        if organization_count < self.policy.min_organizations:
            return (
                f"organization_count={organization_count}, "
                f"expected at least min_organizations={self.policy.min_organizations}"
            )
        if not self.topology.has_dense_windows(survivors):
            return (
                f"a window of {self.parameters.half_degree} ring positions holds fewer than "
                f"{self.parameters.min_window_survivors} survivors"
            )
        return None

    def find_set_error(self, positions: Iterable[int]) -> str | None:
        """Like `find_survivor_error`, for a set of positions."""
        return self.find_survivor_error(self.unpack(pack_positions(positions, self.size)))

    def get_contacts(self, position: int) -> Flags:
        """Return the sites whose keys `position` checks: itself, its neighbors, the committee."""
        contacts = np.zeros(self.size, dtype=np.bool_)
        contacts[position] = True
        contacts[self.topology.get_neighbors(position)] = True
        contacts[self.topology.committee] = True
        return contacts


class RunContext(SampleContext):
    """A validated descriptor. `policy` and `roster` must be the documents that it names."""

    def __init__(self, encoded_descriptor: bytes, policy: Policy, roster: Roster) -> None:
        self.descriptor = descriptor = decode(encoded_descriptor, Descriptor)
        if not descriptor.federation_id == policy.federation_id == roster.federation_id:
            raise ProtocolError("descriptor, policy and roster belong to different federations")
        if descriptor.base_version == 0 and descriptor.base_digest != policy.genesis_digest:
            raise ProtocolError("version 0 is not the initial model that the authority signed")
        digest = compute_digest(encoded_descriptor)
        super().__init__(
            digest, descriptor.attempt, unpack_indexes(descriptor.sample), policy, roster
        )


def _validate_sample(sample: list[int], policy: Policy, roster: Roster) -> list[RosterEntry]:
    if len(sample) != policy.sample_size or sample != sorted(set(sample)):
        raise ProtocolError(
            f"sample has {len(set(sample))} distinct sites in {len(sample)} entries, "
            f"expected sample_size={policy.sample_size} in ascending order"
        )
    if sample[-1] >= len(roster.sites):
        raise ProtocolError(f"sample names roster index {sample[-1]} of {len(roster.sites)}")
    sites = [roster.sites[index] for index in sample]
    if revoked_ids := [site.site_id for site in sites if site.is_revoked]:
        raise ProtocolError(f"sample holds revoked site_ids={revoked_ids}")
    [(organization, site_count)] = Counter(site.organization for site in sites).most_common(1)
    if site_count > policy.max_sites_per_organization:
        raise ProtocolError(
            f"sample holds {site_count} sites of organization {organization!r}, expected at most "
            f"max_sites_per_organization={policy.max_sites_per_organization}"
        )
    return sites
