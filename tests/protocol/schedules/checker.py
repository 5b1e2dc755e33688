"""The promises P1 to P6, checked from outside the state machine.

The checker decodes bitmaps, digests and models itself, and computes each mean from the sites' data.
"""

import numpy as np
import safetensors.numpy
from blake3 import blake3

from secagg.protocol.descriptor import Descriptor
from secagg.protocol.manifest import Evidence, Manifest
from secagg.protocol.operations import AbortReason
from secagg.protocol.rounds.state import get_attempt_key
from secagg.protocol.sharing.shamir import SHARE_BYTES
from secagg.protocol.wire import decode
from tests.protocol.memory_run import compute_mean


class ViolationError(AssertionError):
    pass


def require(condition, message):
    if not condition:
        raise ViolationError(message)


def parse_bitmap(bitmap):
    number = int.from_bytes(bitmap, "little")
    return {position for position in range(number.bit_length()) if number >> position & 1}


class Checker:
    def __init__(self, membership, blobs, *, is_abort_allowed):
        self.manifests, self.abort_reasons = [membership.manifest], []
        self._blobs, self._is_abort_allowed = blobs, is_abort_allowed
        self._min_survivors = membership.policy.min_survivors
        self._origin_by_share, self._revealed_kinds = {}, {}
        self._committed_by_run, self._survivors_by_run = {}, {}
        self._versions_by_reader = {}

    def record_shares(self, shares, owner, kind):
        self._origin_by_share.update(dict.fromkeys(shares, (owner, kind)))

    def check_reveal(self, shares):
        for start in range(0, len(shares), SHARE_BYTES):
            if origin := self._origin_by_share.get(shares[start : start + SHARE_BYTES]):
                owner, kind = origin
                require(
                    self._revealed_kinds.setdefault(owner, kind) == kind,
                    "P3: both kinds of share of one site were revealed",
                )

    def check_read(self, reader, encoded_manifest):
        require(encoded_manifest in self.manifests, f"P1: {reader} read an uncommitted version")
        version = self.manifests.index(encoded_manifest)
        require(version >= self._versions_by_reader.get(reader, 0), f"P5: {reader} went backward")
        self._versions_by_reader[reader] = version

    def check_commit(self, previous, state, records):
        if previous.attempt and not state.attempt:
            is_recorded = get_attempt_key(previous.attempt.number) in records
            require(is_recorded, "P4: an attempt ended without a record")
        if state.head != previous.head:
            self._check_version(previous, state)
        elif previous.attempt and not state.attempt:
            reason = state.last_attempt.abort_reason
            self.abort_reasons.append(reason)
            require(reason is not AbortReason.CHECKSUM_MISMATCH, "P2: the unmasked sum is wrong")
            require(self._is_abort_allowed, f"P6: a minority fault caused the abort {reason}")
        if state.attempt:
            self._check_run(state.attempt.run)

    def _check_run(self, run):
        blobs = [run.key_table, run.mask_key_shares and run.mask_key_shares.blob]
        for blob in filter(None, blobs):
            require(blob.digest in self._blobs, "P6: the state names a blob that is not stored")
        members = [position for item in run.checkpoints for position in parse_bitmap(item.members)]
        require(len(members) == len(set(members)), "P2: an upload is counted twice")
        committed = self._committed_by_run.get(run.descriptor, set())
        require(committed <= set(members), "P6: a committed upload was lost")
        self._committed_by_run[run.descriptor] = set(members)
        if run.statement:
            survivors = parse_bitmap(run.statement.survivors)
            require(survivors == set(members), "P2: survivors differ from the committed uploads")
            frozen = self._survivors_by_run.setdefault(run.descriptor, survivors)
            require(frozen == survivors, "P2: a frozen survivor set changed")

    def _check_version(self, previous, state):
        manifest = decode(state.head, Manifest)
        require(manifest.version == len(self.manifests), "P1: a version is skipped or replaced")
        is_linked = manifest.previous_digest == blake3(self.manifests[-1]).digest()
        require(is_linked, "P1: the version chain is forked")
        for blob in (manifest.model, manifest.delta, manifest.evidence):
            require(blob.digest in self._blobs, "P1: a version was published before it was stored")
        require(previous.attempt, "P4: a version was published after its attempt ended")
        deadline = previous.attempt.opened_at + previous.attempt.settings.round_seconds
        require(manifest.published_at < deadline, "P4: a version was published after its deadline")

        evidence = decode(self._blobs[manifest.evidence.digest], Evidence)
        sample = np.frombuffer(decode(evidence.descriptor, Descriptor).sample, "<u4").tolist()
        survivors = [sample[position] for position in parse_bitmap(evidence.statement.survivors)]
        require(len(survivors) >= self._min_survivors, "P4: too few survivors")
        base_values = self._load_values(decode(self.manifests[-1], Manifest))
        expected = compute_mean(survivors, manifest.version - 1, base_values)
        error = np.abs(self._load_values(manifest) - expected).max()
        require(error <= min(manifest.error_bound, 3e-5), f"P2: the mean is wrong by {error}")
        self.manifests.append(state.head)

    def _load_values(self, manifest):
        return safetensors.numpy.load(self._blobs[manifest.model.digest])["weight"]
