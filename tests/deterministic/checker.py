"""Turns the store's transactions, the disks and the sites' messages into a history, and checks it.

The promises are checked by `check_history`, which the runners of real processes use too. This
module adds only what they cannot observe: the invariants between consecutive states, the values
of shares, and which aborts and exclusions the test expects. It decodes bitmaps, digests and models
itself.
"""

import msgspec
import numpy as np
import safetensors.numpy
from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from secagg.protocol.descriptor import Descriptor
from secagg.protocol.manifest import Evidence, Manifest
from secagg.protocol.messages import KeysAnswer, SumAnswer
from secagg.protocol.operations import AbortReason
from secagg.protocol.rounds.state import (
    ClusterState,
    Phase,
    get_attempt_key,
    get_version_key,
)
from secagg.protocol.sharing.shamir import SHARE_BYTES
from secagg.protocol.wire import decode
from secagg.simulation.records import history as events
from secagg.simulation.records.checker import Limits, check_history
from secagg.simulation.records.oracle import PlaintextUpdate, measure_accuracy

_HISTORY_GROWTH_FACTOR = 1.5
"""The history is checked again once it has grown by this, so that a long run takes linear time."""
_FIELD_PRIME = 2**31 - 1
_ABORTS_WITH_MASKED_VECTOR = (
    AbortReason.MISSED_FLOOR,
    AbortReason.TOO_FEW_CHANGED,
    AbortReason.EARLY_PLAN_MISMATCH,
)


class ViolationError(AssertionError):
    pass


def require(condition, message):
    if not condition:
        raise ViolationError(message)


def parse_bitmap(bitmap):
    number = int.from_bytes(bitmap, "little")
    return {position for position in range(number.bit_length()) if number >> position & 1}


def parse_indexes(data):
    return np.frombuffer(data, "<u4").tolist()


def _get_origin(manifest):
    """A version keeps either its delta or the base that the authority signed."""
    return manifest.signed_base.model if manifest.signed_base else manifest.delta


class ShareRecorder:
    """Records `SharesRevealed` for each share that it recognizes, by value, in a site's message."""

    def __init__(self, record_event):
        self.revealed_shares = set()
        """Triples of the machine that owns the secret, the run and whether it is a mask key."""
        self._record_event = record_event
        self._keys_by_site, self._origins_by_share, self._positions_by_site = {}, {}, {}

    def record_shares(self, site, run, secret, shares):
        keys = self._keys_by_site[site, run]
        public_key = X25519PrivateKey.from_private_bytes(secret.ljust(32)[:32]).public_key()
        is_mask_key = public_key.public_bytes_raw() == keys.mask_key
        self._origins_by_share.update(dict.fromkeys(shares, (site, keys.run, is_mask_key)))

    def record_message(self, site, message):
        if isinstance(message, KeysAnswer):
            self._keys_by_site[site, message.run] = message
        for data in msgspec.structs.astuple(message):
            if isinstance(data, bytes) and len(data) % SHARE_BYTES == 0:
                for start in range(0, len(data), SHARE_BYTES):
                    self._record_share(site, data[start : start + SHARE_BYTES])

    def _record_share(self, sender, share):
        """A position identifies a machine here, so that the copy of a site has its own."""
        origin = self._origins_by_share.get(share)
        if origin is not None and origin not in self.revealed_shares:
            self.revealed_shares.add(origin)
            owner, run, is_mask_key = origin
            position = self._positions_by_site.setdefault(owner, len(self._positions_by_site))
            bitmap = (1 << position).to_bytes(position // 8 + 1, "little")
            survivors = b"" if is_mask_key else bitmap
            self._record_event(events.SharesRevealed(run, sender.name, bitmap, survivors))


class SumChecker:
    """A run opens one size sum and one bound sum, each over a committed, admissible set.

    It records the plaintext shares of every report, and recognizes a member's answer by its value.
    """

    def __init__(self, min_survivors):
        self.opened_sums = set()
        """Pairs of a run's digest and a kind."""
        self._min_survivors = min_survivors
        self._shares_by_report, self._sites_by_sum, self._answers_by_sum = {}, {}, {}

    def record_shares(self, site_index, run, shares):
        """`shares` has one row for each member. A site shares its size report first."""
        kind = "bound" if (run, "size", site_index) in self._shares_by_report else "size"
        is_repeated = (run, kind, site_index) in self._shares_by_report
        require(not is_repeated, f"small sums: site {site_index} shared its reports twice")
        self._shares_by_report[run, kind, site_index] = shares

    def check_commit(self, run, kind, site_indexes):
        require(
            self._sites_by_sum.setdefault((run, kind), site_indexes) == site_indexes,
            f"small sums: the committed set of the {kind} sum changed",
        )
        require(
            len(site_indexes) >= self._min_survivors,
            f"small sums: the {kind} sum holds only {len(site_indexes)} sites",
        )

    def get_sites(self, run, kind):
        return self._sites_by_sum[run, kind]

    def check_message(self, site, message):
        if not isinstance(message, SumAnswer):
            return
        key = (message.run, message.kind.value)
        require(key in self._sites_by_sum, f"small sums: {site} opened an uncommitted sum")
        if key not in self._answers_by_sum:
            total = sum(self._shares_by_report[*key, index] for index in self._sites_by_sum[key])
            self._answers_by_sum[key] = {
                row.tobytes() for row in (total % _FIELD_PRIME).astype("<u4")
            }
        require(
            message.share in self._answers_by_sum[key],
            f"small sums: {site} opened a second {message.kind} sum in one run",
        )
        self.opened_sums.add(key)


class Checker:
    """Observes one job. At its end, the world calls `check_history` and `check_retention`."""

    def __init__(self, replicas, workload, min_survivors, job="default"):
        self.job = job
        self.state, self.manifests, self.attempts, self.survivor_sets = None, [], [], []
        self.history = events.History()
        self.shares, self.sums = ShareRecorder(self.record_event), SumChecker(min_survivors)
        self.is_abort_allowed, self.is_exclusion_allowed = False, False
        self.allowed_abort_reasons = set()
        self.faulty_sites = set()
        """Roster indexes of the sites that may be left out even so."""
        self.max_error = 2e-5
        """At the workload's usual magnitude of 2, beyond one unit in the last place."""
        self.opened_vector_attempts = set()
        self._replicas, self._workload = replicas, workload
        self._limits, self._checked_event_count = Limits(len(replicas), min_survivors), 0
        self._started_at_by_run, self._committed_by_run, self._survivors_by_run = {}, {}, {}
        self._plans_by_run = {}
        self._versions_by_reader, self._versions_by_digest = {}, {}
        self._stored_blobs, self._values = set(), None

    @property
    def head_version(self):
        return len(self.manifests) - 1

    def record_event(self, event):
        self.history.append_event(event)

    def check_history(self):
        self._checked_event_count = len(self.history.events)
        violations = check_history(self.history, self._limits)
        require(not violations, "\n".join(violations))

    def check_read(self, reader, manifest_digest):
        version = self._versions_by_digest.get(manifest_digest)
        require(version is not None, f"P1: {reader} read an uncommitted version")
        if version != self._versions_by_reader.get(reader):
            self._versions_by_reader[reader] = version
            name = reader if isinstance(reader, str) else f"{reader} at {reader.host}"
            self.record_event(events.VersionRead(name, version, manifest_digest))

    def check_commit(self, encoded_state, puts):
        previous, state = self.state, decode(encoded_state, ClusterState)
        self.state = state
        if previous is None:
            return self._append_version(state.head)
        if state.head != previous.head:
            self._record_version(previous, state, puts)
        if state.signed_base and state.signed_base != previous.signed_base:
            require(self.is_on_majority(state.signed_base.model), "P6: a base is not stored")
            self._values = self._read_values(state.signed_base.model)
        elif previous.signed_base and not state.signed_base and state.head == previous.head:
            has_command = any(key.startswith("secagg/audit/") for key in puts)
            require(has_command, "a pending base vanished without a command")
            self._values = self._read_values(state.head_manifest.model)
        if previous.attempt and not state.attempt:
            is_recorded = get_attempt_key(previous.attempt.number, self.job) in puts
            require(is_recorded, "P4: an attempt ended without a record")
            self._check_outcome(previous.attempt, state.last_attempt)
        if state.attempt and state.attempt.run.phase is Phase.PUBLISH:
            if state.attempt.number not in self.opened_vector_attempts:
                self._record_opened_vector(state.attempt.run)
            self.opened_vector_attempts.add(state.attempt.number)
        if state.attempt:
            self._started_at_by_run.setdefault(state.attempt.run.descriptor, state.updated_at)
            self._check_run(state.attempt.run)
            self._check_plan(state.attempt.run)
        elif len(self.history.events) > _HISTORY_GROWTH_FACTOR * self._checked_event_count:
            self.check_history()

    def _check_outcome(self, attempt, record):
        self.attempts.append(record)
        deadline = self._started_at_by_run[attempt.run.descriptor] + attempt.settings.round_seconds
        self.record_event(events.AttemptEnded(record, deadline))
        reason = record.abort_reason
        if reason in _ABORTS_WITH_MASKED_VECTOR:
            is_opened = record.attempt in self.opened_vector_attempts
            require(not is_opened, f"privacy: the vector was opened before the abort {reason}")
        if reason is AbortReason.UPLOADS_DEFERRED:
            has_no_sum = Phase.SIZE_CONFIRM not in record.phase_seconds
            require(has_no_sum, "small sums: a sample is repeated after one of its sums was opened")
        require(
            reason is None or self.is_abort_allowed or reason in self.allowed_abort_reasons,
            f"P6: a minority fault aborted attempt {record.attempt}: {record.abort_message}",
        )
        for exclusion, indexes in record.exclusions.items():
            healthy_indexes = set(parse_indexes(indexes)) - self.faulty_sites
            require(
                not healthy_indexes or self.is_exclusion_allowed,
                f"P6: attempt {record.attempt} left out the healthy sites {healthy_indexes} "
                f"as {exclusion}",
            )

    def _check_run(self, run):
        blobs = [run.key_table, run.mask_key_shares and run.mask_key_shares.blob]
        blobs += [run.group_key_offsets, *(table.blob for table in run.report_tables)]
        for item in run.checkpoints:
            blobs += [item.partial_sum, *(table.blob for table in item.self_mask_shares)]
        for blob in filter(None, blobs):
            is_stored = blob in self._stored_blobs or self.is_on_majority(blob)
            require(is_stored, "P6: the state names a blob that no majority has stored")
            self._stored_blobs.add(blob)
        members = [slot for item in run.checkpoints for slot in parse_bitmap(item.members)]
        require(len(members) == len(set(members)), "P2: an upload is counted twice")
        committed = self._committed_by_run.get(run.descriptor, set())
        require(committed <= set(members), "P6: a committed upload was lost")
        self._committed_by_run[run.descriptor] = set(members)
        if run.statement:
            survivors = parse_bitmap(run.statement.survivors)
            require(survivors == set(members), "P2: survivors differ from the committed uploads")
            frozen = self._survivors_by_run.setdefault(run.descriptor, survivors)
            require(frozen == survivors, "P2: a frozen survivor set changed")

    def _check_plan(self, run):
        """The sets only shrink from the size sum to the survivors, and the plan never changes.

        An early plan precedes both sums, which must be open before the upload phase all the same.
        """
        sample = parse_indexes(decode(run.descriptor, Descriptor).sample)
        digest = blake3(run.descriptor).digest()
        if (statement := run.sum_statement) is not None:
            site_indexes = {sample[item] for item in parse_bitmap(statement.reporters)}
            self.sums.check_commit(digest, statement.kind.value, site_indexes)
        if run.encoding or digest in self._plans_by_run:
            plan = self._plans_by_run.setdefault(digest, run.encoding)
            require(plan == run.encoding, "small sums: a committed plan changed")
            uploaders = {sample[item] for item in self._committed_by_run[run.descriptor]}
            senders = (parse_bitmap(table.senders) for table in run.report_tables)
            reporters = {sample[item] for positions in senders for item in positions}
            require(uploaders <= reporters, "P6: an upload is committed before its site's report")
            if run.early_limits is not None and run.phase.precedes(Phase.UPLOAD):
                return
            is_measured = {(digest, "size"), (digest, "bound")} <= self.sums.opened_sums
            require(is_measured, "small sums: a plan was committed before both sums were opened")
            require(
                uploaders
                <= self.sums.get_sites(digest, "bound")
                <= self.sums.get_sites(digest, "size"),
                "small sums: a site is in a later sum, but not in an earlier one",
            )

    def _record_opened_vector(self, run):
        descriptor, digest = decode(run.descriptor, Descriptor), blake3(run.descriptor).digest()
        sample = parse_indexes(descriptor.sample)
        survivors = frozenset(sample[item] for item in parse_bitmap(run.statement.survivors))
        base = self.state.signed_base or decode(self.manifests[descriptor.base_version], Manifest)
        self.record_event(
            events.SurvivorsProposed(digest, descriptor.base_version, survivors, base.model.digest)
        )
        self.record_event(events.SharesRevealed(digest, "committee", b"", b"", opens_vector=True))

    def _record_version(self, previous, state, puts):
        manifest, base = decode(state.head, Manifest), {"weight": self._values}
        self._record_copies(manifest)
        self._append_version(state.head)
        is_recorded = puts.get(get_version_key(manifest.version, self.job)) == state.head
        require(is_recorded, "P1: a version was published without its record")
        require(previous.attempt, "P4: a version was published after its attempt ended")
        require(self.shares.revealed_shares, "P3: no revealed share was recognized")
        require(not state.attempt, "P4: a version was published, but its attempt stays open")
        is_named = state.last_attempt.version == manifest.version
        require(is_named, "P4: the attempt's record does not name its version")

        evidence = decode(self._read_blob(manifest.evidence), Evidence)
        sample = parse_indexes(decode(evidence.descriptor, Descriptor).sample)
        survivors = [sample[position] for position in parse_bitmap(evidence.statement.survivors)]
        run = blake3(evidence.descriptor).digest()
        self.record_event(
            events.VersionAudited(manifest.version, previous.attempt.number, run, tuple(survivors))
        )
        results = [
            self._workload.create_result(index, manifest.version - 1, base["weight"])
            for index in survivors
        ]
        updates = [PlaintextUpdate(base, result.model, result.sample_count) for result in results]
        accuracy = measure_accuracy(manifest.version, base, {"weight": self._values}, updates)
        self.record_event(msgspec.structs.replace(accuracy, accuracy_floor=self.max_error / 2))
        self.survivor_sets.append(set(survivors))

    def _record_copies(self, manifest):
        """Only the attempt's own blobs are events. A base is named under another attempt."""
        attempt = manifest.model.attempt
        own_blobs = [blob for blob in manifest.blobs if blob.attempt == attempt]
        for replica in self._replicas:
            digests = frozenset(blob.digest for blob in own_blobs if self._has_copy(replica, blob))
            self.record_event(events.BlobsListed(attempt, replica.name, digests))
        self.record_event(events.PublicationObserved(attempt))
        for blob in {_get_origin(manifest), manifest.evidence}.difference(own_blobs):
            require(self.is_on_majority(blob), "P1: a version was published before its base")

    def _append_version(self, head):
        manifest, digest = decode(head, Manifest), blake3(head).digest()
        self._versions_by_digest[digest] = manifest.version
        self.manifests.append(head)
        self.record_event(events.ManifestSeen(digest, manifest))
        self.check_read("the store", digest)
        self._values = self._read_values(manifest.model)

    def _read_values(self, blob):
        return safetensors.numpy.load(self._read_blob(blob))["weight"]

    def _get_path(self, replica, blob):
        directory = replica.directory.get_job_directory(self.job) / "blobs"
        return directory / str(blob.attempt) / blob.digest.hex()

    def _has_copy(self, replica, blob):
        """A copy also counts if an injected fault destroyed it afterward."""
        is_durable = replica.disk.is_durable(self._get_path(replica, blob))
        return is_durable or blob.digest.hex() in replica.disk.destroyed_names

    def is_on_majority(self, blob):
        return 2 * sum(self._has_copy(item, blob) for item in self._replicas) > len(self._replicas)

    def _read_blob(self, blob):
        for replica in self._replicas:
            path = self._get_path(replica, blob)
            if path.exists() and blake3(data := path.read_bytes()).digest() == blob.digest:
                return data
        raise ViolationError("P1: no replica holds an intact copy of a published blob")

    def check_retention(self):
        for head in self.manifests[1:]:
            manifest = decode(head, Manifest)
            is_whole = head == self.manifests[-1] or manifest.signed_base is not None
            for blob in (_get_origin(manifest), manifest.evidence, *[manifest.model] * is_whole):
                require(self.is_on_majority(blob), f"P1: version {manifest.version} disappeared")
                self._read_blob(blob)
