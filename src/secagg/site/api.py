"""The public entry point of a site."""

import asyncio
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import uvloop

from secagg.configuration import ClientDirectory
from secagg.core_dumps import disable_core_dumps
from secagg.errors import ConfigurationError
from secagg.site.agent import SiteAgent
from secagg.site.round_log import RoundLog
from secagg.site.training import Trainer, TrainerRunner


class Site:
    """One enrolled site. `proxy` is an HTTP proxy URL; the default is HTTPS_PROXY."""

    def __init__(self, directory: str | os.PathLike[str], *, proxy: str | None = None) -> None:
        self._directory, self._proxy = ClientDirectory(Path(directory)), proxy
        self.site_id = self._directory.config.name

    def run(self, trainer: Trainer, until_version: int | None = None) -> None:
        """Take part in rounds until `until_version` is published, or forever."""
        try:
            asyncio.get_running_loop()
        except RuntimeError:
            pass
        else:
            return self._run_in_thread(trainer, until_version)
        uvloop.run(self.run_async(trainer, until_version))

    async def run_async(self, trainer: Trainer, until_version: int | None = None) -> None:
        if not callable(trainer):
            raise ConfigurationError(
                f"trainer has type {type(trainer).__name__}, expected a function"
            )
        disable_core_dumps()
        log = RoundLog(TrainerRunner(trainer).produce_update)
        agent = SiteAgent(self._directory, log.produce_update, observer=log, proxy=self._proxy)
        await agent.run(until_version)

    def _run_in_thread(self, trainer: Trainer, until_version: int | None) -> None:
        """A notebook's thread already runs an event loop, so the site gets its own thread."""
        loop = uvloop.new_event_loop()
        task = loop.create_task(self.run_async(trainer, until_version))
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(loop.run_until_complete, task)
            future.add_done_callback(lambda _: loop.close())
            try:
                future.result()
            finally:
                if not future.done():
                    loop.call_soon_threadsafe(task.cancel)
