"""The privacy policy that follows from a roster and from the keys that the authority set."""

from collections import Counter
from collections.abc import Mapping, Sequence
from typing import Any

from secagg.administration.privacy.policy import add_privacy
from secagg.administration.settings import POLICY_KEYS
from secagg.errors import ConfigurationError
from secagg.protocol.membership import DEFAULT_MIN_CHANGED_SITES, Policy
from secagg.protocol.parameters import (
    MIN_SAMPLE_SIZE,
    compute_parameters,
    get_max_feasible_colluders,
)
from secagg.protocol.verdict import find_shortfall

MAX_DEFAULT_SAMPLE_SIZE = 600
DEFAULT_MIN_ORGANIZATIONS = 3


def _divide_rounding_up(numerator: int, denominator: int) -> int:
    return -(-numerator // denominator)


def _get_default_min_survivors(sample_size: int) -> int:
    return max(MIN_SAMPLE_SIZE, _divide_rounding_up(2 * sample_size, 3))


def derive_policy(
    federation_id: str,
    serial: int,
    genesis_digest: bytes,
    organizations: Sequence[str],
    values: Mapping[str, Any],
) -> Policy:
    """`organizations` has one item for each site. A missing or None value takes its default."""
    site_counts = Counter(organizations).values()
    sample_size = values.get("sample_size") or max(
        MIN_SAMPLE_SIZE, min(len(organizations), MAX_DEFAULT_SAMPLE_SIZE)
    )
    min_survivors = values.get("min_survivors") or _get_default_min_survivors(sample_size)
    max_feasible_colluders = get_max_feasible_colluders(sample_size, min_survivors)
    max_colluding_sites = values.get("max_colluding_sites")
    if max_colluding_sites is None:
        expected_largest_count = _divide_rounding_up(
            sample_size * max(site_counts, default=0), max(sample_size, len(organizations))
        )
        max_colluding_sites = min(
            max(_divide_rounding_up(sample_size, 20), expected_largest_count),
            max_feasible_colluders,
        )
    threat_model = values.get("threat_model", "malicious")
    compute_parameters(sample_size, min_survivors, max_colluding_sites, threat_model)
    min_organizations = values.get("min_organizations", DEFAULT_MIN_ORGANIZATIONS)
    if min_organizations > sample_size:
        raise ConfigurationError(
            f"min_organizations={min_organizations} is invalid: "
            f"expected 1 to sample_size={sample_size}"
        )
    min_changed_sites = values.get("min_changed_sites", DEFAULT_MIN_CHANGED_SITES)
    if min_changed_sites > sample_size:
        raise ConfigurationError(
            f"min_changed_sites={min_changed_sites} is invalid: "
            f"expected 1 to sample_size={sample_size}"
        )
    organization_cap = max(max_colluding_sites, 1)
    if len(organizations) >= sample_size:
        while sum(min(count, organization_cap) for count in site_counts) < sample_size:
            organization_cap += 1
    policy = Policy(
        federation_id,
        serial,
        genesis_digest,
        sample_size,
        min_survivors,
        max_colluding_sites,
        organization_cap,
        min_organizations,
        threat_model,
        values.get("max_sample_count"),
        values.get("max_update_norm"),
        admitted_sample_count=values.get("admitted_sample_count"),
        admitted_update_norm=values.get("admitted_update_norm"),
        tolerance=values.get("tolerance"),
        min_changed_sites=min_changed_sites,
        server_learning_rate=values.get("server_learning_rate", 1.0),
        server_momentum=values.get("server_momentum", 0.0),
        evaluate_every=values.get("evaluate_every"),
        evaluation_accepts_disclosure=values.get("evaluation_accepts_disclosure", False),
        evaluation_is_exact=values.get("evaluation_is_exact", False),
        trainer_version=values.get("trainer_version"),
    )
    return add_privacy(policy, values)


def infer_policy_values(
    policy: Policy, organizations: Sequence[str], known_values: Mapping[str, Any]
) -> dict[str, Any]:
    """Return `values` from which `derive_policy` gives `policy`, which does not say what was set.

    A key counts as set if `known_values` has its value, or if its default differs.
    """
    values = {key: getattr(policy, key) for key in POLICY_KEYS}
    defaults = {
        "min_survivors": _get_default_min_survivors(policy.sample_size),
        "max_colluding_sites": derive_policy(
            "", 0, b"", organizations, values | {"max_colluding_sites": None}
        ).max_colluding_sites,
    }
    for key, default in defaults.items():
        if values[key] == default != known_values.get(key):
            values[key] = None
    return values


def describe_shortfall(policy: Policy, organizations: Sequence[str]) -> str | None:
    """Return why sites of `organizations` cannot publish a version, or None if they can."""
    problem = find_shortfall(policy.sample_size, policy.min_organizations, organizations)
    return problem.description if problem else None


def list_policy_notes(policy: Policy, organizations: Sequence[str]) -> list[str]:
    """Return what the operator should know about the protection that `policy` gives."""
    notes = []
    uncovered_organizations = [
        organization
        for organization, site_count in Counter(organizations).most_common()
        if min(site_count, policy.max_sites_per_organization) > policy.max_colluding_sites
    ]
    if uncovered_organizations:
        notes.append(
            "Single updates stay hidden from the coordinators colluding with up to "
            f"max_colluding_sites={policy.max_colluding_sites} sampled sites. That does not cover "
            f"all sampled sites of {len(uncovered_organizations)} organization(s), the largest "
            f"being {uncovered_organizations[0]}: a sample can hold up to "
            f"{policy.max_sites_per_organization} sites of one organization. Raise min_survivors "
            "and max_colluding_sites, or add organizations, to cover them."
        )
    if policy.evaluate_every and policy.evaluation_accepts_disclosure:
        notes.append(
            "Scheduled evaluations count every site, so two of them that differ by one site can "
            "give its values."
        )
    if policy.evaluate_every and policy.evaluation_is_exact:
        notes.append("The evaluations of evaluate_every are exact, and no epsilon covers them.")
    elif policy.evaluate_every and policy.is_private:
        notes.append("Each evaluation of evaluate_every costs as much privacy budget as a round.")
    if policy.server_learning_rate >= (max_rate := 2 * (1 + policy.server_momentum)):
        notes.append(
            f"server_learning_rate={policy.server_learning_rate:g} is not below "
            f"2 * (1 + server_momentum) = {max_rate:g}, so running statistics can diverge."
        )
    if policy.min_survivors == policy.sample_size:
        notes.append(
            f"min_survivors equals sample_size={policy.sample_size}, "
            "so one missing site aborts an attempt."
        )
    return notes
