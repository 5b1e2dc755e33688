"""The demo's sites: production agents on one event loop, with scripted dropouts."""

import asyncio
import functools
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field

from numpy.typing import ArrayLike

from secagg.administration.directories import FederationDirectory
from secagg.concurrency import Notifier, run_until_first_returns, wait_until_cancelled
from secagg.forecaster import Model, SiteData, train_model
from secagg.protocol import messages, wire
from secagg.protocol.descriptor import Descriptor
from secagg.protocol.vector.model import Model as StoredModel
from secagg.protocol.vector.update import Update
from secagg.simulation.records.oracle import PlaintextUpdate
from secagg.site.agent import SiteAgent
from secagg.site.observer import SiteObserver
from secagg.site.training import TrainContext, TrainerRunner, TrainResult

DROPOUT_PERIOD = 10
"""Every tenth site is lost in a round, and the selection rotates with the version."""


@dataclass
class RoundProgress:
    """The attempt that produces one version. Keys and members are site IDs."""

    updates: dict[str, PlaintextUpdate] = field(default_factory=dict)
    uploading_sites: set[str] = field(default_factory=set)
    committed_sites: set[str] = field(default_factory=set)
    lost_sites: set[str] = field(default_factory=set)


class SiteGroup:
    """Half of the sites upload for `held_version` only after `release_sites`.

    This makes a fault hit the middle of that round on a machine of any speed.
    """

    def __init__(
        self,
        federation: FederationDirectory,
        datasets: Mapping[str, SiteData],
        shared_item_ids: ArrayLike,
        held_version: int,
    ) -> None:
        self._federation, self._datasets, self._held_version = federation, datasets, held_version
        self._shared_item_ids = shared_item_ids
        self.rounds: dict[int, RoundProgress] = defaultdict(RoundProgress)
        self.changed = Notifier()
        self.head_version = 0
        self._sites_released = asyncio.Event()
        # Concurrent trainers would contend for the GIL and delay the sites' heartbeats.
        self._training_lock = asyncio.Lock()

    async def run_sites(self) -> None:
        await run_until_first_returns(*map(self._run_site, self._datasets))

    async def wait_until_mid_round(self) -> None:
        """Wait until the uploads of a third of the sites are committed for `held_version`."""
        committed_sites = self.rounds[self._held_version].committed_sites
        await self.changed.wait_until(lambda: 3 * len(committed_sites) >= len(self._datasets))

    async def wait_for_upload_turn(self, site_id: str, version: int) -> None:
        if version == self._held_version and self._datasets[site_id].site_index % 2:
            await self._sites_released.wait()

    def release_sites(self) -> None:
        self._sites_released.set()

    def record_commit(self, site_id: str, version: int) -> bool:
        """Return whether the site is lost now."""
        progress = self.rounds[version]
        progress.committed_sites.add(site_id)
        if (self._datasets[site_id].site_index - version) % DROPOUT_PERIOD == 0:
            progress.lost_sites.add(site_id)
        self.changed.notify()
        return site_id in progress.lost_sites

    def record_head(self, version: int) -> None:
        if version > self.head_version:
            self.head_version = version
            self.changed.notify()

    async def _run_site(self, site_id: str) -> None:
        """A lost site restarts from its directory once the version is published."""
        runner = TrainerRunner(self._train_model)

        async def produce_update(model: StoredModel, context: TrainContext) -> Update:
            async with self._training_lock:
                return await runner.produce_update(model, context)

        while True:
            observer = _DropoutObserver(self, site_id)
            agent = SiteAgent(
                self._federation.get_site_directory(site_id), produce_update, observer=observer
            )
            await run_until_first_returns(agent.run(), observer.is_lost.wait())
            await self.changed.wait_until(functools.partial(self._is_published, observer.version))

    def _is_published(self, version: int) -> bool:
        return self.head_version >= version

    def _train_model(self, model: Model, context: TrainContext) -> TrainResult:
        data = self._datasets[context.site_id]
        trained, loss = train_model(model, data, context.version, self._shared_item_ids)
        update = PlaintextUpdate(model, trained, data.record_count)
        self.rounds[context.version + 1].updates[context.site_id] = update
        return TrainResult(trained, data.record_count, {"loss": loss})


class _DropoutObserver(SiteObserver):
    def __init__(self, group: SiteGroup, site_id: str) -> None:
        self._group, self._site_id = group, site_id
        self._run: bytes | None = None
        self.version = 0
        self.is_lost = asyncio.Event()

    def on_received(self, message: messages.NodeMessage) -> None:
        if isinstance(message, messages.KeysRequest):
            descriptor = wire.decode(message.descriptor, Descriptor)
            self._run = wire.compute_digest(message.descriptor)
            self.version = descriptor.base_version + 1
        elif isinstance(message, messages.Status):
            self._group.record_head(message.head_version)
            if (
                self._run
                and message.run == self._run
                and message.upload_state is messages.UploadState.COMMITTED
                and self._group.record_commit(self._site_id, self.version)
            ):
                self.is_lost.set()

    async def before_send(self, message: messages.SiteMessage) -> None:
        if self.is_lost.is_set():
            await wait_until_cancelled()  # The group cancels the agent.

    async def before_upload_chunk(self, run: bytes, offset: int, size: int) -> None:
        if run == self._run:
            self._group.rounds[self.version].uploading_sites.add(self._site_id)
            await self._group.wait_for_upload_turn(self._site_id, self.version)
