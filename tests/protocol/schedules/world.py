"""A deterministic event loop with a virtual clock, a faulty network and a compare-and-swap store.

Replay one schedule with `python -m tests.protocol.schedules.world SEED`.

`blobs` stands for the blobs that a majority holds; their replication is not simulated. Seeds that
are multiples of 3 fail only a minority of replicas, so that any abort violates P6.
"""

import heapq
import itertools
import random
import sys
from collections import Counter
from unittest import mock

from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.rounds.view import StateView
from secagg.protocol.settings import Settings
from secagg.protocol.sharing.shamir import split_secret
from secagg.protocol.wire import decode, encode
from tests.protocol.membership_fixtures import get_membership, seed_urandom
from tests.protocol.memory_run import create_initial_state
from tests.protocol.schedules.checker import Checker, require
from tests.protocol.schedules.simulated_node import Node
from tests.protocol.schedules.simulated_site import Site

_TICK_SECONDS = 0.3
_ROUND_SECONDS = 60.0
_FAULT_SECONDS = 12.0
_NODE_FAULTS = ("crash", "wipe", "pause", "isolate", "rival_leader")
_OTHER_FAULTS = ("site_restart", "site_restart", "site_outage", "majority_outage")


class World:
    def __init__(self, seed, *, is_verbose=False):
        self.seed, self._is_verbose = seed, is_verbose
        self.generator = generator = random.Random(seed)
        self.now, self.event_counts = 0.0, Counter()
        self.is_faulty, self.is_minority_only = True, seed % 3 == 0
        self.active_request = None
        self._events, self._event_numbers = [], itertools.count()
        self._isolated_until, self._recovered_at = {}, {}
        self._loss_rate = 0.0 if self.is_minority_only else generator.choice([0, 0.03, 0.15])
        self._fault_rate = generator.choice([0.05, 0.15, 0.4])

        sample_size, min_survivors = generator.choice([(4, 3), (4, 3), (5, 3)])
        site_count = sample_size + generator.choice([0, 0, 1])
        self.membership = get_membership(sample_size, min_survivors, site_count=site_count)
        settings = Settings(round_seconds=_ROUND_SECONDS, back_to_back=True)
        self.state, self.blobs = create_initial_state(
            self.membership, settings, has_scales=generator.random() < 0.8
        )
        self.revision, self.records, self._view = 1, {}, None
        self.checker = Checker(
            self.membership, self.blobs, is_abort_allowed=not self.is_minority_only
        )
        replica_count = generator.choice([3, 3, 3, 5])
        self.nodes = [Node(self, f"replica-{index}") for index in range(replica_count)]
        self.sites = [Site(self, index) for index in range(site_count)]

    def run_schedule(self):
        """Inject faults until a version is published or time is up; then require one more."""

        def record_shares(*arguments):
            shares = split_secret(*arguments)
            self.checker.record_shares(shares, *self.active_request)
            return shares

        for process in (*self.nodes, *self.sites):
            self.schedule(self.generator.random() * _TICK_SECONDS, None, self._run_tick, process)
        self.nodes[0].claim_leadership()
        with (
            seed_urandom(self.seed),
            mock.patch("secagg.protocol.sharing.shares.split_secret", record_shares),
        ):
            self._run_until(1, _FAULT_SECONDS)
            self.is_faulty = False
            recovered_at = max([self.now, *self._recovered_at.values()])
            version = len(self.checker.manifests)
            self._run_until(version, recovered_at + _ROUND_SECONDS)
        require(len(self.checker.manifests) > version, "liveness: no version after faults stopped")
        return self

    def _run_until(self, version, end_time):
        while len(self.checker.manifests) <= version and self.now < end_time:
            self.now, _, process, incarnation, handler, arguments = heapq.heappop(self._events)
            if process is None:
                handler(*arguments)
            elif process.is_up and process.incarnation == incarnation:
                if process.paused_until > self.now:
                    self.schedule(process.paused_until - self.now, process, handler, *arguments)
                else:
                    handler(*arguments)

    def _run_tick(self, process):
        if self._is_running(process):
            process.handle_tick()
        self.schedule(_TICK_SECONDS, None, self._run_tick, process)

    def _log(self, message):
        if self._is_verbose:
            print(f"{self.now:8.3f} {message}")

    def schedule(self, delay, process, handler, *arguments):
        """The event waits while `process` is paused, and is lost if `process` restarts."""
        event = (process, process and process.incarnation, handler, arguments)
        heapq.heappush(self._events, (self.now + delay, next(self._event_numbers), *event))

    def draw_delay(self):
        if self.is_faulty and self.generator.random() < 0.03:
            return self.generator.random() * (0.5 if self.is_minority_only else 4.0)
        return 0.001 + 0.01 * self.generator.random()

    def send(self, sender, recipient, handler, *arguments):
        copy_count = 1
        if sender is not recipient:
            if self._is_isolated(sender) or self._is_isolated(recipient):
                return
            if self.is_faulty:
                draw = self.generator.random()
                copy_count = 0 if draw < self._loss_rate else 2 if draw > 0.96 else 1
        for _ in range(copy_count):
            self.schedule(self.draw_delay(), recipient, handler, *arguments)

    def _is_isolated(self, process):
        return self._isolated_until.get(process, 0.0) > self.now

    def _is_running(self, process):
        return process.is_up and process.paused_until <= self.now

    def has_majority(self, node):
        voters = [item for item in self.nodes if self._is_running(item)]
        voter_count = sum(not self._is_isolated(item) for item in voters)
        return 2 * voter_count > len(self.nodes) and not self._is_isolated(node)

    def commit(self, node, revision, proposal, on_result):
        """The request outlives a crash of `node`, and waits for a majority."""
        state, incarnation = transitions.stamp_state(proposal.state, self.now), node.incarnation
        self.blobs.update((blob.digest, bytes(data)) for blob, data in proposal.blobs)

        def apply_request():
            if not self.has_majority(node):
                return self.schedule(_TICK_SECONDS, None, apply_request)
            view = None
            if self.is_current(revision, proposal):
                view = self._apply_commit(node, state, proposal.records)
            else:
                self.event_counts["rejected_commit"] += 1
            if node.incarnation == incarnation:
                self.schedule(self.draw_delay(), node, on_result, view, self.revision)

        self.schedule(self.draw_delay(), None, apply_request)
        if self.is_faulty and self.generator.random() < self._fault_rate:
            self.schedule(0.03 * self.generator.random(), None, self._inject_fault)

    def is_current(self, revision, proposal):
        return revision == self.revision and self.records.keys().isdisjoint(proposal.records)

    def _apply_commit(self, node, state, records):
        state = decode(encode(state), ClusterState)
        phase = state.attempt.run.phase if state.attempt else state.last_attempt
        self._log(f"{node.name} commits epoch={state.epoch} attempt={state.attempt_count} {phase}")
        self.checker.check_commit(self.state, state, records)
        self.state, self.revision = state, self.revision + 1
        self.records.update(records)
        self._view = StateView(state, self.blobs, self.membership.authority_key, self._view)
        return self._view

    def _inject_fault(self):
        generator = self.generator
        healthy = [node for node in self.nodes if self._recovered_at.get(node, 0.0) <= self.now]
        has_spare_replica = 2 * (len(healthy) - 1) > len(self.nodes)
        if not self.is_faulty or not healthy or (self.is_minority_only and not has_spare_replica):
            return
        kind = generator.choice(_NODE_FAULTS + (() if self.is_minority_only else _OTHER_FAULTS))
        leaders = [node for node in healthy if node.term]
        is_leader_targeted = leaders and kind != "rival_leader" and generator.random() < 0.6
        node = generator.choice(leaders if is_leader_targeted else healthy)
        seconds = generator.choice([0.05, 0.5, 2.0, 4.0])
        phase = self.state.attempt.run.phase.value if self.state.attempt else "idle"
        self.event_counts[kind, phase] += 1
        self._log(f"fault={kind} node={node.name} seconds={seconds} phase={phase}")
        match kind:
            case "crash" | "wipe":
                self._crash_process(node, seconds)
                if kind == "wipe":
                    node.staged_uploads.clear()
            case "pause":
                node.paused_until = self._recovered_at[node] = self.now + seconds
            case "isolate":
                self._isolated_until[node] = self._recovered_at[node] = self.now + seconds
            case "rival_leader":
                node.claim_leadership()
            case "site_restart":
                self._crash_process(generator.choice(self.sites), seconds)
            case "site_outage":
                for site in generator.sample(self.sites, 2):
                    self._isolated_until[site] = self._recovered_at[site] = self.now + 2 * seconds
            case "majority_outage":
                seconds = _ROUND_SECONDS if generator.random() < 0.1 else seconds
                count = generator.randint(len(self.nodes) // 2 + 1, len(self.nodes))
                for item in generator.sample(self.nodes, count):
                    self._crash_process(item, seconds)

    def _crash_process(self, process, seconds):
        def restart_process():
            process.reset_memory()
            process.is_up = True

        if process.is_up:
            process.reset_memory()
            process.is_up, self._recovered_at[process] = False, self.now + seconds
            self.schedule(seconds, None, restart_process)


if __name__ == "__main__":
    World(int(sys.argv[1]), is_verbose=True).run_schedule()
