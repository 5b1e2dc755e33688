"""How the leader installs an incarnation, and learns of one that a lost recovery has used."""

from msgspec.structs import replace

from secagg.errors import ConfigurationError, ProtocolError
from secagg.protocol.incarnation import (
    INCARNATION_SIZE,
    is_incarnation_usable,
    verify_incarnation,
)
from secagg.protocol.membership import Policy
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import StateView
from secagg.protocol.verdict import Problem, ProblemCode, Verdict


def install_incarnation(
    state: ClusterState, authority_key: bytes, signed_incarnation: bytes, min_serial: int
) -> ClusterState:
    """`min_serial` is the lower of the serials of the roster and the policy in `state`."""
    incarnation = verify_incarnation(authority_key, signed_incarnation)
    installed = verify_incarnation(authority_key, state.signed_incarnation)
    if incarnation.recovery_nonce != state.recovery_nonce:
        raise ConfigurationError(f"incarnation {incarnation.number} is of another recovery")
    if incarnation.number < installed.number:
        raise ConfigurationError(
            f"incarnation is {incarnation.number}, expected at least {installed.number}"
        )
    if min_serial < incarnation.first_serial:
        raise ConfigurationError(
            f"the roster or the policy has serial={min_serial}, expected at least "
            f"{incarnation.first_serial} for incarnation {incarnation.number}"
        )
    return replace(state, signed_incarnation=signed_incarnation)


def has_incarnation(view: StateView) -> bool:
    """Whether the authority has confirmed the latest recovery, also in this job's policy."""
    return is_policy_confirmed(view.state, view.policy, view.authority_key)


def is_policy_confirmed(state: ClusterState, policy: Policy, authority_key: bytes) -> bool:
    """`authority sync` installs the incarnation first, and each further job's policy afterwards."""
    installed = verify_incarnation(authority_key, state.signed_incarnation)
    return not state.awaits_incarnation and policy.serial >= installed.first_serial


def advance_attempt_count(view: StateView) -> Proposal | None:
    """Continue with the attempt numbers of the policy's incarnation. No attempt may be open."""
    count = view.policy.serial // INCARNATION_SIZE * INCARNATION_SIZE
    if count <= view.state.attempt_count:
        return None
    return Proposal(replace(view.state, attempt_count=count, first_prunable_attempt=count + 1))


class ReportedIncarnations:
    """The highest incarnation of another recovery that a site has shown to this leader.

    If the cluster and the authority were both restored, only the sites still know it. It has the
    authority's signature, so one site's report suffices, and no site can invent one.
    """

    def __init__(self) -> None:
        self.signed_highest = b""

    def add_report(self, view: StateView, signed_incarnation: bytes) -> None:
        try:
            reported = verify_incarnation(view.authority_key, signed_incarnation)
        except ProtocolError:
            return
        is_higher = (
            reported.number > verify_incarnation(view.authority_key, self.signed_highest).number
        )
        if is_higher and reported.recovery_nonce != view.state.recovery_nonce:
            self.signed_highest = signed_incarnation

    def list_problems(self, view: StateView) -> list[Problem]:
        installed = verify_incarnation(view.authority_key, view.state.signed_incarnation)
        reported = verify_incarnation(view.authority_key, self.signed_highest)
        if not has_incarnation(view):
            cause = "the authority has not confirmed the latest recovery"
        elif not is_incarnation_usable(installed, view.state.recovery_nonce, [reported]):
            cause = f"sites have used incarnation {reported.number} in a history that was lost"
        else:
            return []
        severity = Verdict.WARNING if view.state.settings.paused else Verdict.STALLED
        remedy = "run `secagg authority sync`"
        return [Problem(ProblemCode.AUTHORITY_UNSYNCHRONIZED, cause, remedy, severity)]
