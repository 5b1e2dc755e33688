"""The authority's part of a recovery: it signs the incarnation in which training continues."""

from msgspec.structs import replace

from secagg.administration.authority.record import Authority, AuthorityState
from secagg.protocol.incarnation import (
    INCARNATION_SIZE,
    Incarnation,
    is_incarnation_usable,
    sign_incarnation,
    verify_incarnation,
)
from secagg.protocol.membership import sign_document
from secagg.protocol.operations import ClusterStatus


def _list_known_incarnations(state: AuthorityState, status: ClusterStatus) -> list[Incarnation]:
    """Return the cluster's, the recorded one, and the highest that a site has reported."""
    documents = (status.signed_incarnation, state.signed_incarnation, status.reported_incarnation)
    return [verify_incarnation(state.operator_config.authority_key, item) for item in documents]


def needs_new_incarnation(state: AuthorityState, status: ClusterStatus) -> bool:
    """Whether neither the cluster nor the record has an incarnation that every site accepts."""
    known = _list_known_incarnations(state, status)
    return not any(is_incarnation_usable(item, status.recovery_nonce, known) for item in known[:2])


def find_unsent_incarnation(state: AuthorityState, status: ClusterStatus) -> bytes | None:
    installed, recorded, _ = _list_known_incarnations(state, status)
    is_later = recorded.number > installed.number
    is_for_cluster = recorded.recovery_nonce == status.recovery_nonce
    return state.signed_incarnation if is_later and is_for_cluster else None


def start_incarnation(
    authority: Authority, state: AuthorityState, status: ClusterStatus
) -> AuthorityState:
    """Sign the next incarnation, and the roster and the policy again with its first serial.

    `state` must have adopted the cluster's roster and policy, if those are later.
    """
    numbers = [item.number for item in _list_known_incarnations(state, status)]
    numbers += (document.serial // INCARNATION_SIZE for document in (state.roster, state.policy))
    incarnation = Incarnation(max(numbers) + 1, status.recovery_nonce)
    key, serial = authority.signing_key, incarnation.first_serial
    return replace(
        state.skip_policy_serials(key, serial),
        signed_incarnation=sign_incarnation(key, incarnation),
        signed_roster=sign_document(key, replace(state.roster, serial=serial)),
    )
