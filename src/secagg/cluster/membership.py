"""Changes to etcd's member list, made through the gateway of a voter."""

import asyncio
import contextlib
from collections.abc import Mapping
from pathlib import Path

import msgspec

from secagg.cluster.etcd_process import get_peer_url
from secagg.concurrency import wait_until_cancelled
from secagg.configuration import NodeConfig
from secagg.errors import UnavailableError
from secagg.storage.etcd_gateway import EtcdError, EtcdGateway, Reply

PROMOTION_RETRY_SECONDS = 0.05
ANNOUNCEMENT_TIMEOUT_SECONDS = 0.3


class Member(msgspec.Struct, frozen=True):
    id: int = msgspec.field(name="ID")
    peer_urls: tuple[str, ...] = msgspec.field(name="peerURLs")
    name: str = ""
    """Empty until the member has started."""
    is_learner: bool = msgspec.field(name="isLearner", default=False)


def _decode_members(reply: Reply) -> list[Member]:
    return msgspec.convert(reply["members"], list[Member], strict=False)


async def list_members(gateway: EtcdGateway) -> list[Member]:
    return _decode_members(await gateway.call_method("cluster/member/list", {}, 5.0))


def format_join_flags(peer_urls: Mapping[str, str], cluster_state: str) -> list[str]:
    members = ",".join(f"{name}={url}" for name, url in peer_urls.items())
    return [f"--initial-cluster={members}", f"--initial-cluster-state={cluster_state}"]


async def add_as_learner(gateway: EtcdGateway, config: NodeConfig) -> tuple[int, list[str]]:
    """Replace this replica's member with a new learner. Return its ID and its etcd flags.

    The caller must have established that a quorum runs without this replica, and that no other
    replica is rejoining. etcd allows one learner, so an abandoned one is removed.
    """
    own_url = get_peer_url(config.address)
    names_by_url = {get_peer_url(replica): replica.name for replica in config.replicas}
    for member in await list_members(gateway):
        name = member.name or names_by_url.get(member.peer_urls[0])
        # A member without any name never started and has an address that was since replaced.
        if name in (config.name, None) or member.is_learner:
            await gateway.call_method("cluster/member/remove", {"ID": str(member.id)})
    reply = await gateway.call_method(
        "cluster/member/add", {"peerURLs": [own_url], "isLearner": True}
    )
    learner_id = int(reply["member"]["ID"])
    peer_urls = {
        config.name if member.id == learner_id else f"{member.id:x}": member.peer_urls[0]
        for member in _decode_members(reply)
    }
    return learner_id, format_join_flags(peer_urls, "existing")


async def wait_for_lost_announcement(gateway: EtcdGateway, etcd_directory: Path) -> None:
    """Return if a new learner has installed a snapshot and still does not serve.

    etcd serves once it has applied its own announcement. If that entry arrives inside the
    snapshot, etcd waits for a 6 s timeout before it announces again. A restart is quicker.
    """
    snapshots = etcd_directory / "member" / "snap"
    while not any(snapshots.glob("*.snap")) or any(snapshots.glob("*.snap.db")):
        await asyncio.sleep(PROMOTION_RETRY_SECONDS)
    await asyncio.sleep(ANNOUNCEMENT_TIMEOUT_SECONDS)
    with contextlib.suppress(UnavailableError):
        await gateway.get_status(ANNOUNCEMENT_TIMEOUT_SECONDS)
        await wait_until_cancelled()


async def promote_learner(gateway: EtcdGateway, learner_id: int) -> None:
    """Make the learner a voter as soon as the leader considers it caught up."""
    while True:
        member = next((m for m in await list_members(gateway) if m.id == learner_id), None)
        if member is None:
            raise UnavailableError(f"learner {learner_id:x} was removed before its promotion")
        if not member.is_learner:
            return
        try:
            await gateway.call_method("cluster/member/promote", {"ID": str(learner_id)})
            return
        except EtcdError:
            await asyncio.sleep(PROMOTION_RETRY_SECONDS)


async def update_own_peer_url(gateway: EtcdGateway, config: NodeConfig) -> None:
    """`--force-new-cluster` keeps the stored address, which is wrong on another machine."""
    member_id = (await gateway.get_status()).member_id
    await gateway.call_method(
        "cluster/member/update", {"ID": str(member_id), "peerURLs": [get_peer_url(config.address)]}
    )
