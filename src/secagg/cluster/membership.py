"""Changes to etcd's member list, which is independent of the ledger's members.

A restarted replica has an empty directory, so it votes under a new member ID. It needs no phase as
a learner: a majority of the configured replicas runs without it, so the quorum holds in any case.
"""

import asyncio
from collections.abc import Mapping

import msgspec

from secagg.cluster.election import PROBE_KEY
from secagg.cluster.etcd_process import get_peer_url
from secagg.configuration import NodeAddress, NodeConfig
from secagg.errors import UnavailableError
from secagg.storage.etcd_gateway import EtcdGateway, Reply

_REQUEST_TIMEOUT_SECONDS = 3.0


class Member(msgspec.Struct, frozen=True):
    id: int = msgspec.field(name="ID")
    peer_urls: tuple[str, ...] = msgspec.field(name="peerURLs")
    name: str = ""
    """Empty until the member has started."""


def _decode_members(reply: Reply) -> list[Member]:
    return msgspec.convert(reply["members"], list[Member], strict=False)


async def list_members(gateway: EtcdGateway) -> list[Member]:
    reply = await gateway.call_method("cluster/member/list", {}, _REQUEST_TIMEOUT_SECONDS)
    return _decode_members(reply)


def format_cluster_flags(peer_urls: Mapping[str, str], *, is_new_cluster: bool) -> list[str]:
    members = ",".join(f"{name}={url}" for name, url in peer_urls.items())
    state = "new" if is_new_cluster else "existing"
    return [f"--initial-cluster={members}", f"--initial-cluster-state={state}"]


def get_replica_name(member: Member, config: NodeConfig) -> str | None:
    """Return None for a member whose address changed before it started."""
    names_by_url = {get_peer_url(replica): replica.name for replica in config.replicas}
    return member.name or names_by_url.get(member.peer_urls[0])


async def remove_member(gateway: EtcdGateway, member_id: int) -> None:
    request = {"ID": str(member_id)}
    await gateway.call_method("cluster/member/remove", request, _REQUEST_TIMEOUT_SECONDS)


async def replace_member(
    gateway: EtcdGateway, config: NodeConfig, address: NodeAddress
) -> dict[str, str]:
    """Give the stopped replica at `address` a new member. Return all peer URLs by member name."""
    try:  # The stopped member may have been the leader, which a late read replaces.
        async with asyncio.timeout(_REQUEST_TIMEOUT_SECONDS):
            await gateway.call_with_resend("kv/range", {"key": PROBE_KEY})
    except TimeoutError:
        raise UnavailableError("its etcd has no leader yet") from None
    for member in await list_members(gateway):
        if get_replica_name(member, config) in (address.name, None):
            await remove_member(gateway, member.id)
    request = {"peerURLs": [get_peer_url(address)]}
    reply = await gateway.call_method("cluster/member/add", request, _REQUEST_TIMEOUT_SECONDS)
    new_id = int(reply["member"]["ID"])
    return {
        address.name if member.id == new_id else f"{member.id:x}": member.peer_urls[0]
        for member in _decode_members(reply)
    }
