"""The sites' expiring certificates, by the authority's record, which also covers offline sites."""

import functools
from collections.abc import Sequence
from datetime import UTC, datetime

from msgspec.structs import replace

from secagg.administration.authority.record import AuthorityState
from secagg.configuration import Genesis
from secagg.identity import renewal
from secagg.identity.issuance import CERTIFICATE_LIFETIME
from secagg.protocol.credentials import format_holder
from secagg.protocol.manifest import Manifest
from secagg.protocol.verdict import Problem, ProblemCode
from secagg.protocol.wire import decode


@functools.lru_cache(maxsize=2**16)  # The dashboard builds a report every second.
def _read_renewal_expiry(authority_key: bytes, signed_renewal: bytes) -> int:
    certificate = renewal.verify_renewal(authority_key, signed_renewal)
    return int(certificate.not_valid_after_utc.timestamp())


def _find_expiring_sites(state: AuthorityState) -> dict[str, int]:
    """Return Unix seconds by site ID.

    A record of an earlier release, or from a backup, lacks some dates. It has each renewal after a
    synchronization, and no other certificate ends earlier than one issued with version 0.
    """
    created_at = decode(decode(state.genesis, Genesis).manifest, Manifest).published_at
    min_expiry = int(created_at + CERTIFICATE_LIFETIME.total_seconds())
    max_expiry = (datetime.now(UTC) + renewal.EXPIRY_WARNING_PERIOD).timestamp()
    expiries = {}
    for site_id in (entry.site_id for entry in state.roster.sites if not entry.is_revoked):
        expiry = state.site_expiries.get(site_id, min_expiry)
        if expiry < max_expiry and (signed := state.renewals.get(format_holder("site", site_id))):
            expiry = max(expiry, _read_renewal_expiry(state.operator_config.authority_key, signed))
        if expiry < max_expiry:
            expiries[site_id] = expiry
    return expiries


def merge_expiry_problems(problems: Sequence[Problem], state: AuthorityState) -> list[Problem]:
    """The leader's problem stays if it names a further site, which has not installed a renewal."""
    expiries = _find_expiring_sites(state)
    recorded = renewal.list_expiry_problems([(time, name) for name, time in expiries.items()])
    if undated_count := len(expiries.keys() - state.site_expiries.keys()):
        suffix = f" ({undated_count} may end later, because the authority has not recorded them)"
        recorded = [replace(problem, cause=problem.cause + suffix) for problem in recorded]
    return recorded + [
        problem
        for problem in problems
        if problem.code is not ProblemCode.CERTIFICATE_EXPIRING
        or not problem.site_ids
        or not expiries.keys() >= set(problem.site_ids)
    ]
