"""Starts an etcd election on demand, so that etcd's own heartbeats can be rare.

etcd finds a dead leader only by its election timeout, which is five heartbeats or more, and has no
request to start an election. So a client whose request is late looks for the leader itself. If it
finds none, it sends one member the Raft message `MsgTimeoutNow`, with which a leader hands over.

Raft permits a campaign at any time, so a wrong decision costs an election and nothing else. If the
message has no effect, the members still elect a leader after their timeout.
"""

import asyncio
import contextlib
import functools
import logging
import ssl
from collections.abc import Collection, Iterable, Mapping
from typing import Any, NoReturn

import aiohttp
import msgspec

from secagg.cluster.etcd_binary import read_etcd_version
from secagg.cluster.etcd_process import get_client_url, get_local_gateway_url, get_peer_url
from secagg.cluster.rebuild_rules import get_majority_size
from secagg.concurrency import (
    get_monotonic_time,
    retry_until_available,
    run_until_first_returns,
    wait_until_cancelled,
)
from secagg.configuration import NodeConfig, format_url
from secagg.errors import UnavailableError
from secagg.storage.etcd_gateway import EtcdGateway, MemberStatus, Reply
from secagg.transport.listeners import resolve_local_host

logger = logging.getLogger(__name__)

PROBE_KEY = b"cluster/probe"
_MIN_LATE_SECONDS = 0.1
_MAX_LATE_SECONDS = 0.6
"""Within these limits, a request is late after twice the duration of the previous one."""
_MIN_STATUS_TIMEOUT_SECONDS = 0.5
_MAX_STATUS_TIMEOUT_SECONDS = 4.0
_MIN_READ_TIMEOUT_SECONDS = 0.1
_PEER_TIMEOUT_SECONDS = 2.0
_START_POLL_SECONDS = 0.03
_CLUSTER_ID_HEADER = "X-Etcd-Cluster-ID"
_TIMEOUT_NOW_TYPE = 14
_INITIAL_TERM = 1
"""Of a new cluster. A member that has seen an election ignores a message of this term."""


def encode_timeout_now(member_id: int, term: int) -> bytes:
    """Return a `raftpb.Message` with its first four fields: `type`, `to`, `from` and `term`."""
    data = bytearray()
    for field_number, value in enumerate((_TIMEOUT_NOW_TYPE, member_id, member_id, term), 1):
        data.append(field_number << 3)
        while value >= 0x80:
            data.append(value & 0x7F | 0x80)
            value >>= 7
        data.append(value)
    return bytes(data)


class ElectingGateway(EtcdGateway):
    """A client of the local etcd member that also replaces a lost etcd leader.

    Use it like `EtcdGateway`. If a request of `call_with_resend` is late and no member has a
    leader, it makes a member campaign.
    """

    def __init__(self, config: NodeConfig, ssl_context: ssl.SSLContext) -> None:
        super().__init__(get_local_gateway_url(config), ssl_context)
        self._name = config.name
        self._gateways = {
            replica.name: EtcdGateway(get_client_url(replica), ssl_context)
            for replica in config.replicas
            if replica.name != config.name
        }
        self._peer_urls = {replica.name: get_peer_url(replica) for replica in config.replicas}
        self._peer_urls[config.name] = format_url(
            resolve_local_host(config.listen_host), config.listen_ports.etcd_peer
        )
        self._late_seconds = _MIN_LATE_SECONDS
        self._election_lock = asyncio.Lock()
        self._campaign_counts: dict[tuple[int, int], int] = {}
        """Only for the last cluster ID and term. A failed campaign changes no reported term."""

    async def call_with_resend(self, method: str, request: Mapping[str, Any]) -> Reply:
        started_at = get_monotonic_time()
        reply = await run_until_first_returns(
            super().call_with_resend(method, request), self._replace_lost_leader_forever()
        )
        seconds = 2 * (get_monotonic_time() - started_at)
        self._late_seconds = min(max(seconds, _MIN_LATE_SECONDS), _MAX_LATE_SECONDS)
        return reply

    async def close(self) -> None:
        await asyncio.gather(super().close(), *(item.close() for item in self._gateways.values()))

    async def _replace_lost_leader_forever(self) -> NoReturn:
        """Each check takes twice as long as the last, in case the members are merely slow."""
        delay_seconds, timeout_seconds = self._late_seconds, _MIN_STATUS_TIMEOUT_SECONDS
        while True:
            await asyncio.sleep(delay_seconds)
            async with self._election_lock:
                with contextlib.suppress(UnavailableError):
                    await self._replace_lost_leader(timeout_seconds)
            delay_seconds = min(2 * delay_seconds, _MAX_STATUS_TIMEOUT_SECONDS)
            timeout_seconds = min(2 * timeout_seconds, _MAX_STATUS_TIMEOUT_SECONDS)

    async def _replace_lost_leader(self, timeout_seconds: float) -> None:
        """A leader stays if it answers, or if any member still reaches it."""
        statuses = await self._collect_statuses(self._peer_urls.keys(), timeout_seconds)
        if not self._is_election_possible(statuses):
            return
        started_at = get_monotonic_time()
        statuses = await self._collect_statuses(statuses.keys(), timeout_seconds)
        round_trip_seconds = get_monotonic_time() - started_at  # On open connections.
        read_seconds = _MIN_READ_TIMEOUT_SECONDS + 3 * round_trip_seconds
        if await self._can_any_member_read(statuses, read_seconds):
            return
        # Another client may have started an election meanwhile.
        latest = await self._collect_statuses(statuses.keys(), timeout_seconds)
        if self._is_election_possible(latest) and _list_leaders(latest) == _list_leaders(statuses):
            await self._start_campaign(latest)

    def _get_gateway(self, name: str) -> EtcdGateway:
        return self._gateways.get(name, self)

    async def _collect_statuses(
        self, names: Iterable[str], timeout_seconds: float
    ) -> dict[str, MemberStatus]:
        """Return those of the members of the local member's cluster that answer, by name."""
        statuses: dict[str, MemberStatus] = {}

        async def fetch_status(name: str) -> None:
            with contextlib.suppress(UnavailableError):
                statuses[name] = await self._get_gateway(name).get_status(timeout_seconds)

        await asyncio.gather(*map(fetch_status, names))
        if (own := statuses.get(self._name)) is None:
            return {}
        return {name: item for name, item in statuses.items() if item.cluster_id == own.cluster_id}

    def _is_election_possible(self, statuses: Mapping[str, MemberStatus]) -> bool:
        has_leader = any(status.leader == status.member_id for status in statuses.values())
        return not has_leader and len(statuses) >= get_majority_size(len(self._peer_urls))

    async def _can_any_member_read(self, names: Iterable[str], timeout_seconds: float) -> bool:
        async def read_key(name: str) -> bool:
            with contextlib.suppress(UnavailableError):
                await self._get_gateway(name).call_method("kv/range", {"key": PROBE_KEY})
                return True
            await wait_until_cancelled()

        reads = (read_key(name) for name in sorted(names))
        return await run_until_first_returns(*reads, asyncio.sleep(timeout_seconds, False))

    async def _start_campaign(self, statuses: Mapping[str, MemberStatus]) -> None:
        """Clients that see the same members send the same message, and only the first counts.

        A member with a shorter log loses, so the members take turns. One that adopts the
        message's term campaigns in the next, whatever its state.
        """
        term = max(status.raft_term for status in statuses.values())
        key = (statuses[self._name].cluster_id, term)
        count = self._campaign_counts.get(key, 0)
        self._campaign_counts = {key: count + 1}
        name = sorted(statuses)[count % len(statuses)]
        status = statuses[name]
        logger.info("etcd has no leader, so the member of %s starts an election", name)
        message = encode_timeout_now(status.member_id, term + 1 + 2 * count)
        await self._send_raft_message(name, status.cluster_id, status.version, message)

    async def wait_for_peer_port(self, name: str) -> tuple[Mapping[str, str], bytes]:
        """Return the headers and the body of the member's list of members."""
        request = functools.partial(self._request_peer_port, name, "GET", "members")
        return await retry_until_available(request, _START_POLL_SECONDS)

    async def start_first_election(self, member_names: Collection[str]) -> None:
        """For a new cluster, whose members serve no client before they have a leader."""
        for name in sorted(member_names, key=lambda name: name == self._name):
            headers, body = await self.wait_for_peer_port(name)
        member_ids = {item.name: item.id for item in msgspec.json.decode(body, type=list[_Member])}
        version = ".".join(map(str, read_etcd_version()))
        message = encode_timeout_now(member_ids[self._name], _INITIAL_TERM)
        with contextlib.suppress(UnavailableError):
            cluster_id = int(headers[_CLUSTER_ID_HEADER], 16)
            await self._send_raft_message(self._name, cluster_id, version, message)

    async def _send_raft_message(
        self, name: str, cluster_id: int, version: str, message: bytes
    ) -> None:
        """etcd takes a request without the version headers for one of etcd 2.0, and refuses it."""
        headers = {
            _CLUSTER_ID_HEADER: f"{cluster_id:x}",
            "X-Server-Version": version,
            "X-Min-Cluster-Version": "3.0.0",
        }
        await self._request_peer_port(name, "POST", "raft", data=message, headers=headers)

    async def _request_peer_port(
        self, name: str, method: str, path: str, **options: Any
    ) -> tuple[Mapping[str, str], bytes]:
        """Return the response's headers and body."""
        url = f"{self._peer_urls[name]}/{path}"
        try:
            async with (
                asyncio.timeout(_PEER_TIMEOUT_SECONDS),
                self._get_session().request(method, url, **options) as response,
            ):
                response.raise_for_status()
                return response.headers, await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise UnavailableError(f"etcd request {url} failed: {error!r}") from None


class _Member(msgspec.Struct, frozen=True):
    id: int
    name: str = ""


def _list_leaders(statuses: Mapping[str, MemberStatus]) -> dict[str, tuple[int, int]]:
    """Return the term and the leader that each member knows."""
    return {name: (status.raft_term, status.leader) for name, status in statuses.items()}
