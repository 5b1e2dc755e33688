"""Results of signature checks, kept so that nothing is verified twice."""

import functools
import threading
from collections.abc import Callable, Hashable
from typing import Any, TypeVar, cast

from secagg.protocol.chain import SignatureVerifier
from secagg.protocol.membership import Roster, verify_roster
from secagg.protocol.signatures import verify_signature
from secagg.protocol.wire import compute_digest

ResultT = TypeVar("ResultT")

_SIGNATURE_CACHE_SIZE = 2**14
_RESULT_CACHE_SIZE = 4
_ROSTER_CACHE_SIZE = 2


class VerificationCache:
    """A simulation may give one instance to all sites of a process."""

    def __init__(self, *, share_signatures: bool = True) -> None:
        self._shared_verifier = _create_verifier() if share_signatures else None
        self._rosters: dict[tuple[bytes, bytes], Roster] = {}
        self._results: dict[Hashable, Any] = {}
        self._lock = threading.Lock()

    def get_verifier(self) -> SignatureVerifier:
        return self._shared_verifier or _create_verifier()

    def run_check(self, key: Hashable, check: Callable[[], ResultT]) -> ResultT:
        """`key` must determine the result of `check`, which sites share along with signatures."""
        if self._shared_verifier is None:
            return check()
        if (result := self._results.get(key)) is None:
            result = check()
            with self._lock:
                self._results = dict([*self._results.items(), (key, result)][-_RESULT_CACHE_SIZE:])
        return cast(ResultT, result)

    def parse_roster(self, authority_key: bytes, signed_roster: bytes) -> Roster:
        key = (authority_key, compute_digest(signed_roster))
        with self._lock:
            if key not in self._rosters:
                if len(self._rosters) >= _ROSTER_CACHE_SIZE:
                    del self._rosters[next(iter(self._rosters))]
                self._rosters[key] = verify_roster(authority_key, signed_roster)
            return self._rosters[key]


def _create_verifier() -> SignatureVerifier:
    """A failed check raises, so only successes are cached."""
    return functools.lru_cache(_SIGNATURE_CACHE_SIZE)(verify_signature)
