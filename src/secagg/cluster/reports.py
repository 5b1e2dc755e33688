"""What a supervisor tells its peers about its member, and what they last told it."""

import contextlib
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from secagg.cluster.admission import DiskCondition, Report
from secagg.cluster.guarded_disk import GuardedDisk
from secagg.cluster.log_position_reader import LogPositionReader
from secagg.cluster.override import list_rejected_generations
from secagg.cluster.override_record import OverrideRecord
from secagg.cluster.peers import PeerClient
from secagg.configuration import NodeConfig
from secagg.protocol.health import Degradations

MAX_FAILURE_COUNT = 2
"""After this many consecutive failures of etcd on its data alone, that data counts as corrupt."""


class ReportExchange:
    def __init__(
        self,
        config: NodeConfig,
        disk: GuardedDisk,
        peers: PeerClient,
        get_degradations: Callable[[], Degradations],
    ) -> None:
        self._config, self._name = config, config.name
        self._replica_names = [replica.name for replica in config.replicas]
        self._disk, self._peers, self._get_degradations = disk, peers, get_degradations
        self.reports: Mapping[str, Report] = {}
        """Of the reachable replicas, this one included, without peers with a rejected override."""
        self.is_override_rejected = False
        self.is_running = self.is_verified = self.is_rejoining = False
        self.observed_condition = DiskCondition.PRESENT
        """What the scrub or etcd has found since the member last caught up."""
        self.blocking_names: frozenset[str] = frozenset()
        self.failure_count = 0
        self._log_reader = LogPositionReader(disk.etcd_directory)

    async def create_report(self, with_log_position: bool) -> Report:
        condition, log_position = self._disk.condition, None
        is_removed = self.observed_condition is DiskCondition.REMOVED
        if condition is DiskCondition.PRESENT or (condition is DiskCondition.COPIED and is_removed):
            condition = self.observed_condition
        has_unranked_log = self._disk.has_unranked_log
        if with_log_position and condition is not DiskCondition.UNUSABLE:
            log_position = self._disk.loaded_log_position or await self._log_reader.read_position()
            # A running member can lose its log files after `load_state`.
            has_unranked_log = log_position is None and self._disk.state.version_count > 0
        is_corrupt = self.failure_count >= MAX_FAILURE_COUNT
        return Report(
            name=self._name,
            state=self._disk.state,
            condition=DiskCondition.UNUSABLE if is_corrupt else condition,
            is_running=self.is_running,
            is_verified=self.is_verified,
            is_rejoining=self.is_rejoining,
            blocking_names=self.blocking_names,
            reachable_names=frozenset(self.reports),
            degradations=self._get_degradations(),
            log_position=log_position,
            has_unranked_log=has_unranked_log,
            override_names=OverrideRecord(self._config, self._disk.state.generation).read_names(),
        )

    async def collect_reports(self, *, with_log_position: bool = False) -> dict[str, Report]:
        # The slower request for logs goes only to the peers that have just answered.
        names = self.reports.keys() if with_log_position else self._replica_names
        reports = await self._peers.fetch_reports(names, with_log_position=with_log_position)
        reports[self._name] = await self.create_report(with_log_position)
        rejected_generations = list_rejected_generations(self._config, reports.values())
        if not rejected_generations <= self._disk.state.rejected_generations:
            with contextlib.suppress(OSError):  # The next poll retries, and peers record it too.
                await self._disk.update_state(
                    lambda state: replace(
                        state,
                        rejected_generations=state.rejected_generations | rejected_generations,
                    )
                )
        self.is_override_rejected = self._disk.state.generation in rejected_generations
        self.reports = reports = {
            name: report
            for name, report in reports.items()
            if name == self._name or report.state.generation not in rejected_generations
        }
        return reports
