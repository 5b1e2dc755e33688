"""Compaction, a full quota, a slow disk and forwarded ports, on real etcd members."""

import asyncio
import contextlib
import os
import shutil
import threading

import pytest

from secagg.administration.authority.ports import allocate_loopback_address
from secagg.storage.etcd_gateway import EtcdError
from tests.support.replica_group import (
    create_replicas,
    kill_replicas,
    start_replicas,
    wait_until,
    wait_until_serving,
)


def test_history_is_compacted(tmp_path):
    async def overwrite_key(gateway):
        replies = [await gateway.call_method("kv/put", {"key": b"data/key"}) for _ in range(100)]
        return [reply["header"]["revision"] for reply in replies]

    async def is_compacted(gateway):
        try:
            await gateway.call_method("kv/range", {"key": b"data/key", "revision": revisions[0]})
        except EtcdError as error:
            return "compacted" in str(error)
        return False

    with create_replicas(tmp_path) as replicas:
        start_replicas(*replicas)
        replicas[0].write_value("key", b"1")
        revisions = replicas[0].call_gateway(overwrite_key)
        wait_until(lambda: replicas[1].call_gateway(is_compacted), "the history is compacted")
        assert replicas[1].read_value("key") == b"1"


def test_writes_resume_after_the_quota_is_exceeded(tmp_path):
    async def fill_database(gateway):
        for _ in range(5000):
            try:
                await gateway.call_method("kv/put", {"key": b"key", "value": os.urandom(200_000)})
            except EtcdError as error:
                if "space exceeded" in str(error):
                    return True
        return False

    preamble = "import secagg.cluster.etcd_process as module; module.QUOTA_BYTES = 8 << 20"
    with create_replicas(tmp_path) as replicas:
        for replica in replicas:
            replica.start(preamble=preamble)
        wait_until_serving(*replicas)
        assert replicas[0].call_gateway(fill_database)
        for replica in replicas:
            replica.write_value(replica.path.name, os.urandom(200_000))


def kill_under_quota_alarm(replicas):
    async def raise_alarm(gateway):
        member_id = (await gateway.get_status()).member_id
        alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": str(member_id)}
        return await gateway.call_method("maintenance/alarm", alarm)

    start_replicas(*replicas)
    assert replicas[0].call_gateway(raise_alarm)["alarms"]
    kill_replicas(*replicas)


def test_replicas_serve_after_a_restart_under_the_quota_alarm(tmp_path):
    with create_replicas(tmp_path) as replicas:
        kill_under_quota_alarm(replicas)
        start_replicas(*replicas)
        replicas[0].write_value("key", b"1")


def test_restarted_majority_serves_although_a_ledger_scan_outlasts_its_request(tmp_path):
    preamble = (
        "import pathlib, time; from secagg.storage.ledger.directory import LedgerDirectory as C\n"
        f"marker, read = pathlib.Path({str(tmp_path / 'slow')!r}), C.read_entry\n"
        "C.read_entry = lambda *arguments: time.sleep(2 * marker.exists()) or read(*arguments)"
    )
    with create_replicas(tmp_path) as replicas:
        start_replicas(*replicas, preamble=preamble)
        replicas[0].write_value("key", b"1")
        (tmp_path / "slow").touch()
        kill_replicas(*replicas[1:])
        start_replicas(*replicas[1:])
        assert replicas[1].read_value("key") == b"1"


@pytest.mark.skipif(not shutil.which("strace"), reason="strace delays the system calls")
def test_cluster_makes_progress_when_every_fsync_takes_a_second(tmp_path):
    strace = [
        "strace",
        "-f",
        "-qq",
        "--seccomp-bpf",
        "-o",
        os.devnull,
        "-e",
        "trace=fdatasync,fsync",
    ]
    strace += ["-e", "inject=fdatasync,fsync:delay_enter=1000000"]
    with create_replicas(tmp_path) as replicas:
        start_replicas(*replicas)
        for replica in replicas:
            replica.kill()
        for replica in replicas:
            replica.start(command_prefix=strace)
        for index, replica in enumerate(replicas):
            replica.write_value(f"key{index}", b"1")
        wait_until_serving(*replicas)


@contextlib.contextmanager
def forward_ports(target_by_port):
    async def copy_stream(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                writer.write(data)

    async def forward_connection(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            target = target_by_port[writer.get_extra_info("sockname")[1]]
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target)
            await asyncio.gather(
                copy_stream(reader, target_writer), copy_stream(target_reader, writer)
            )

    async def serve_ports():
        async with contextlib.AsyncExitStack() as stack:
            for port in target_by_port:
                server = await asyncio.start_server(forward_connection, "127.0.0.1", port)
                stack.callback(server.close)
            await asyncio.to_thread(stop_requested.wait)

    stop_requested = threading.Event()
    thread = threading.Thread(target=asyncio.run, args=(serve_ports(),))
    thread.start()
    try:
        yield
    finally:
        stop_requested.set()
        thread.join()


def test_replica_rejoins_when_listen_ports_differ_from_advertised_ports(tmp_path):
    with create_replicas(tmp_path) as replicas:
        target_by_port = {}
        for replica in replicas:
            listen_ports = allocate_loopback_address("listen").ports
            replica.update_config(listen_ports=listen_ports)
            ports = replica.directory.config.address.ports
            for field in ("core", "supervisor", "etcd_client", "etcd_peer"):
                target_by_port[getattr(ports, field)] = getattr(listen_ports, field)
        with forward_ports(target_by_port):
            start_replicas(*replicas)
            replicas[0].write_value("key", b"1")
            replicas[0].kill()
            replicas[0].wipe_disk()
            start_replicas(replicas[0])
            assert replicas[0].read_value("key") == b"1"
