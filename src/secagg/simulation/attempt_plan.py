"""What the scenario's dropouts, bugs and links imply for one main run."""

from collections.abc import Sequence

import numpy as np

from secagg.protocol.descriptor import RunContext
from secagg.protocol.operations import AttemptRecord, Exclusion
from secagg.protocol.settings import Settings
from secagg.protocol.wire import unpack_indexes
from secagg.simulation.phase_progress import PhaseProgress
from secagg.simulation.records.retry_search import SiteSet, find_permitted_set
from secagg.simulation.workload.population import Population
from secagg.simulation.workload.scenario import DROPOUT_PHASES, DropoutPhase, FaultPhase

_LAST_EARLIER_DROPOUT: dict[FaultPhase, DropoutPhase] = {
    "keys": "before_keys",
    "shares": "before_shares",
    "upload": "before_reveal",
    "confirm": "after_upload",
    "reveal": "before_reveal",
    "vector_reveal": "before_reveal",
}


class AttemptPlan:
    def __init__(
        self, context: RunContext, population: Population, settings: Settings, parameter_count: int
    ) -> None:
        self._context, self._population, self._settings = context, population, settings
        self._parameter_count = parameter_count
        self._dropouts = population.draw_dropouts(context.descriptor.attempt, context.sample)
        self._bugs = population.draw_bugs(context.descriptor.base_version, context.sample)
        self.base_version = context.descriptor.base_version
        self._members = [context.sample[position] for position in context.committee]

    @property
    def is_feasible(self) -> bool:
        """Whether enough sites stay, with links that carry full-width transfers in time."""
        down_bits = 16 if self.base_version else 32
        survivors = np.array(
            [
                self._is_present(site, "mid_upload")
                and site not in self._bugs
                and self._can_finish(site, down_bits, self._settings.modulus_bits)
                for site in self._context.sample
            ]
        )
        member_count = sum(self._is_present(site, "before_reveal") for site in self._members)
        return (
            self._context.find_survivor_error(survivors) is None
            and member_count >= self._context.parameters.threshold
        )

    def find_permitted_set(
        self, record: AttemptRecord, revealed_sets: Sequence[SiteSet]
    ) -> SiteSet | None:
        """Search among the sites that were available when `record`'s attempt aborted."""
        context = self._context
        excluded = {
            site
            for reason, indexes in record.exclusions.items()
            if reason is not Exclusion.RETRY_RULE
            for site in unpack_indexes(indexes)
        }
        available = frozenset(
            site for site in context.sample if self._is_present(site, "mid_upload")
        ).difference(excluded, self._bugs)
        return find_permitted_set(
            available,
            revealed_sets,
            self._population.organizations.tolist(),
            context.policy.min_organizations,
            lambda sites: not context.find_survivor_error(np.isin(context.sample, list(sites))),
        )

    def create_progress(self, phase: FaultPhase) -> PhaseProgress:
        is_committee_phase = phase in ("confirm", "reveal", "vector_reveal")
        sites = [
            site
            for site in (self._members if is_committee_phase else self._context.sample)
            if self._is_present(site, _LAST_EARLIER_DROPOUT[phase])
        ]
        if phase != "upload":
            threshold = self._context.parameters.threshold if is_committee_phase else None
            return PhaseProgress(dict.fromkeys(sites, 0), 1, threshold)
        # A link that cannot carry even the narrowest transfers will send nothing.
        links = self._population.link_indexes
        groups = {site: int(links[site]) for site in sites if self._can_finish(site, 8, 16)}
        return PhaseProgress(groups, self._parameter_count * self._settings.modulus_bits // 8, None)

    def _is_present(self, site: int, last_phase: DropoutPhase) -> bool:
        """Whether `site` does not drop out at `last_phase` or earlier."""
        dropout = self._dropouts.get(site)
        return not dropout or DROPOUT_PHASES.index(dropout.phase) > DROPOUT_PHASES.index(last_phase)

    def _can_finish(self, site: int, down_bits: int, up_bits: int) -> bool:
        sizes = (self._parameter_count * bits // 8 for bits in (down_bits, up_bits))
        seconds = self._population.compute_min_round_seconds(site, *sizes)
        return seconds <= self._settings.upload_window_seconds
