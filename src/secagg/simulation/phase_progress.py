"""The progress of one phase, as the fraction of its expected answers or upload bytes."""

from collections.abc import Mapping

from secagg.simulation.records.channel import Progress


class PhaseProgress:
    def __init__(self, groups: Mapping[int, int], default_size: int, max_total: int | None) -> None:
        """`groups` maps each counted site to its link index.

        A site that has not started is assumed to send as much as the first site of its group, or
        `default_size`. `max_total` is the amount at which the phase closes early.
        """
        self._groups = dict(groups)
        self._default_size, self._max_total = default_size, max_total
        self._group_sizes: dict[int, int] = {}
        self._unstarted_counts: dict[int, int] = {}
        for group in groups.values():
            self._unstarted_counts[group] = self._unstarted_counts.get(group, 0) + 1
        self._amounts: dict[int, tuple[int, int, int]] = {}
        self._size_sum = self._done_sum = self._permitted_sum = 0

    @property
    def total(self) -> int:
        total = self._size_sum + sum(
            count * self._group_sizes.get(group, self._default_size)
            for group, count in self._unstarted_counts.items()
        )
        return total if self._max_total is None else min(total, self._max_total)

    @property
    def done_fraction(self) -> float:
        return min(self._done_sum / self.total, 1.0) if self.total else 1.0

    @property
    def is_settled(self) -> bool:
        """Whether all permitted work is done."""
        return self._done_sum >= self._permitted_sum

    def record_report(self, report: Progress) -> None:
        if report.site not in self._groups:
            return
        if report.site not in self._amounts:
            group = self._groups[report.site]
            self._unstarted_counts[group] -= 1
            if report.requested:
                self._group_sizes.setdefault(group, report.size)
        self._set_amounts(report.site, report.size, report.done, report.done)

    def remove_site(self, site: int) -> None:
        """Expect no further work from `site`. Its finished work still counts."""
        if site in self._amounts:
            done = self._amounts[site][1]
            self._set_amounts(site, done, done, done)
        elif site in self._groups:
            self._unstarted_counts[self._groups[site]] -= 1
        self._groups.pop(site, None)

    def try_permit(self, request: Progress, max_fraction: float) -> bool:
        """Permit a recorded request unless it would take the phase beyond `max_fraction`."""
        if request.site not in self._groups:
            return True
        size, done, permitted = self._amounts[request.site]
        if self._permitted_sum - permitted + request.requested > max_fraction * self.total + 1e-6:
            return False
        self._set_amounts(request.site, size, done, request.requested)
        return True

    def _set_amounts(self, site: int, size: int, done: int, permitted: int) -> None:
        old_size, old_done, old_permitted = self._amounts.get(site, (0, 0, 0))
        self._amounts[site] = (size, done, permitted)
        self._size_sum += size - old_size
        self._done_sum += done - old_done
        self._permitted_sum += permitted - old_permitted
