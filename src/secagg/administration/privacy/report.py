"""The epsilon that sites and organizations have spent, and the rounds that remain."""

import bisect
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from secagg.administration.authority.policy import derive_policy
from secagg.administration.privacy.accounting import compute_epsilon
from secagg.administration.privacy.policy import DEFAULT_DELTA, REQUIRED_KEYS
from secagg.administration.queries.client import ClusterClient
from secagg.administration.queries.tasks import list_task_records
from secagg.errors import ConfigurationError
from secagg.protocol.membership import Policy, Roster, verify_policy
from secagg.protocol.privacy.account import SpendingAccount
from secagg.protocol.privacy.scale import PrivateScale
from secagg.protocol.privacy.spending import SpendingRecord, count_remaining_uploads, get_upload_rho
from secagg.protocol.vector.encoding import WORD_BITS
from secagg.protocol.wire import unpack_index_array
from secagg.site.rounds.privacy_budget import PrivacyBudget


@dataclass(frozen=True)
class JobBudget:
    max_epsilon: float
    rounds_left: int
    """With a full sample, if every site takes part and no other job spends any budget."""
    spent_site_count: int


@dataclass(frozen=True)
class PrivacyReport:
    """The epsilons cover every private attempt of every job and task, and nothing else."""

    delta: float
    attempt_count: int
    site_epsilons: dict[str, float]
    organization_epsilons: dict[str, float]
    private_jobs: dict[str, JobBudget]
    other_jobs: list[str]
    """Their policies require no differential privacy now."""
    exact_task_count: int
    """The ended sums and evaluations without noise, except those that the leader refused."""
    own_epsilon: float | None
    """By the count that the site of this directory keeps itself; None if it has none."""
    has_recovery: bool
    """If so, attempts that it lost count only for the sites that have connected since."""


@dataclass(frozen=True)
class PrivacyPlan:
    delta: float
    sample_size: int
    uploads_per_site: int
    rounds: int
    epsilon_per_upload: float
    max_epsilon: float
    noise_deviation: float
    """In each value of a version that counts the whole sample, in the units of the model."""
    upload_bits: int


def count_remaining_rounds(upload_counts: Sequence[int], sample_size: int) -> int:
    """Return how many full samples sites with these remaining uploads can fill."""
    counts = np.array(upload_counts, np.int64)

    def is_infeasible(round_count: int) -> bool:
        return bool(np.minimum(counts, round_count).sum() < round_count * sample_size)

    candidates = range(int(counts.sum()) // sample_size + 1)
    return bisect.bisect_left(candidates, True, key=is_infeasible) - 1


def sum_spending(
    records: Sequence[SpendingRecord], roster: Roster, own_rhos: Mapping[int, float] | None = None
) -> tuple[list[float], dict[str, float]]:
    """Return the rho of each site by roster index, and that of each organization by name.

    Where own counts exceed the recorded attempts, an organization pays as if all of its sites with
    such an excess had been in the same attempts. No other distribution costs more.
    """
    account = SpendingAccount(records)
    for index, rho in (own_rhos or {}).items():
        account.add_own_count(index, rho)
    names = list(Counter(entry.organization for entry in roster.sites))
    indexes = {name: index for index, name in enumerate(names)}
    owners = np.array([indexes[entry.organization] for entry in roster.sites])
    charged_rhos, organization_rhos = np.zeros(len(owners)), np.zeros(len(names))
    for record in records:
        sites = unpack_index_array(record.sites)
        sites = sites[sites < len(owners)]  # A restored roster may lack later sites.
        charged_rhos[sites] += record.rho
        organization_rhos += record.rho * np.bincount(owners[sites], minlength=len(names)) ** 2
    site_rhos = np.array([account.get_rho(index) for index in range(len(owners))])
    has_excess = ~np.isclose(site_rhos, charged_rhos, rtol=1e-9, atol=0)
    excesses = np.bincount(owners, (site_rhos - charged_rhos) * has_excess, len(names))
    organization_rhos += excesses * np.bincount(owners[has_excess], minlength=len(names))
    return site_rhos.tolist(), dict(zip(names, organization_rhos.tolist(), strict=True))


def _describe_budget(policy: Policy, site_rhos: Sequence[float]) -> JobBudget:
    counts = [count_remaining_uploads(policy, rho) for rho in site_rhos]
    rounds_left = count_remaining_rounds(counts, policy.sample_size)
    return JobBudget(policy.dp_max_epsilon or 0.0, rounds_left, counts.count(0))


async def build_privacy_report(client: ClusterClient) -> PrivacyReport:
    records = await client.list_spending()
    status, key = await client.get_status(), client.directory.config.authority_key
    roster = await client.get_roster(status.roster_digest)
    policies = {
        job: verify_policy(key, (await client.select_job(job).get_status()).signed_policy, job)
        for job in status.job_names
    }
    private = {job: policy for job, policy in policies.items() if policy.is_private}
    task_records = await list_task_records(client)
    task_privacies = [record.request.privacy for record in task_records if not record.is_refused]
    deltas = [item.dp_delta for item in private.values()]
    deltas += (item.delta for item in task_privacies if item)
    delta = min(filter(None, deltas), default=DEFAULT_DELTA)

    def convert_rho(rho: float) -> float:
        return compute_epsilon(rho, delta) if rho else 0.0

    own = PrivacyBudget(client.directory.data_directory).spending
    own_index = roster.index_by_site_id.get(client.directory.config.name)
    own_rhos = {} if own_index is None else {own_index: own.rho}
    site_rhos, organization_rhos = sum_spending(records, roster, own_rhos)
    enrolled_rhos = [rho for index, rho in enumerate(site_rhos) if roster.is_enrolled(index)]
    return PrivacyReport(
        delta=delta,
        attempt_count=sum(not record.own_rhos for record in records),
        site_epsilons={
            entry.site_id: convert_rho(rho)
            for entry, rho in zip(roster.sites, site_rhos, strict=True)
        },
        organization_epsilons={name: convert_rho(rho) for name, rho in organization_rhos.items()},
        private_jobs={job: _describe_budget(item, enrolled_rhos) for job, item in private.items()},
        other_jobs=[job for job in policies if job not in private],
        exact_task_count=task_privacies.count(None),
        own_epsilon=convert_rho(own.rho) if own.upload_count else None,
        has_recovery=bool(status.recovery_nonce),
    )


def plan_privacy(site_count: int, values: Mapping[str, object]) -> PrivacyPlan:
    """`values` are parsed policy keys. Each site counts as an organization of its own."""
    policy = derive_policy("", 0, b"", [str(index) for index in range(site_count)], values)
    if (scale := PrivateScale.from_policy(policy, 0)) is None:
        raise ConfigurationError(f"a plan needs the settings {', '.join(REQUIRED_KEYS)}")
    if policy.sample_size > site_count:
        raise ConfigurationError(
            f"sample_size={policy.sample_size} is invalid: expected at most {site_count} sites"
        )
    delta, upload_count = policy.dp_delta or DEFAULT_DELTA, count_remaining_uploads(policy, 0.0)
    return PrivacyPlan(
        delta=delta,
        sample_size=policy.sample_size,
        uploads_per_site=upload_count,
        rounds=upload_count * site_count // policy.sample_size,
        epsilon_per_upload=compute_epsilon(get_upload_rho(policy), delta),
        max_epsilon=compute_epsilon(upload_count * get_upload_rho(policy), delta),
        noise_deviation=scale.get_mean_deviation(policy.sample_size),
        upload_bits=WORD_BITS - scale.dropped_bits,
    )
