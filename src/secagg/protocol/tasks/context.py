"""The descriptor of one attempt at a task, and the sets whose sum that attempt may open."""

from collections import Counter

import numpy as np
from msgspec.structs import replace

from secagg.errors import ProtocolError
from secagg.protocol.descriptor import SampleContext
from secagg.protocol.membership import Policy, Roster
from secagg.protocol.parameters import MAX_SAMPLE_SIZE
from secagg.protocol.tasks.groups import list_usable_groups
from secagg.protocol.tasks.request import AuthorizedTask, TaskRequest
from secagg.protocol.wire import (
    Count,
    Digest,
    Document,
    Flags,
    compute_digest,
    decode,
    unpack_indexes,
)

MAX_ATTEMPT_COUNT = 24
"""A site joins at most this many attempts of one task."""
_DIGEST_PREFIX = b"secagg/4/task-run\0"
"""No document starts with it. So no key, share or signature of a task is valid in a round."""
_SITES_PER_COLLUDER = 20


class TaskDescriptor(Document, frozen=True, kw_only=True):
    request_digest: Digest
    roster_digest: Digest
    layout_digest: Digest
    """Of the encoded names and shapes that every sampled site has."""
    epoch: Count
    attempt: Count
    """Each leader counts from 1."""
    sample: bytes
    """Ascending roster indexes, packed by `pack_indexes`."""


def derive_task_policy(
    request: TaskRequest, sample_size: int, largest_organization_size: int = 0
) -> Policy:
    """The leader chooses the sample, so the thresholds follow from it and the signed limits."""
    if not request.min_sample_size <= sample_size <= MAX_SAMPLE_SIZE:
        raise ProtocolError(
            f"the sample has {sample_size} sites, "
            f"expected {request.min_sample_size} to {MAX_SAMPLE_SIZE}"
        )
    colluder_count = max(request.max_colluding_sites, sample_size // _SITES_PER_COLLUDER)
    if request.covers_organizations:
        if largest_organization_size > sample_size - 2:
            raise ProtocolError(
                f"one organization has {largest_organization_size} of the sample's {sample_size} "
                "sites, expected at least 2 other sites"
            )
        colluder_count = max(colluder_count, largest_organization_size)
    min_survivors = max(
        request.min_sample_size, -(-2 * sample_size // 3), (sample_size + colluder_count) // 2 + 1
    )
    policy = Policy(
        federation_id=request.federation_id,
        serial=0,
        genesis_digest=b"",
        sample_size=sample_size,
        min_survivors=min_survivors,
        max_colluding_sites=colluder_count,
        max_sites_per_organization=sample_size,
        min_organizations=request.min_organizations,
        threat_model=request.threat_model,
        job=request.job,
    )
    if (privacy := request.privacy) is None:
        return policy
    return replace(
        policy,
        dp_clip_norm=1.0,
        dp_noise_multiplier=privacy.noise_multiplier,
        dp_max_epsilon=privacy.max_epsilon,
        dp_max_rho=privacy.max_rho,
    )


class TaskContext(SampleContext):
    """A validated descriptor. `task` must be verified, and `roster` the verified one it names."""

    def __init__(self, encoded_descriptor: bytes, task: AuthorizedTask, roster: Roster) -> None:
        self.descriptor = descriptor = decode(encoded_descriptor, TaskDescriptor)
        self.request = request = task.request
        if descriptor.request_digest != compute_digest(task.encoded_request):
            raise ProtocolError("the descriptor names another request")
        if roster.federation_id != request.federation_id:
            raise ProtocolError("the request and the roster belong to different federations")
        if roster.serial < request.min_roster_serial:
            raise ProtocolError(
                f"roster serial is {roster.serial}, expected at least {request.min_roster_serial}"
            )
        sample = unpack_indexes(descriptor.sample)
        site_counts = Counter(
            roster.sites[index].organization for index in sample if index < len(roster.sites)
        )
        super().__init__(
            compute_digest(_DIGEST_PREFIX + encoded_descriptor),
            descriptor.attempt,
            sample,
            derive_task_policy(request, len(sample), max(site_counts.values(), default=0)),
            roster,
        )
        self.group_labels = np.arange(self.size)
        """By position: the lowest position of its group. Without groups, each site is its own."""
        if not request.accepts_disclosure:
            self._label_groups()

    def _label_groups(self) -> None:
        self.group_labels[:] = -1
        for group in list_usable_groups(self.roster):
            if all(index in self.position_by_index for index in group):
                positions = [self.position_by_index[index] for index in group]
                self.group_labels[positions] = min(positions)
        if (is_ungrouped := self.group_labels < 0).any():
            raise ProtocolError(
                f"the sample holds {self.sites[is_ungrouped.argmax()].site_id} without its "
                "complete fixed group"
            )

    def select_complete_groups(self, sites: Flags) -> Flags:
        """Return those of `sites` whose whole group is among them."""
        is_incomplete = np.zeros(self.size, dtype=np.bool_)
        is_incomplete[self.group_labels[~sites]] = True
        return ~is_incomplete[self.group_labels]

    def find_survivor_error(self, survivors: Flags) -> str | None:
        """Every site checks the participant list with this, and every member the survivor set."""
        if (is_isolated := survivors & ~self.select_complete_groups(survivors)).any():
            site_id = self.sites[is_isolated.argmax()].site_id
            return f"it holds {site_id} without its complete fixed group"
        return super().find_survivor_error(survivors)
