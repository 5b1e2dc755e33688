"""The promises, checked from the store's transactions, the disks and the sites' messages.

The checker decodes bitmaps, digests and models itself, and computes each mean from the sites' data.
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

_MIN_ORGANIZATIONS = 3
_MIN_CHANGED_SITES = 3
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


class ShareChecker:
    """P3. A share is recognized by its value, in any message that a site sends."""

    def __init__(self):
        self.revealed_count = 0
        self._keys_by_site, self._origins_by_share, self._revealed_kinds = {}, {}, {}

    def record_shares(self, site, run, secret, shares):
        keys = self._keys_by_site[site, run]
        public_key = X25519PrivateKey.from_private_bytes(secret.ljust(32)[:32]).public_key()
        is_mask_key = public_key.public_bytes_raw() == keys.mask_key
        self._origins_by_share.update(dict.fromkeys(shares, ((site, keys.run), is_mask_key)))

    def check_message(self, site, message):
        if isinstance(message, KeysAnswer):
            self._keys_by_site[site, message.run] = message
        for data in msgspec.structs.astuple(message):
            if isinstance(data, bytes) and len(data) % SHARE_BYTES == 0:
                for start in range(0, len(data), SHARE_BYTES):
                    self._check_share(data[start : start + SHARE_BYTES])

    def _check_share(self, share):
        if (origin := self._origins_by_share.get(share)) is not None:
            owner, is_mask_key = origin
            self.revealed_count += 1
            require(
                self._revealed_kinds.setdefault(owner, is_mask_key) == is_mask_key,
                f"P3: both kinds of share of {owner[0]} were revealed in one run",
            )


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
    def __init__(self, replicas, workload, min_survivors, job="default"):
        self.job = job
        self.state, self.manifests, self.attempts, self.survivor_sets = None, [], [], []
        self.shares, self.sums = ShareChecker(), SumChecker(min_survivors)
        self.is_abort_allowed, self.is_exclusion_allowed = False, False
        self.allowed_abort_reasons = set()
        self.faulty_sites = set()
        """Roster indexes of the sites that may be left out even so."""
        self.max_error = 2e-5
        """At the workload's usual magnitude of 2, beyond one unit in the last place."""
        self.opened_vector_attempts = set()
        self._replicas, self._workload, self._min_survivors = replicas, workload, min_survivors
        self._started_at_by_run, self._committed_by_run, self._survivors_by_run = {}, {}, {}
        self._plans_by_run = {}
        self._versions_by_reader, self._versions_by_digest = {}, {}
        self._stored_blobs, self._revealed_sets_by_round, self._values = set(), {}, None

    @property
    def head_version(self):
        return len(self.manifests) - 1

    def check_read(self, reader, manifest_digest):
        version = self._versions_by_digest.get(manifest_digest)
        require(version is not None, f"P1: {reader} read an uncommitted version")
        require(version >= self._versions_by_reader.get(reader, 0), f"P5: {reader} went backward")
        self._versions_by_reader[reader] = version

    def check_commit(self, encoded_state, puts):
        previous, state = self.state, decode(encoded_state, ClusterState)
        self.state = state
        if previous is None:
            return self._append_version(state.head)
        if state.head != previous.head:
            self._check_version(previous, state, puts)
        if state.signed_base and state.signed_base != previous.signed_base:
            require(self.is_on_majority(state.signed_base.model), "P6: a base is not stored")
            self._values = self._read_values(state.signed_base.model)
        if previous.attempt and not state.attempt:
            is_recorded = get_attempt_key(previous.attempt.number, self.job) in puts
            require(is_recorded, "P4: an attempt ended without a record")
            self._check_outcome(state.last_attempt)
        if state.attempt and state.attempt.run.phase is Phase.PUBLISH:
            self.opened_vector_attempts.add(state.attempt.number)
            self._check_retry_rule(state.attempt.run)
        if state.attempt:
            self._started_at_by_run.setdefault(state.attempt.run.descriptor, state.updated_at)
            self._check_run(state.attempt.run)
            self._check_plan(state.attempt.run)

    def _check_outcome(self, record):
        self.attempts.append(record)
        reason = record.abort_reason
        require(reason is not AbortReason.CHECKSUM_MISMATCH, "P2: the unmasked sum is wrong")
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

    def _check_retry_rule(self, run):
        """It covers the attempts of one round. Every site is its own organization."""
        descriptor = decode(run.descriptor, Descriptor)
        sample = parse_indexes(descriptor.sample)
        survivors = frozenset(sample[item] for item in parse_bitmap(run.statement.survivors))
        base = self.state.signed_base or decode(self.manifests[descriptor.base_version], Manifest)
        round_key = (descriptor.base_digest, base.model.digest)
        revealed_sets = self._revealed_sets_by_round.setdefault(round_key, set())
        for revealed in revealed_sets:
            require(
                not 0 < len(revealed ^ survivors) < _MIN_ORGANIZATIONS,
                f"retry rule: two revealed sums expose the sites {set(revealed ^ survivors)}",
            )
        revealed_sets.add(survivors)

    def _check_version(self, previous, state, puts):
        manifest = decode(state.head, Manifest)
        require(manifest.version == len(self.manifests), "P1: a version is skipped or replaced")
        is_linked = manifest.previous_digest == blake3(self.manifests[-1]).digest()
        require(is_linked, "P1: the version chain is forked")
        is_recorded = puts.get(get_version_key(manifest.version, self.job)) == state.head
        for blob in (manifest.model, _get_origin(manifest), manifest.evidence):
            require(self.is_on_majority(blob), "P1: a version was published before it was stored")
        require(is_recorded, "P1: a version was published without its record")
        require(previous.attempt, "P4: a version was published after its attempt ended")
        started_at = self._started_at_by_run[previous.attempt.run.descriptor]
        deadline = started_at + previous.attempt.settings.round_seconds
        ended_at = state.last_attempt.ended_at  # On the cluster clock, unlike `published_at`.
        require(ended_at < deadline, "P4: a version was published after its deadline")

        evidence = decode(self._read_blob(manifest.evidence), Evidence)
        sample = parse_indexes(decode(evidence.descriptor, Descriptor).sample)
        survivors = [sample[position] for position in parse_bitmap(evidence.statement.survivors)]
        require(len(survivors) >= self._min_survivors, "P4: too few survivors")
        require(self.shares.revealed_count, "P3: no revealed share was recognized")
        expected = self._workload.compute_mean(survivors, manifest.version - 1, self._values)
        results = [
            self._workload.create_result(index, manifest.version - 1, self._values)
            for index in survivors
        ]
        changes = [np.abs(result.model["weight"] - self._values).max() for result in results]
        changed_count = np.count_nonzero(changes)
        require(
            not 0 < changed_count < _MIN_CHANGED_SITES,
            f"privacy: a version holds the updates of only {changed_count} site(s)",
        )
        # M of the accuracy floor is over the survivors, whatever other sites have reported.
        magnitude = np.average(changes, weights=[result.sample_count for result in results])
        floor = self.max_error / 2 * magnitude
        self._append_version(state.head)
        max_errors = np.minimum(manifest.error_bound, floor + np.spacing(np.abs(self._values)))
        errors = np.abs(self._values - expected)
        require(np.all(errors <= max_errors), f"P2: the mean is wrong by {errors.max()}")
        self.survivor_sets.append(set(survivors))

    def _append_version(self, head):
        self._versions_by_digest[blake3(head).digest()] = len(self.manifests)
        self.manifests.append(head)
        self._values = self._read_values(decode(head, Manifest).model)

    def _read_values(self, blob):
        return safetensors.numpy.load(self._read_blob(blob))["weight"]

    def _get_path(self, replica, blob):
        directory = replica.directory.get_job_directory(self.job) / "blobs"
        return directory / str(blob.attempt) / blob.digest.hex()

    def is_on_majority(self, blob):
        """A copy also counts if an injected fault destroyed it afterward."""
        copy_count = sum(
            replica.disk.is_durable(self._get_path(replica, blob))
            or blob.digest.hex() in replica.disk.destroyed_names
            for replica in self._replicas
        )
        return 2 * copy_count > len(self._replicas)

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
