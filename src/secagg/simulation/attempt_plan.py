"""What the scenario's dropouts, bugs and links imply for one attempt."""

from collections.abc import Collection

import numpy as np

from secagg.protocol.descriptor import RunContext
from secagg.protocol.settings import Settings
from secagg.protocol.vector.encoding import estimate_upload_size
from secagg.simulation.phase_progress import PhaseProgress
from secagg.simulation.records.history import AttemptPlanned, SiteProfile
from secagg.simulation.workload.population import Population
from secagg.simulation.workload.scenario import DROPOUT_PHASES, DropoutPhase, FaultPhase

_LAST_EARLIER_DROPOUT: dict[FaultPhase, DropoutPhase] = {
    "keys": "before_keys",
    "shares": "before_shares",
    "report": "before_report",
    "size_confirm": "before_report",
    "size_reveal": "before_report",
    "bound_confirm": "before_report",
    "bound_reveal": "before_report",
    "upload": "before_reveal",
    "confirm": "after_upload",
    "reveal": "before_reveal",
    "vector_reveal": "before_reveal",
}
_FULL_WIDTH_BITS = 32
"""The plan sets the width of an upload, so this only overestimates the usual one."""


class AttemptPlan:
    def __init__(
        self, context: RunContext, population: Population, settings: Settings, parameter_count: int
    ) -> None:
        self._context, self._population, self._settings = context, population, settings
        self._parameter_count = parameter_count
        self._dropouts = population.draw_dropouts(context.descriptor.attempt, context.sample)
        self._bugs = population.draw_bugs(context.descriptor.base_version, context.sample)
        self.base_version = context.descriptor.base_version
        self.sample, self.run = context.sample, context.digest
        self.lost_sites: set[int] = set()
        """The sampled sites that have been lost with their region, or through another job."""
        self._members = [context.sample[position] for position in context.committee]

    def is_feasible(self, committed_sites: Collection[int] = ()) -> bool:
        """Whether the dropouts and bugs leave enough sites.

        A lost site is a survivor if it is among `committed_sites`.
        """
        survivors = np.array(
            [
                (site in committed_sites or self._is_present(site, "mid_upload"))
                and site not in self._bugs
                for site in self._context.sample
            ]
        )
        member_count = sum(self._is_present(site, "before_reveal") for site in self._members)
        return (
            self._context.find_survivor_error(survivors) is None
            and member_count >= self._context.parameters.threshold
        )

    def create_event(self, *, has_frozen_part: bool) -> AttemptPlanned:
        population, parameter_count = self._population, self._parameter_count
        profiles = (
            SiteProfile(
                site, population.get_train_seconds(site), *(population.get_link_rates(site) or ())
            )
            for site in self.sample
        )
        return AttemptPlanned(
            self._context.descriptor.attempt,
            tuple(self.sample),
            self.is_feasible(),
            run=self.run,
            profiles=tuple(profiles),
            window_seconds=self._settings.upload_window_seconds,
            liveness_timeout_seconds=self._settings.liveness_timeout_seconds,
            typical_upload_bytes=estimate_upload_size(parameter_count, is_narrow=False),
            typical_narrow_upload_bytes=estimate_upload_size(parameter_count, is_narrow=True),
            min_organizations=self._context.policy.min_organizations,
            has_frozen_part=has_frozen_part,
        )

    def create_progress(self, phase: FaultPhase) -> PhaseProgress:
        is_committee_phase = phase.endswith(("confirm", "reveal"))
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
        return PhaseProgress(groups, self._parameter_count * _FULL_WIDTH_BITS // 8, None)

    def _is_present(self, site: int, last_phase: DropoutPhase) -> bool:
        """Whether `site` does not drop out at `last_phase` or earlier."""
        if site in self.lost_sites:
            return False
        dropout = self._dropouts.get(site)
        return not dropout or DROPOUT_PHASES.index(dropout.phase) > DROPOUT_PHASES.index(last_phase)

    def _can_finish(self, site: int, down_bits: int, up_bits: int) -> bool:
        sizes = (self._parameter_count * bits // 8 for bits in (down_bits, up_bits))
        seconds = self._population.compute_min_round_seconds(site, *sizes)
        return seconds <= self._settings.upload_window_seconds
