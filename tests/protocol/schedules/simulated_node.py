"""A simulated replica, which drives the production state machine as the coordinator does."""

import random

from secagg.protocol.operations import AbortReason, AllowRetry
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.commands import apply_command
from secagg.protocol.rounds.leader import Leader, UnmaskJob
from secagg.protocol.rounds.presence import Departure
from secagg.protocol.rounds.requests import accept_answer, build_requests
from secagg.protocol.rounds.state import Phase
from secagg.protocol.rounds.transitions import CheckpointRejectedError
from tests.protocol.memory_run import create_checkpoint, propose_outcome, unmask_sum

_SILENCE_SECONDS = 1.2
_RESEND_SECONDS = 0.7


class RunningSum:
    def __init__(self, run, source):
        self.run, self.source = run, source
        self.uploads, self.foreign_members = {}, set()
        self.pending, self.sequence_number, self.has_changed = None, 0, False


class Node:
    def __init__(self, world, name):
        self.world, self.name = world, name
        self.is_up, self.paused_until, self.incarnation = True, 0.0, 0
        self.staged_uploads = {}
        self.reset_memory()

    def reset_memory(self):
        self.incarnation += 1
        self.view = self.term = self.leader_node = self.running_sum = None
        self.sessions, self.epoch = {}, 0
        self.leader_seen_at = self.requests_sent_at = self.world.now
        self.is_claiming = False

    def handle_tick(self):
        world, now = self.world, self.world.now
        self.sessions = {
            site: seen_at
            for site, seen_at in self.sessions.items()
            if now < seen_at + _SILENCE_SECONDS
        }
        if self.term:
            self.term.handle_tick()
        elif now > self.leader_seen_at + _SILENCE_SECONDS * (1 + world.generator.random()):
            self.claim_leadership()
        self._report_sessions()
        if now > self.requests_sent_at + _RESEND_SECONDS:
            self._send_requests(self.sessions)
        self._send_checkpoint()

    def claim_leadership(self):
        world = self.world
        if self.is_claiming or not world.has_majority(self):
            return

        def start_term(view, revision):
            self.is_claiming = False
            if view is not None:
                self.term = Term(self, view, revision)
                self.term.broadcast_state()

        self.is_claiming, self.term = True, None
        proposal = transitions.claim_leadership(world.state, self.name)
        world.commit(self, world.revision, proposal, start_term)

    def receive_state(self, sender, epoch, view):
        if self.term and epoch > self.term.leader.view.state.epoch:
            self.term = None
        if epoch >= self.epoch:
            self.epoch, self.leader_node, self.leader_seen_at = epoch, sender, self.world.now
        if self.is_later_state(view.state):
            previous, self.view = self.view, view
            self.world.checker.check_read((self.name, self.incarnation), view.state.head)
            if view.run and not (previous and previous.run and previous.run.step == view.run.step):
                self._send_requests(self.sessions)

    def is_later_state(self, state):
        return self.view is None or state.sequence_number > self.view.state.sequence_number

    def receive_heartbeat(self, site):
        if self.view is None or self.world.now > self.leader_seen_at + 2 * _SILENCE_SECONDS:
            return
        is_new, self.sessions[site] = site not in self.sessions, self.world.now
        self.world.send(self, site, site.receive_status, self)
        if is_new:
            self._report_sessions()
            self._send_requests([site])

    def _send_to_leader(self, handler, *arguments):
        if (node := self.leader_node) is not None:
            self.world.send(self, node, lambda: node.term and handler(node.term, *arguments))

    def _report_sessions(self):
        self._send_to_leader(Term.receive_sessions, self, {site.index for site in self.sessions})

    def _send_requests(self, sites):
        if sites is self.sessions:
            self.requests_sent_at = self.world.now
        run = self.view and self.view.run
        for site in sites if run else ():
            if (position := run.context.position_by_index.get(site.index)) is not None:
                requests = build_requests(run, position, self.world.now)
                is_committed = bool(run.committed[position])
                self.world.send(
                    self, site, site.receive_requests, self.view, requests, is_committed
                )

    def receive_answer(self, site_index, answer):
        run = self.view and self.view.run
        position = run.context.position_by_index.get(site_index) if run else None
        if position is not None and accept_answer(run, position, answer):
            self._send_to_leader(Term.receive_answer, site_index, answer)

    def receive_upload(self, run_digest, position, data):
        self.staged_uploads[run_digest, position] = data
        self._send_checkpoint()

    def _send_checkpoint(self):
        run = self.view and self.view.run
        if not run or run.run.phase is not Phase.UPLOAD:
            return
        if self.running_sum is None or self.running_sum.run != run.run.digest:
            self.running_sum = RunningSum(run.run.digest, f"{self.name}/{self.incarnation}")
        total = self.running_sum
        if total.pending is None:
            for (digest, position), data in self.staged_uploads.items():
                is_known = position in total.uploads or position in total.foreign_members
                if digest == total.run and not is_known and not run.committed[position]:
                    total.uploads[position], total.has_changed = data, True
            if not (total.has_changed and total.uploads):
                return
            total.sequence_number, total.has_changed = total.sequence_number + 1, False
            total.pending = create_checkpoint(
                run, self.world.blobs, total.uploads, total.source, total.sequence_number
            )
        self._send_to_leader(Term.receive_checkpoint, self, total.pending)

    def receive_checkpoint_result(self, checkpoint, duplicates):
        total = self.running_sum
        if total and total.pending is checkpoint:
            total.pending, total.has_changed = None, bool(duplicates)
            for position in duplicates:
                self.world.event_counts["subtracted_duplicate"] += 1
                total.foreign_members.add(position)
                del total.uploads[position]
            self._send_checkpoint()


class Term:
    """One node's leadership. At most one commit is in flight."""

    def __init__(self, node, view, revision):
        self.node, self.world, self.revision = node, node.world, revision
        self.leader = Leader(view, random.Random(self.world.generator.random()), self.world.now)
        self.checkpoints, self.links, self.outcome, self.is_committing = [], {}, None, False

    def broadcast_state(self):
        view = self.leader.view
        for node in self.world.nodes:
            self.world.send(self.node, node, node.receive_state, self.node, view.state.epoch, view)

    def handle_tick(self):
        for name, (seen_at, _) in list(self.links.items()):
            if self.world.now > seen_at + _SILENCE_SECONDS:
                self.leader.presence.disconnect_link(name, self.world.now)
                del self.links[name]
        self.broadcast_state()
        self._advance()

    def receive_sessions(self, node, site_indexes):
        presence, now = self.leader.presence, self.world.now
        previous = self.links.get(node.name, (now, set()))[1]
        for index in site_indexes - previous:
            presence.connect_site(node.name, index, now)
        for index in previous - site_indexes:
            presence.disconnect_site(node.name, index, Departure.LOST, now)
        self.links[node.name] = (now, site_indexes)

    def receive_answer(self, site_index, answer):
        self.leader.receive_message(site_index, answer)
        self._advance()

    def receive_checkpoint(self, node, checkpoint):
        self.checkpoints.append((node, checkpoint))
        self._advance()

    def _advance(self):
        world, leader = self.world, self.leader
        while self.checkpoints and not self.is_committing and self.node.term is self:
            node, checkpoint = self.checkpoints[0]
            try:
                duplicates = []
                if proposal := transitions.commit_checkpoint(leader.view, checkpoint):
                    return self._commit(proposal)
            except CheckpointRejectedError as error:
                duplicates = error.duplicates or None
            self.checkpoints.pop(0)
            if duplicates is not None:
                world.send(self.node, node, node.receive_checkpoint_result, checkpoint, duplicates)
        if self.is_committing or self.node.term is not self:
            return
        state = leader.view.state
        is_blocked = state.revealed_sets and not state.attempt
        if is_blocked and state.last_attempt.abort_reason is AbortReason.RETRY_RULE:
            return self._commit(apply_command(leader.view, AllowRetry()))
        step = leader.plan_step(world.now)
        if isinstance(step, UnmaskJob):
            world.schedule(world.draw_delay(), self.node, self._finish_unmasking, step)
        elif step is not None:
            self._commit(step)
        elif self.outcome is not None:
            (run, outcome), self.outcome = self.outcome, None
            if leader.view.run and leader.view.run.step == run.step:
                if outcome is None:
                    leader.request_more_reveals()
                else:
                    self._commit(propose_outcome(state, run, world.blobs, outcome, world.now))

    def _finish_unmasking(self, job):
        self.outcome = (job.view.run, unmask_sum(job.view, job.reveals))
        self._advance()

    def _commit(self, proposal):
        self.is_committing = True
        self.world.commit(self.node, self.revision, proposal, self._finish_commit)

    def _finish_commit(self, view, revision):
        if self.node.term is not self:
            return
        if view is None:
            self.node.term, self.node.leader_seen_at = None, self.world.now
            return
        self.is_committing, self.revision = False, revision
        self.leader.adopt_view(view, self.world.now)
        self.broadcast_state()
        self._advance()
