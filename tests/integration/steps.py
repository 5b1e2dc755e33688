"""An observer that runs an action when a site reaches a step of its first run."""

import asyncio
import inspect
import threading

from secagg.protocol import messages
from secagg.protocol.wire import compute_digest
from secagg.site.observer import SiteObserver

_STEP_BY_MESSAGE_TYPE = {
    messages.KeysAnswer: "keys",
    messages.SharesAnswer: "shares",
    messages.ReportAnswer: "report",
    messages.SumConfirmation: "sum_confirm",
    messages.SumAnswer: "sum_reveal",
    messages.Confirmation: "confirm",
    messages.RevealAnswer: "reveal",
}


class StepObserver(SiteObserver):
    """`action` runs before the site sends at `step`; for "uploaded", after the acknowledgement."""

    def __init__(self, step=None, action=None):
        self.step, self.action = step, action
        self.has_reached_step = threading.Event()
        self.run = self.upload_size = self.node_name = None
        self.sent_messages, self.received_messages, self.upload_digests = [], [], []

    def on_connected(self, node_name):
        self.node_name = node_name

    def on_received(self, message):
        self.received_messages.append(message)
        if self.run is None and isinstance(message, messages.KeysRequest):
            self.run = compute_digest(message.descriptor)

    def on_sent(self, message):
        self.sent_messages.append(message)

    def _start_action(self, step, run):
        if step is None or step != self.step or run != self.run:
            return None
        self.has_reached_step.set()
        return self.action()

    async def _run_action(self, step, run):
        if inspect.isawaitable(result := self._start_action(step, run)):
            await result

    async def before_send(self, message):
        await self._run_action(_STEP_BY_MESSAGE_TYPE.get(type(message)), message.run)

    async def before_upload_chunk(self, run, offset, size):
        self.upload_size = size
        await self._run_action("upload", run)

    def on_upload_received(self, run, upload_digest, node_name):
        self.upload_digests.append((run, upload_digest))
        self._start_action("uploaded", run)


class Gate(StepObserver):
    """Holds the site at `step` until `open` is called. The site keeps sending heartbeats."""

    def __init__(self, step):
        super().__init__(step, self._wait_until_open)
        self._is_open = False

    def open(self):
        self._is_open = True

    async def _wait_until_open(self):
        while not self._is_open:
            await asyncio.sleep(0.01)
