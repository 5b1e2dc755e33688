"""The schedulers of several jobs on a simulated clock. An attempt only takes time.

The model is small, and each link's rate is scaled so that it takes as long as with 20M parameters.
"""

import dataclasses
import itertools
import random
from collections import Counter

from msgspec.structs import replace

from secagg.protocol.membership import sign_document
from secagg.protocol.messages import Report
from secagg.protocol.operations import AbortReason, AttemptRecord
from secagg.protocol.rounds.joint_draw import JointDraw
from secagg.protocol.rounds.leader import Leader
from secagg.protocol.rounds.view import StateView
from secagg.protocol.settings import Settings
from secagg.protocol.wire import pack_indexes
from tests.protocol.membership_fixtures import get_membership
from tests.protocol.memory_run import create_initial_state

PARAMETER_COUNT = 2**16
SLOW_MBPS, MEDIUM_MBPS, FAST_MBPS = (2, 2), (20, 5), (100, 20)
"""Down and up. These links carry one, two and eight jobs."""
JOB_NAMES = ("default", "second", "third", "fourth")
STEP_SECONDS = 10.0
UPLOAD_SECONDS = 210.0
"""Of a slow site, at the end of its attempt."""


@dataclasses.dataclass
class Attempt:
    job: str
    opened_at: float
    ends_at: float
    sample: frozenset


class JobSchedules:
    def __init__(self, links, seed=0, *, is_joint=True, offline_sites=()):
        """`links` has each site's rates in Mbps."""
        self.links, self.now, self.generator = links, 0.0, random.Random(seed)
        self.leaders, self.attempts, self.subscribers = {}, [], {}
        self.attempt_seconds = {}
        """By job: the range of an attempt's duration."""
        self.aborting_jobs = set()
        self.unmeasured_sites = set()
        """These report their rates once a sample has announced them."""
        self.joint_draw = JointDraw() if is_joint else None
        self._online_sites = set(range(len(links))) - set(offline_sites)
        self._open_attempts = {}

    def add_job(self, job, sample_size, *, subscribers=None, seconds=(380, 420), **settings):
        membership = get_membership(
            sample_size,
            sample_size * 2 // 3 + 1,
            site_count=len(self.links),
            value_count=PARAMETER_COUNT,
        )
        state, blobs = create_initial_state(membership, Settings(**settings))
        policy = sign_document(membership.signing_key, replace(membership.policy, job=job))
        state = replace(state, job=job, signed_policy=policy)
        self.subscribers[job] = self._online_sites & set(subscribers or self._online_sites)
        self.attempt_seconds[job] = seconds
        self._start_leader(StateView(state, blobs, membership.authority_key, None))
        for name in self.leaders:
            self.change_state(name, job_names=tuple(self.leaders))

    def _start_leader(self, view):
        generator = random.Random(self.generator.random())
        leader = self.leaders[view.state.job] = Leader(view, generator, self.now, self.joint_draw)
        for index in self.subscribers[view.state.job]:
            leader.presence.connect_site("link", index, self.now)
            self._send_report(leader, index)

    def _send_report(self, leader, index):
        is_measured = index not in self.unmeasured_sites
        down, up = (int(is_measured * mbps * PARAMETER_COUNT / 160) for mbps in self.links[index])
        leader.receive_message(index, Report(target_version=0, download_rate=down, upload_rate=up))

    def replace_leader(self):
        """The new leader knows only the committed states."""
        self.joint_draw = JointDraw()
        for leader in list(self.leaders.values()):
            self._start_leader(leader.view)

    def change_state(self, job, **changes):
        self._commit_state(job, replace(self.leaders[job].view.state, **changes))

    def change_settings(self, job, **changes):
        self.change_state(job, settings=replace(self.leaders[job].view.state.settings, **changes))

    def _commit_state(self, job, state):
        view = self.leaders[job].view
        view = StateView(state, view.blobs, view.authority_key, view)
        self.leaders[job].adopt_view(view, self.now)

    def run_for(self, seconds):
        """All jobs plan a step before any of them commits, as concurrent drivers can."""
        for _ in range(round(seconds / STEP_SECONDS)):
            self.now += STEP_SECONDS
            self._measure_announced_sites()
            for job, attempt in list(self._open_attempts.items()):
                if self.now >= attempt.ends_at:
                    self._end_attempt(self._open_attempts.pop(job))
                elif self.now >= attempt.ends_at - UPLOAD_SECONDS and job not in self.aborting_jobs:
                    self.leaders[job].collection.expected_upload_end = attempt.ends_at
            while states := {
                job: state for job in self.leaders if (state := self._plan_state(job))
            }:
                for job, state in states.items():
                    self._commit_state(job, state)
                    if state.attempt and job not in self._open_attempts:
                        self._record_opening(job)

    def _measure_announced_sites(self):
        for leader in self.leaders.values():
            for index in self.unmeasured_sites & leader.view.next_sample:
                self.unmeasured_sites.remove(index)
                for other_leader in self.leaders.values():
                    self._send_report(other_leader, index)

    def _plan_state(self, job):
        scheduler, view = self.leaders[job].scheduler, self.leaders[job].view
        if view.run is None:
            proposal = scheduler.plan_step(view, self.now)
            return proposal and proposal.state
        if view.next_sample:
            return None
        sample = scheduler.draw_next_sample(view, self.now)
        return replace(view.state, next_sample=pack_indexes(sample))

    def _record_opening(self, job):
        ends_at = self.now + self.generator.uniform(*self.attempt_seconds[job])
        sample = frozenset(self.leaders[job].view.run.context.sample)
        self._open_attempts[job] = Attempt(job, self.now, ends_at, sample)
        self.attempts.append(self._open_attempts[job])

    def _end_attempt(self, attempt):
        state, is_aborted = self.leaders[attempt.job].view.state, attempt.job in self.aborting_jobs
        record = AttemptRecord(
            attempt=state.attempt_count,
            base_version=0,
            version=None if is_aborted else 1,
            abort_reason=AbortReason.TOO_FEW_KEYS if is_aborted else None,
            opened_at=attempt.opened_at,
            ended_at=self.now,
            sampled_count=len(attempt.sample),
            survivor_count=len(attempt.sample),
            exclusions={},
            mask_degree=0,
        )
        abort_count = state.abort_count + 1 if is_aborted else 0
        self.change_state(attempt.job, attempt=None, last_attempt=record, abort_count=abort_count)

    def list_attempts(self, job, since=0.0):
        return [item for item in self.attempts if item.job == job and item.opened_at >= since]

    def list_sites(self, link):
        return {index for index in self._online_sites if self.links[index] == link}

    def list_overbookings(self, link, capacity):
        """Return each attempt and site on `link` that `capacity` earlier attempts still occupy.

        A slow site's download and training leave its uplink free for the first 150 s.
        """
        sites, overbookings = self.list_sites(link), []
        for number, attempt in enumerate(self.attempts):
            earlier = itertools.islice(reversed(self.attempts[:number]), 64)
            counts = Counter(
                index
                for other in earlier
                if other.ends_at > attempt.opened_at + 150
                for index in other.sample & attempt.sample & sites
            )
            overbookings += [(attempt, index) for index in counts if counts[index] >= capacity]
        return overbookings

    def measure_share(self, job, link, since=0.0, *, capacity=None):
        """Return how often a site on `link` is sampled, relative to a uniform sample.

        With `capacity`, an overbooked site does not count.
        """
        attempts, subscribers = self.list_attempts(job, since), self.subscribers[job]
        sites = self.list_sites(link) & subscribers
        count = sum(len(item.sample & sites) for item in attempts)
        if capacity:
            overbookings = self.list_overbookings(link, capacity)
            count -= sum(item.job == job and item.opened_at >= since for item, _ in overbookings)
        return count / sum(len(item.sample) for item in attempts) * len(subscribers) / len(sites)
