"""What a replica says about the state behind its answer to a read of mutable data."""

from enum import StrEnum

from secagg.protocol.incarnation import RecoveryMark
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.tags import TagList
from secagg.protocol.wire import Count, Document

READ_INDEX_PATH = "/v1/read-index"
CONFIRM_PARAMETER = "confirm"
"""Makes a replica ask the leader for the read index. Without it, no answer is confirmed."""
MAX_CONFIRMATION_SECONDS = 3.5
"""A replica waits this long for the leader's read index, and then answers from its own state."""


class Quorum(StrEnum):
    CONFIRMED = "confirmed"
    """The answer contains every change that was released before the request arrived."""
    PENDING = "pending"
    """The replica has links to a majority, but no leader has confirmed the answer."""
    ABSENT = "absent"


class ReadPosition(Document, frozen=True):
    quorum: Quorum = Quorum.ABSENT
    recovery: RecoveryMark = RecoveryMark()
    sequence_number: Count = 0
    """Of the newest commit of any job. Two histories can use the same numbers."""

    @property
    def is_confirmed(self) -> bool:
        return self.quorum is Quorum.CONFIRMED


class ReadIndex(Document, frozen=True):
    """The part of one job's state that clients read."""

    position: ReadPosition
    head: bytes
    tags: TagList


def create_read_index(state: ClusterState, quorum: Quorum) -> ReadIndex:
    mark, number = RecoveryMark(state.recovery_nonce, state.epoch), state.sequence_number
    tags = TagList(tags=state.tags, changed_at=state.tags_changed_at, sequence_number=number)
    return ReadIndex(ReadPosition(quorum, mark, number), state.head, tags)
