"""Keeps the state record within one store transaction, which has 1 MiB.

Known sums, tasks and checkpoints accumulate. Each can be refused, unlike the steps that close
a phase or end an attempt, so their limits leave room for those steps at the largest sample size.
"""

from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.wire import encode

MAX_OPENING_BYTES = 512 * 1024
MAX_CHANGED_BYTES = 640 * 1024


def describe_oversized_opening(previous: ClusterState, state: ClusterState) -> str | None:
    """Return why the attempt that `state` opens must wait, or None."""
    if state.attempt_count == previous.attempt_count:
        return None
    return _describe_excess(len(encode(state)), MAX_OPENING_BYTES)


def describe_oversized_change(previous: ClusterState, state: ClusterState) -> str | None:
    """Return why a command or a checkpoint is refused, or None. One that adds nothing passes.

    So does a revocation. Only the authority can sign one, and it must never wait for room.
    """
    if (state.signed_revocations, state.roster) != (previous.signed_revocations, previous.roster):
        return None
    byte_count = len(encode(state))
    refusal = _describe_excess(byte_count, MAX_CHANGED_BYTES)
    return refusal if refusal and byte_count > len(encode(previous)) else None


def _describe_excess(byte_count: int, max_bytes: int) -> str | None:
    if byte_count <= max_bytes:
        return None
    return (
        f"the cluster's state would have {byte_count} bytes, expected at most {max_bytes}. "
        "It grows with each attempt on one model that aborts after its sum is opened; "
        "remove the cause of those aborts, and run `secagg retry allow`"
    )
