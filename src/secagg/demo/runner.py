"""The demo from provisioning to the final comparison."""

import asyncio
from typing import NoReturn

from safetensors.numpy import load_file

from secagg import forecaster
from secagg.administration.provisioning.federation import create_federation, create_numbered_rows
from secagg.administration.queries.client import ClusterClient, Version
from secagg.concurrency import run_until_first_returns, wait_until_cancelled
from secagg.demo.display import Display
from secagg.demo.sites import SiteGroup
from secagg.errors import SecaggError
from secagg.protocol.kernel import get_backend_name
from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.simulation.nodes.process_groups import ProcessGroups
from secagg.simulation.records.checker import ACCURACY_FLOOR, Limits, check_history
from secagg.simulation.records.history import History, UploadStarted
from secagg.simulation.records.oracle import measure_accuracy

PARAMETER_COUNT = 20_000
SITE_COUNT = 24
MIN_SURVIVORS = 16
RECORD_COUNT_RANGE = (2_000, 100_000)
MAX_SMALL_SITE_RECORD_COUNT = 5_000
VERSION_COUNT = 8
LEADER_KILL_VERSION = 4
ROUND_SECONDS = 120
VERSION_TIMEOUT_SECONDS = 2 * ROUND_SECONDS
_POLL_SECONDS = 0.1


def run_demo(replica_count: int) -> None:
    """Raises SecaggError if a version is wrong or missing. No process or file remains."""
    with ProcessGroups() as groups, Display() as display:
        display.show_progress("creating keys and certificates")
        demo = _Demo(replica_count, groups, display)
        with demo.cluster:
            demo.cluster.start_all_nodes()
            model = asyncio.run(demo.train_federated_model())
        demo.print_comparison(model)


class _Demo:
    def __init__(self, replica_count: int, groups: ProcessGroups, display: Display) -> None:
        self._display = display
        self._config = forecaster.ForecasterConfig.for_parameter_count(PARAMETER_COUNT, SITE_COUNT)
        self._federation = create_federation(
            groups.temporary_directory / "federation",
            forecaster.create_model(self._config),
            create_numbered_rows(SITE_COUNT),
            replica_count=replica_count,
            settings={
                "min_survivors": MIN_SURVIVORS,
                "round_seconds": ROUND_SECONDS,
                "back_to_back": True,
                "max_versions": VERSION_COUNT,
                "worker_count": 1,
            },
        )
        self.cluster = LocalCluster(self._federation.path, process_groups=groups)
        record_counts = forecaster.generate_record_counts(self._config, *RECORD_COUNT_RANGE)
        self._datasets = {
            site_id: forecaster.generate_site_data(self._config, index, record_counts[index])
            for index, site_id in enumerate(self._federation.site_ids)
        }
        shared_item_ids = forecaster.select_shared_items(
            [data.training.item_ids for data in self._datasets.values()], MIN_SURVIVORS
        )
        self._sites = SiteGroup(
            self._federation, self._datasets, shared_item_ids, LEADER_KILL_VERSION
        )
        store = "etcd" if replica_count > 1 else "the embedded store"
        display.print_line(
            f"{SITE_COUNT} sites with {min(record_counts):,} to {max(record_counts):,} synthetic "
            f"sales records train a {self._config.parameter_count:,}-parameter forecaster.",
            "bold",
        )
        display.print_line(
            f"Coordinator: {replica_count} replica(s) on {store}, mutual TLS, mask kernel "
            f"{get_backend_name()}. It sees only masked updates."
        )
        display.print_line(
            "Every round loses a tenth of its sites after their uploads. Those uploads still count."
        )
        display.print_line()

    async def train_federated_model(self) -> forecaster.Model:
        async with ClusterClient(self._federation.path, timeout_seconds=ROUND_SECONDS) as client:
            model = await run_until_first_returns(
                self._verify_versions(client),
                self._sites.run_sites(),
                self._kill_leader(),
                self._monitor_progress(),
            )
        if model is None:
            raise SecaggError("a site stopped before the last version")
        return model

    async def _monitor_progress(self) -> NoReturn:
        while True:
            if names := self.cluster.list_exited_nodes():
                raise SecaggError(f"{', '.join(names)} exited:\n{self.cluster.read_logs(10)}")
            version = min(self._sites.head_version + 1, VERSION_COUNT)
            progress = self._sites.rounds[version]
            trained_count, committed_count = len(progress.updates), len(progress.committed_sites)
            self._display.show_progress(
                f"round {version} of {VERSION_COUNT}: {trained_count} trained, "
                f"{committed_count} uploaded, {len(progress.lost_sites)} lost"
                if trained_count or version > 1
                else "starting the replicas and connecting the sites",
                (version - 1 + (trained_count + committed_count) / (2 * SITE_COUNT))
                / VERSION_COUNT,
            )
            await asyncio.sleep(_POLL_SECONDS)

    async def _kill_leader(self) -> NoReturn:
        await self._sites.wait_until_mid_round()
        name = await self.cluster.get_leader_name()
        await asyncio.to_thread(self.cluster.kill_nodes, name)
        committed_count = len(self._sites.rounds[LEADER_KILL_VERSION].committed_sites)
        self._display.print_event(
            f"killed the leader {name} (SIGKILL) in round {LEADER_KILL_VERSION}, "
            f"with {committed_count} of {SITE_COUNT} uploads committed",
            "yellow",
        )
        if len(self.cluster.nodes) == 1:
            self.cluster.start_nodes(name)
            await self.cluster.get_leader_name()
            self._display.print_event(f"{name} restarted from its disk", "yellow")
        else:
            successor = await self.cluster.get_leader_name()
            self._display.print_event(f"{successor} is the leader; restarting {name}", "yellow")
            self.cluster.start_nodes(name)
        self._sites.release_sites()
        await wait_until_cancelled()

    async def _wait_for_version(self, version: int) -> None:
        if not await self._sites.changed.wait_until(
            lambda: self._sites.head_version >= version, VERSION_TIMEOUT_SECONDS
        ):
            raise SecaggError(
                f"version {version} was not published within {VERSION_TIMEOUT_SECONDS} s:\n"
                f"{self.cluster.read_logs(10)}"
            )

    async def _verify_versions(self, client: ClusterClient) -> forecaster.Model:
        model, path = forecaster.create_model(self._config), self._federation.path / "model"
        history = History()
        for version in range(1, VERSION_COUNT + 1):
            await self._wait_for_version(version)
            client.watermark.record_version(version)  # A replica that lags is then retried.
            listed = (await client.list_versions(version))[0]
            await client.download_model(path, version)
            base, model = model, load_file(path)
            error = self._check_version(history, listed, base, model)
            progress, survivor_ids = self._sites.rounds[version], listed.survivor_ids
            self._display.print_event(
                f"version {version}: {len(survivor_ids)} of {SITE_COUNT} sites counted, "
                f"{len(progress.lost_sites)} lost after upload, "
                f"loss {listed.manifest.metrics['loss']:.4f}, oracle error {error:.0e}"
            )
        return model

    def _check_version(
        self, history: History, listed: Version, base: forecaster.Model, model: forecaster.Model
    ) -> float:
        """Append the version to `history`, check all promises, and return its relative error."""
        version, site_ids = listed.manifest.version, list(self._datasets)
        progress, run = self._sites.rounds[version], listed.manifest_digest
        for site_id in progress.uploading_sites:
            history.append_event(UploadStarted(run, site_ids.index(site_id)))
        history.append_version(listed.manifest, run, run, map(site_ids.index, listed.survivor_ids))
        # The checker reports a survivor that has not trained, because it has not uploaded either.
        updates = [progress.updates[key] for key in listed.survivor_ids if key in progress.updates]
        history.append_event(accuracy := measure_accuracy(version, base, model, updates))
        if violations := check_history(history, Limits(len(self.cluster.nodes), MIN_SURVIVORS)):
            raise SecaggError("\n".join(violations))
        return accuracy.max_relative_error

    def print_comparison(self, model: forecaster.Model) -> None:
        display, sites = self._display, list(self._datasets.values())
        display.show_progress("training the small sites alone for comparison", 1.0)
        small_sites = [site for site in sites if site.record_count <= MAX_SMALL_SITE_RECORD_COUNT]
        naive, federated = (
            [evaluate(group) for group in (sites, small_sites)]
            for evaluate in (
                forecaster.evaluate_seasonal_naive,
                lambda group: forecaster.evaluate_model(model, group),
            )
        )
        alone = forecaster.evaluate_training_alone(self._config, small_sites, VERSION_COUNT)
        format_row = "  {:<24}{:>12}{:>16}".format
        display.print_line()
        display.print_line("Held-out forecast error (WAPE, pooled over sites; lower is better)")
        display.print_line(
            format_row("", f"all {SITE_COUNT} sites", f"{len(small_sites)} small sites")
        )
        display.print_line(format_row("seasonal naive", *map("{:.3f}".format, naive)))
        display.print_line(format_row("each site training alone", "-", f"{alone:.3f}"))
        display.print_line(format_row("federated", *map("{:.3f}".format, federated)), "bold")
        display.print_line()
        display.print_line(
            f"All {VERSION_COUNT} versions match the float64 average of their survivors' updates "
            f"within {ACCURACY_FLOOR:.0e}.",
            "green",
        )
