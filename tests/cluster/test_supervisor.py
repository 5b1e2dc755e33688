"""Process supervision, the environment of etcd and its ports."""

import asyncio
import os
import signal
import ssl

import pytest

from secagg.cluster.etcd_binary import find_etcd, require_etcd
from secagg.cluster.status import read_supervisor_status
from secagg.cluster.supervisor import run_supervisor
from secagg.configuration import format_url
from secagg.errors import ConfigurationError, UnavailableError
from secagg.storage.etcd_gateway import EtcdGateway
from tests.support.replica_group import (
    TIMEOUT_SECONDS,
    close_on_exit,
    create_replicas,
    has_exited,
    start_replicas,
    wait_until,
    wait_until_serving,
)


@pytest.fixture
def replicas(tmp_path):
    with create_replicas(tmp_path) as replicas:
        start_replicas(*replicas)
        yield replicas


@pytest.mark.parametrize(("killed_name", "other_name"), [("etcd", "child"), ("child", "etcd")])
def test_killed_process_is_restarted_alone(replicas, killed_name, other_name):
    replica = replicas[0]
    other_process = replica.find_process(other_name)
    for index in range(3):
        process = replica.find_process(killed_name)
        assert os.getpgid(process.pid) == replica.process.pid
        process.kill()
        wait_until(lambda p=process: replica.find_process(killed_name) not in (p, None), "restart")
        replica.write_value(f"key{index}", b"1")
    assert replica.find_process(other_name) == other_process


@pytest.mark.parametrize(
    ("signal_number", "expected_exit_code"),
    [(signal.SIGINT, 0), (signal.SIGTERM, 0), (signal.SIGKILL, -signal.SIGKILL)],
)
def test_stopped_supervisor_leaves_no_process(replicas, signal_number, expected_exit_code):
    for replica in replicas:
        descendants = replica.list_descendants()
        assert len(descendants) == 2
        replica.process.send_signal(signal_number)
        assert replica.process.wait(TIMEOUT_SECONDS) == expected_exit_code
        wait_until(lambda d=descendants: all(map(has_exited, d)), "the descendants exit")
        assert read_supervisor_status(replica.directory).state == "stopped"
        assert "Traceback" not in replica.log_path.read_text()


def test_single_replica_runs_no_etcd_and_refuses_a_second_supervisor(tmp_path):
    with create_replicas(tmp_path, 1) as (replica,):
        start_replicas(replica)
        with pytest.raises(ConfigurationError, match="already running"):
            asyncio.run(run_supervisor(replica.directory, {}))
        assert len(replica.list_descendants()) == 1
        assert read_supervisor_status(replica.directory).state == "serving"


def test_etcd_does_not_inherit_the_environment(tmp_path):
    with create_replicas(tmp_path) as replicas:
        for replica in replicas:
            replica.start(environment={"ETCD_NAME": "conflicts-with-the-flag"})
        wait_until_serving(*replicas)
        assert "ETCD_NAME" not in replicas[0].find_process("etcd").environ()


def test_every_port_refuses_a_client_without_a_certificate(replicas):
    directory = replicas[0].directory
    ports = directory.config.listen_ports
    context = ssl.create_default_context(cafile=directory.node_ca_path)

    async def read_first_byte(port):
        reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=context)
        try:
            writer.write(b"GET /version HTTP/1.0\r\n\r\n")
            return await reader.read(1)
        except OSError:
            return b""
        finally:
            writer.close()

    all_ports = (ports.etcd_client, ports.etcd_peer, ports.supervisor)
    assert [asyncio.run(read_first_byte(port)) for port in all_ports] == [b""] * 3
    context.load_cert_chain(directory.certificate_path, directory.key_path)
    assert [asyncio.run(read_first_byte(port)) for port in all_ports] == [b"H"] * 3


def test_stopped_member_is_reported_as_unavailable(replicas):
    replicas[0].kill()
    url = format_url("127.0.0.1", replicas[0].directory.config.listen_ports.etcd_client)

    async def get_status():
        async with close_on_exit(EtcdGateway(url, ssl.create_default_context())) as gateway:
            await gateway.get_status()

    with pytest.raises(UnavailableError, match=url):
        asyncio.run(get_status())


def test_etcd_is_found_through_the_variable_before_the_path(tmp_path, monkeypatch):
    monkeypatch.delenv("SECAGG_ETCD", raising=False)
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(ConfigurationError, match="apt-get install etcd-server"):
        require_etcd()
    (tmp_path / "etcd").touch(mode=0o755)
    assert find_etcd() == tmp_path / "etcd"
    monkeypatch.setenv("SECAGG_ETCD", str(tmp_path / "other"))
    with pytest.raises(ConfigurationError, match="not an executable"):
        find_etcd()
    (tmp_path / "other").touch(mode=0o755)
    assert find_etcd() == tmp_path / "other"


@pytest.mark.parametrize("version", ["3.3.25", "3.4.21", "3.5.0", "3.5.5", "3.7.0", "unknown"])
def test_etcd_that_is_replaced_by_an_unsupported_version_is_refused(tmp_path, monkeypatch, version):
    path = tmp_path / "etcd"
    monkeypatch.setenv("SECAGG_ETCD", str(path))

    def install_etcd(version):
        new_path = tmp_path / version
        new_path.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
        new_path.chmod(0o755)
        new_path.replace(path)

    for supported_version in ("3.4.22", "3.5.6", "3.6.0"):
        install_etcd(supported_version)
        assert require_etcd() == path
    install_etcd(version)
    with pytest.raises(ConfigurationError, match=f"etcd Version: {version}"):
        require_etcd()
