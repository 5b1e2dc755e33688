"""The retry check: which survivor sets a round may open after it has opened a vector.

A set must equal an opened one, or both `added | removed` and `added | kept` must be large enough.
Added survivors were in none of the opened sets; removed and kept sites were in all of them.

In a linear combination of the sums, let the last distinct set have the coefficient c, which is not
0, and let the others total t. Added sites then get c, removed sites t, and kept sites t + c. The
last two cannot both be 0, so every combination holds one of the two unions.

Sites are identified by roster index. The leader and the committee members apply the same check.
"""

from collections.abc import Iterable, Set
from typing import Protocol

from secagg.protocol.membership import Policy, Roster
from secagg.protocol.rounds.known_sums import KnownSums
from secagg.protocol.wire import unpack_indexes

MIN_DIFFERENT_SITES = 3
_UNKNOWN_SITE_ID = "(not in the roster)"


class _Membership(Protocol):
    @property
    def roster(self) -> Roster: ...

    @property
    def policy(self) -> Policy: ...


class RetryRule:
    """The policy and the roster are those of the run, even if the authority has changed them."""

    def __init__(self, context: _Membership, sums: KnownSums) -> None:
        self._sites = context.roster.sites
        self._min_organizations = context.policy.min_organizations
        self.is_full = sums.is_full
        self.revealed_sets = [frozenset(unpack_indexes(item)) for item in sums.revealed_sets]
        self.seen_sites = frozenset[int]().union(*self.revealed_sets)
        """The sites that were in any opened set."""
        self.common_sites = self.seen_sites.intersection(*self.revealed_sets)
        """The sites that were in all of them."""

    def get_organizations(self, indexes: Iterable[int]) -> set[str]:
        """After a restore of the authority, a set can hold an index beyond the roster.

        That site may belong to any organization, so it adds none.
        """
        return {self._sites[index].organization for index in indexes if index < len(self._sites)}

    def is_large_enough(self, indexes: Set[int]) -> bool:
        """Whether a sum over these sites may become known."""
        return (
            len(indexes) >= MIN_DIFFERENT_SITES
            and len(self.get_organizations(indexes)) >= self._min_organizations
        )

    def is_permitted(self, survivors: Set[int]) -> bool:
        if not self.revealed_sets or survivors in self.revealed_sets:
            return True
        return not self.is_full and all(map(self.is_large_enough, self._list_unions(survivors)))

    def list_exposed_sites(self, survivors: Set[int]) -> list[str]:
        """Return the IDs of the sites that the sum over a set that is not permitted may expose."""
        exposed = set[int]()
        for union in self._list_unions(survivors):
            if not self.is_large_enough(union):
                exposed |= union or survivors ^ self.revealed_sets[-1]
        return [
            self._sites[index].site_id if index < len(self._sites) else _UNKNOWN_SITE_ID
            for index in sorted(exposed)
        ]

    def _list_unions(self, survivors: Set[int]) -> list[Set[int]]:
        added = survivors - self.seen_sites
        return [added | (self.common_sites - survivors), added | (self.common_sites & survivors)]
