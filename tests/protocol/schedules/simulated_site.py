"""A simulated site around the production `Participant`."""

import functools

from secagg.protocol.messages import (
    KeysRequest,
    RevealAnswer,
    UploadRequest,
    Withdrawal,
    WithdrawalReason,
)
from secagg.protocol.participant import Participant
from secagg.protocol.signatures import verify_signature
from tests.protocol.aggregation import read_upload
from tests.protocol.memory_run import answer_request, create_update

_SILENCE_SECONDS = 0.7
_verify_signature = functools.lru_cache(1024)(verify_signature)


class Site:
    def __init__(self, world, index):
        self.world, self.index, self.name = world, index, f"site-{index}"
        self.is_up, self.paused_until, self.incarnation = True, 0.0, 0
        # The durable guard state.
        self.run_sequence_number, self.version = -1, 0
        self.reset_memory()

    def reset_memory(self):
        self.incarnation += 1
        self.participant = self.upload = None
        self.node = self.world.generator.choice(self.world.nodes)
        self.node_seen_at = self.world.now

    def handle_tick(self):
        world = self.world
        if world.now > self.node_seen_at + _SILENCE_SECONDS:
            self.node = world.nodes[(world.nodes.index(self.node) + 1) % len(world.nodes)]
            self.node_seen_at = world.now - _SILENCE_SECONDS / 2
        world.send(self, self.node, self.node.receive_heartbeat, self)

    def receive_status(self, node):
        if node is self.node:
            self.node_seen_at = self.world.now

    def receive_requests(self, view, requests, is_committed):
        if view.state.head_manifest.version < self.version:
            return
        self.version = view.state.head_manifest.version
        self.world.checker.check_read(self.name, view.state.head)
        for request in requests:
            if answer := self._answer(view.run, request):
                self.world.send(self, self.node, self.node.receive_answer, self.index, answer)
            elif isinstance(request, UploadRequest) and not is_committed:
                self._send_upload(view.run)

    def _answer(self, run, request):
        world, context = self.world, run.context
        sequence_number = context.descriptor.sequence_number
        if isinstance(request, KeysRequest) and sequence_number > self.run_sequence_number:
            self.run_sequence_number, self.upload = sequence_number, None
            self.participant = Participant(
                context,
                context.position_by_index[self.index],
                world.membership.identity_keys[self.index],
                _verify_signature,
            )
        if self.participant is None or self.participant.context.digest != context.digest:
            return Withdrawal(context.digest, WithdrawalReason.RESTARTED)
        # A refusal raises ProtocolError and fails the schedule, as this coordinator is honest.
        world.active_request = ((context.digest, self.index), type(request))
        answer = answer_request(self.participant, request)
        if isinstance(answer, RevealAnswer):
            world.checker.check_reveal(answer.shares)
        return answer

    def _send_upload(self, run):
        world, participant = self.world, self.participant
        if self.upload is None:
            update = create_update(self.index, run.context.descriptor.base_version, run.base_model)
            self.upload = read_upload(participant.create_uploads(run.base_model, update)[0])
        nodes = [self.node]
        if world.is_faulty and world.generator.random() < 0.25:
            nodes.append(world.generator.choice(world.nodes))
        for node in nodes:
            arguments = (run.run.digest, participant.position, self.upload)
            world.send(self, node, node.receive_upload, *arguments)
