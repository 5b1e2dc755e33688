"""Ends a process whose state a `recover` or `restore` has discarded.

Version numbers can be used again after a recovery, so no cache of the process remains valid. The
supervisor starts a new process. Usually that concerns only an aggregator, because a replica starts
new processes for each generation.
"""

from secagg.errors import SecaggError
from secagg.protocol.rounds.state import FederationState


class HistoryChangedError(SecaggError):
    """The cluster follows another recovery than this process does."""


class HistoryChangeDetector:
    def __init__(self, majority_size: int) -> None:
        self._majority_size = majority_size
        self._nonce_by_replica: dict[str, bytes] = {}

    def check_state(
        self, replica_name: str, state: FederationState, own_state: FederationState | None
    ) -> None:
        """Raise `HistoryChangedError` if the history of `state` has replaced that of `own_state`.

        A recovery raises the sequence number above that of every history that it knows. Between
        two that do not know of each other, the majority of the replicas decides.
        """
        nonce = self._nonce_by_replica[replica_name] = state.recovery_nonce
        if own_state is None or nonce == own_state.recovery_nonce:
            return
        replica_count = list(self._nonce_by_replica.values()).count(nonce)
        is_later = state.sequence_number > own_state.sequence_number
        if is_later or replica_count >= self._majority_size:
            raise HistoryChangedError(
                f"restarting, because {replica_name} continues another `recover` or `restore`"
            )
