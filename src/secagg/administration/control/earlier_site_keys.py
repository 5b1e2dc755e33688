"""The site keys that 0.1.0 and 0.2.0 replaced, which only the cluster's old rosters record."""

import contextlib

from msgspec.structs import replace

from secagg.administration.authority.record import AuthorityState
from secagg.administration.queries.client import ClusterClient
from secagg.administration.queries.failover import MissingFileError
from secagg.errors import ConfigurationError
from secagg.protocol.membership import verify_roster


async def adopt_earlier_site_keys(client: ClusterClient, state: AuthorityState) -> AuthorityState:
    """Read the rosters once. Raise if an offline approval has enrolled such a key before that."""
    if state.earlier_site_keys is not None:
        return state
    keys, latest_keys, latest_serial = set[bytes](), set[bytes](), -1
    for blob in await client.list_rosters():
        with contextlib.suppress(MissingFileError):
            signed_roster = await client.get_signed_roster(blob.digest)
            roster = verify_roster(state.operator_config.authority_key, signed_roster)
            roster_keys = {entry.identity_key for entry in roster.sites}
            keys |= roster_keys
            if roster.serial > latest_serial:
                latest_keys, latest_serial = roster_keys, roster.serial
    # The authority's roster is the later one after an offline change.
    keys -= latest_keys & {entry.identity_key for entry in state.roster.sites}
    for entry in state.roster.sites:
        if entry.identity_key in keys and not entry.is_revoked:
            raise ConfigurationError(
                f"an offline approval has enrolled a key of {entry.site_id} that was replaced "
                "earlier. Nothing was sent; revoke that site with --offline, or approve a new key "
                "with --replace-key --offline, and repeat this command"
            )
    return replace(state, earlier_site_keys=frozenset(keys))
