"""The cluster's check of a policy, which the authority runs before it records one.

A recorded document cannot be withdrawn, because its serial number is spent.
"""

import asyncio

from secagg.administration.authority.record import AuthorityState
from secagg.administration.control.model_comparison import get_current_model
from secagg.administration.queries.client import ClusterClient
from secagg.errors import ConfigurationError, SecaggError
from secagg.protocol.rounds.report_layout import describe_oversized_reports

_HEADER_TIMEOUT_SECONDS = 10.0


async def require_installable_policy(
    client: ClusterClient, previous: AuthorityState, state: AuthorityState
) -> None:
    """Only a policy key that the operator sets is refused, and never a revocation by itself."""
    if state.policy_values == previous.policy_values or (
        (state.policy.parameters, state.policy.is_private)
        == (previous.policy.parameters, previous.policy.is_private)
    ):
        return
    try:
        async with asyncio.timeout(_HEADER_TIMEOUT_SECONDS):
            model = await (await get_current_model(client)).load_header(client)
    except (SecaggError, TimeoutError):
        return  # Without the model, the leader accepts the policy too.
    refusal = describe_oversized_reports(state.policy, model)
    if refusal and not describe_oversized_reports(previous.policy, model):
        raise ConfigurationError(f"{refusal}. Nothing was changed")
