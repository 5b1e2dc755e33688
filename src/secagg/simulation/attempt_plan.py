"""What the scenario's dropouts, bugs and links imply for one attempt."""

from collections.abc import Collection

import numpy as np

from secagg.protocol.descriptor import RunContext
from secagg.protocol.settings import Settings
from secagg.simulation.phase_progress import PhaseProgress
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
_NARROW_BITS = 24
"""A slow link's upload, with a margin for the variation of its rate."""


class AttemptPlan:
    def __init__(
        self, context: RunContext, population: Population, settings: Settings, parameter_count: int
    ) -> None:
        self._context, self._population, self._settings = context, population, settings
        self._parameter_count = parameter_count
        self._dropouts = population.draw_dropouts(context.descriptor.attempt, context.sample)
        self._bugs = population.draw_bugs(context.descriptor.base_version, context.sample)
        self.base_version = context.descriptor.base_version
        self._download_bits = 16 if self.base_version else 32
        self.sample, self.run = context.sample, context.digest
        self.lost_sites: set[int] = set()
        """The sampled sites that have been lost with their region, or through another job."""
        self._members = [context.sample[position] for position in context.committee]

    def is_feasible(self, committed_sites: Collection[int] = ()) -> bool:
        """Whether enough sites stay, with links that carry full-width transfers in time.

        A lost site is a survivor if it is among `committed_sites`.
        """
        survivors = np.array(
            [
                (site in committed_sites or self._is_present(site, "mid_upload"))
                and site not in self._bugs
                and self._can_finish(site, self._download_bits, _FULL_WIDTH_BITS)
                for site in self._context.sample
            ]
        )
        member_count = sum(self._is_present(site, "before_reveal") for site in self._members)
        return (
            self._context.find_survivor_error(survivors) is None
            and member_count >= self._context.parameters.threshold
        )

    def list_slow_sites(self) -> tuple[int, ...]:
        """Return the sites that cannot finish in time, whatever the other sites do."""
        return tuple(
            site
            for site in self.sample
            if self._compute_seconds(site, self._download_bits, _NARROW_BITS) > self._site_seconds
        )

    def has_delayed_uploads(self) -> bool:
        """Whether an upload on a limited link would be late if it followed the last training."""
        report_seconds = max(
            self._compute_seconds(site, self._download_bits, 0) for site in self.sample
        )
        upload_durations = (
            self._compute_seconds(site, 0, _FULL_WIDTH_BITS) - self._compute_seconds(site, 0, 0)
            for site in self.sample
        )
        return any(
            seconds > 0 and report_seconds + seconds > self._site_seconds
            for seconds in upload_durations
        )

    @property
    def _site_seconds(self) -> float:
        """The upload window without the small sums."""
        return self._settings.upload_window_seconds - self._settings.liveness_timeout_seconds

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
        seconds = self._compute_seconds(site, down_bits, up_bits)
        return seconds <= self._settings.upload_window_seconds

    def _compute_seconds(self, site: int, down_bits: int, up_bits: int) -> float:
        sizes = (self._parameter_count * bits // 8 for bits in (down_bits, up_bits))
        return self._population.compute_min_round_seconds(site, *sizes)
