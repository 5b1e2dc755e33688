"""etcd, behind its command line and its JSON gateway.

It models what the supervisor depends on: clusters by token, member IDs and lists, the checks at a
start, elections, and proposals that outlive their sender. Raft itself is not simulated: a cluster
has one committed log, which a member copies whenever it reaches the leader. That is exact as long
as no member ID starts twice or on a used directory, so either is a violation.
"""

import asyncio
import base64
import signal
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
from aiohttp import web
from cryptography import x509

from secagg.cluster.election import encode_timeout_now
from tests.deterministic.checker import require

VERSION = (3, 5, 30)
_TICK_SECONDS = 0.1
_REQUEST_TIMEOUT_SECONDS = 6.0
_NOT_FOUND, _FAILED_PRECONDITION, _UNAVAILABLE = 5, 9, 14


class _RequestError(Exception):
    """Its arguments are the gRPC code and the message."""


@dataclass(eq=False)
class _Request:
    origin: "Member"
    operation: object
    future: asyncio.Future
    is_write: bool
    leader: "Member | None" = None
    """The member whose log has it, until it is applied."""
    outcome: object = None


class Member:
    """One run of an etcd process."""

    def __init__(self, cluster, member_id, host, flags, peer_urls):
        self.cluster, self.id, self.host, self.flags = cluster, member_id, host, flags
        self.loop = asyncio.get_running_loop()
        self.peer_urls = peer_urls
        """Its own view of the member list, by ID."""
        self.log_index = self.leader_id = self.term = 0
        self.contact_time = self.loop.scheduler.now
        self.is_ready = asyncio.Event()
        """etcd serves clients only after the cluster has committed its name."""
        self.revoked_serial_numbers = {
            entry.serial_number
            for entry in x509.load_der_x509_crl(Path(flags["peer-crl-file"]).read_bytes())
        }
        """As of its start. An open connection of any other key may still exist."""

    @property
    def is_running(self):
        return self.loop.is_alive and self.loop._blocked_until <= self.loop.scheduler.now

    def draw_election_seconds(self):
        factor = 1 + self.loop.scheduler.generator.random()
        return factor * int(self.flags["election-timeout"]) / 1000


class Cluster:
    def __init__(self, service, token, peer_urls):
        self._service, self._network = service, service.network
        self._scheduler = service.network.scheduler
        self.token, self.peer_urls, self.names = token, peer_urls, {}
        self.id = min(peer_urls)
        self.members, self.started_ids, self.records = [], set(), {}
        self.leader, self.term, self.log_index, self.revision = None, 1, 0, 1
        self._election_time = None
        self._requests = []
        self._is_ticking = False

    def add_member(self, member):
        self.members.append(member)
        self.started_ids.add(member.id)
        if not self._is_ticking:
            self._is_ticking = True
            self._scheduler.call_later(_TICK_SECONDS, self._tick)

    def _is_connected(self, first, second):
        is_connected = self._network.is_connected(first.host, second.host)
        return is_connected and first.is_running and second.is_running

    def _list_followers(self, member):
        voters = (item for item in self.members if item.id in self.peer_urls)
        return [item for item in voters if self._is_connected(member, item)]

    def _has_quorum(self, member):
        is_voter = member is not None and member.id in self.peer_urls
        return is_voter and 2 * len(self._list_followers(member)) > len(self.peer_urls)

    def _list_candidates(self):
        current = (item for item in self.members if item.log_index == self.log_index)
        return list(filter(self._has_quorum, current))

    def _tick(self):
        self.members = [item for item in self.members if item.loop.is_alive]
        self._is_ticking = bool(self.members)
        if self._is_ticking:
            self._scheduler.call_later(_TICK_SECONDS, self._tick)
            self._update_leader()
            self._replicate_log()

    def _update_leader(self):
        now = self._scheduler.now
        if self._has_quorum(self.leader):
            self._election_time = None
        elif self._election_time is None:
            self._election_time = now + self.members[0].draw_election_seconds() * (self.term > 1)
        elif now >= self._election_time:
            self._election_time = None
            self._elect_leader(self._list_candidates())
        for member in self.members:
            if member.leader_id and now - member.contact_time > member.draw_election_seconds():
                member.leader_id = 0
            if member.id not in self.peer_urls and any(
                member.id not in item.peer_urls for item in self._list_followers(member)
            ):
                member.loop.process.exit(0)

    def _elect_leader(self, candidates):
        """An uncommitted entry may be in the new leader's log, or be overwritten."""
        generator = self._scheduler.generator
        self.leader = generator.choice(candidates) if candidates else None
        if self.leader is not None:
            self.term += 1
            for request in [item for item in self._requests if item.leader and not item.outcome]:
                if request.is_write and generator.random() < 0.5:
                    request.leader = self.leader
                else:
                    self._requests.remove(request)

    def transfer_leadership(self, member):
        if member is self.leader:
            self._elect_leader([item for item in self._list_candidates() if item is not member])

    def move_leader(self, member, target_id):
        """The leader keeps its role unless the target is connected, and has its whole log."""
        if member is not self.leader:
            raise _RequestError(_FAILED_PRECONDITION, "etcdserver: not leader")
        followers = self._list_followers(member)
        targets = [
            item for item in self._list_candidates() if item.id == target_id and item in followers
        ]
        if not targets:
            raise _RequestError(_UNAVAILABLE, "etcdserver: request timed out, leader transfer")
        self._elect_leader(targets)
        return {}

    def start_campaign(self, member, term):
        """The effect of `MsgTimeoutNow`. A member that cannot win still deposes the leader."""
        if term >= self.term:
            self.term = term
            self._elect_leader([item for item in self._list_candidates() if item is member])

    def _replicate_log(self):
        leader = self.leader
        if leader is None:
            return
        for request in self._requests:
            if request.leader is None and self._is_connected(request.origin, leader):
                request.leader = leader
        for request in self._requests:
            if request.leader is leader and not request.outcome and self._has_quorum(leader):
                followers = self._list_followers(leader)
                self._apply_request(request)
                self._update_followers(followers)
        if self._has_quorum(leader):
            self._update_followers(self._list_followers(leader))
        for request in [item for item in self._requests if item.outcome]:
            if request.origin.log_index >= request.outcome[0] or not request.origin.loop.is_alive:
                self._requests.remove(request)
                request.origin.loop.call_soon(_set_outcome, request.future, request.outcome[1])

    def _apply_request(self, request):
        self.log_index += request.is_write
        try:
            request.outcome = (self.log_index, request.operation())
        except _RequestError as error:
            request.outcome = (self.log_index, error)

    def _update_followers(self, followers):
        for member in followers:
            member.log_index, member.peer_urls = self.log_index, dict(self.peer_urls)
            member.leader_id, member.term = self.leader.id, self.term
            member.contact_time = self._scheduler.now
            if not member.is_ready.is_set():
                self.names[member.id] = member.flags["name"]
                member.is_ready.set()

    async def submit_request(self, member, operation, *, is_write):
        request = _Request(member, operation, member.loop.create_future(), is_write)
        self._requests.append(request)
        delay_seconds = 4 * member.host.latency * (1 + self._scheduler.generator.random())
        self._scheduler.call_later(delay_seconds, self._replicate_log)
        try:
            async with asyncio.timeout(_REQUEST_TIMEOUT_SECONDS):
                return await request.future
        except TimeoutError:
            raise _RequestError(_UNAVAILABLE, "etcdserver: request timed out") from None
        finally:
            if request.leader is None and request in self._requests:
                self._requests.remove(request)

    def read_record(self, request):
        if (record := self.records.get(request["key"])) is None:
            return {}
        return {"kvs": [{"value": record[0], "mod_revision": str(record[1])}]}

    def write_record(self, request):
        self.revision += 1
        self.records[request["key"]] = (request.get("value", ""), self.revision)
        return {}

    def run_transaction(self, request):
        (comparison,), (success,) = request["compare"], request["success"]
        if self.records.get(comparison["key"], ("", 0))[1] != comparison["mod_revision"]:
            return {}
        self.write_record(success["request_put"])
        self._service.on_commit(self, base64.b64decode(success["request_put"]["value"]))
        return {"succeeded": True, "header": {"revision": str(self.revision)}}

    def describe_members(self, peer_urls):
        members = [
            {"ID": str(key), "peerURLs": [url], "name": self.names.get(key, "")}
            for key, url in peer_urls.items()
        ]
        return {"members": members}

    def add_peer(self, request):
        (url,) = request["peerURLs"]
        if url in self.peer_urls.values():
            raise _RequestError(_FAILED_PRECONDITION, "etcdserver: Peer URLs already exists")
        self.peer_urls[member_id := self._service.create_member_id()] = url
        return {"member": {"ID": str(member_id)}} | self.describe_members(self.peer_urls)

    def remove_peer(self, request):
        if self.peer_urls.pop(int(request["ID"]), None) is None:
            raise _RequestError(_NOT_FOUND, "etcdserver: member not found")
        return {}


def _set_outcome(future, outcome):
    if not future.done():
        (future.set_exception if isinstance(outcome, Exception) else future.set_result)(outcome)


class EtcdService:
    """Every etcd process and cluster of one simulation."""

    def __init__(self, network, on_commit):
        """`on_commit` gets the cluster and the value of each successful transaction."""
        self.network, self.on_commit = network, on_commit
        self.clusters, self.members_by_host = {}, {}
        self.broken_hosts = set()
        """etcd exits at once on these."""

    def create_member_id(self):
        return 2**32 + next(self.network.scheduler.serial_numbers)

    def find_member(self, host):
        member = self.members_by_host.get(host)
        return member if member and member.loop.is_alive else None

    async def run_process(self, host, arguments):
        flags = dict(item.removeprefix("--").partition("=")[::2] for item in arguments)
        directory = Path(flags["data-dir"])
        require(not any(directory.iterdir()), f"etcd: {host} starts on a used directory")
        await asyncio.sleep(self.network.scheduler.generator.uniform(0.02, 0.2))
        if host in self.broken_hosts or host.disk.full_until > self.network.scheduler.now:
            return 1
        (directory / "member").write_bytes(b"1")
        if (member := self._start_member(host, flags)) is None:
            return 1
        self.members_by_host[host] = member

        def stop_member():
            member.cluster.transfer_leadership(member)
            member.loop.process.exit(-signal.SIGTERM)

        member.loop.process.signal_handlers[signal.SIGTERM] = stop_member
        server = web.Server(lambda request: _answer_request(member, request), access_log=None)
        peer_server = web.Server(lambda request: _answer_peer(member, request), access_log=None)
        await asyncio.gather(
            self.network.accept_forever(urlsplit(flags["listen-client-urls"]).port, server),
            self.network.accept_forever(urlsplit(flags["listen-peer-urls"]).port, peer_server),
        )

    def _start_member(self, host, flags):
        urls = [item.partition("=")[2] for item in flags["initial-cluster"].split(",")]
        token = flags["initial-cluster-token"]
        if flags["initial-cluster-state"] == "new":
            if token not in self.clusters:
                peer_urls = {self.create_member_id(): url for url in urls}
                self.clusters[token] = Cluster(self, token, peer_urls), dict(peer_urls)
            cluster, peer_urls = self.clusters[token]
            require(sorted(urls) == sorted(peer_urls.values()), "etcd: one token, two clusters")
        else:  # The first peer that answers supplies the cluster's ID and the member's own.
            hosts = (self.network.machines_by_host[urlsplit(url).hostname] for url in sorted(urls))
            reachable = (item for item in hosts if self.network.is_connected(host, item))
            peers = filter(None, map(self.find_member, reachable))
            peer = next((item for item in peers if item.is_running), None)
            if peer is None or sorted(peer.peer_urls.values()) != sorted(urls):
                return None
            cluster, peer_urls = peer.cluster, peer.peer_urls
        own_url = flags["initial-advertise-peer-urls"]
        member_id = next(key for key, url in peer_urls.items() if url == own_url)
        is_reused = member_id in cluster.started_ids and member_id in cluster.peer_urls
        require(not is_reused, f"etcd: {host} starts again under a member ID that has voted")
        cluster.add_member(member := Member(cluster, member_id, host, flags, dict(peer_urls)))
        return member


async def _answer_peer(member, request):
    cluster = member.cluster
    headers = {"X-Etcd-Cluster-ID": f"{cluster.id:x}"}
    if request.path == "/members":
        members = [{"id": member.id, "name": member.flags["name"]}]
        return web.json_response(members, headers=headers)
    if request.headers["X-Etcd-Cluster-ID"] != headers["X-Etcd-Cluster-ID"]:
        return web.Response(status=412)
    term_bytes = (await request.read()).removeprefix(encode_timeout_now(member.id, 0)[:-1])
    term = sum((byte & 0x7F) << 7 * index for index, byte in enumerate(term_bytes))
    cluster.start_campaign(member, term)
    return web.Response(status=204)


async def _answer_request(member, request):
    body = await request.read()
    await member.is_ready.wait()
    try:
        reply = await _run_method(member, request.path, msgspec.json.decode(body or b"{}"))
    except _RequestError as error:
        return web.json_response({"code": error.args[0], "message": error.args[1]}, status=503)
    header = {"member_id": member.id, "revision": member.cluster.revision, "raft_term": member.term}
    header["cluster_id"] = member.cluster.id
    header = {key: str(value) for key, value in header.items()} | reply.get("header", {})
    return web.Response(body=msgspec.json.encode(reply | {"header": header}))


async def _run_method(member, path, request):
    cluster = member.cluster
    match path.removeprefix("/v3/"):
        case "/version":
            return {"etcdcluster": f"{VERSION[0]}.{VERSION[1]}.0"}
        case "maintenance/status":
            return {"leader": str(member.leader_id), "raftTerm": str(member.term)}
        case "maintenance/transfer-leadership":
            return cluster.move_leader(member, int(request["targetID"]))
        case "cluster/member/list":
            return cluster.describe_members(member.peer_urls)
        case method:
            operation = {
                "kv/range": cluster.read_record,
                "kv/put": cluster.write_record,
                "kv/txn": cluster.run_transaction,
                "kv/compaction": lambda request: {},
                "cluster/member/add": cluster.add_peer,
                "cluster/member/remove": cluster.remove_peer,
            }[method]
    return await cluster.submit_request(
        member, lambda: operation(request), is_write=method != "kv/range"
    )
