import http.client
import socket
from urllib.parse import urlsplit

import psutil
import pytest

from secagg.administration.monitoring.report import ExcludedSite
from secagg.administration.queries.client import EncodedManifest
from secagg.dashboard.collector import OrganizationCutOffs, group_cut_offs
from secagg.dashboard.history import MAX_CURVE_POINT_COUNT, VersionHistory
from secagg.errors import ProtocolError
from secagg.protocol import wire
from secagg.protocol.manifest import Manifest
from tests.support.commands import read_error_output
from tests.support.federations import create_small_federation


def test_server_answers_only_reads_with_a_loopback_host(tmp_path, start_dashboard):
    url, process = start_dashboard(create_small_federation(tmp_path).path)

    def send_request(method, path, host="localhost:9000"):
        connection = http.client.HTTPConnection(urlsplit(url).netloc)
        connection.request(method, path, headers={"Host": host})
        with connection.getresponse() as response:
            return response

    assert "default-src 'self'" in send_request("GET", "/").headers["Content-Security-Policy"]
    for host in ("example.test", "localhost.example.test", "127.0.0.1.example.test:80", ""):
        assert send_request("GET", "/api/overview", host).status == 403
    assert send_request("POST", "/api/overview").status == 405
    for path in ("/server.py", "/api/versions/-1", "/api/versions/x", "/api/survivors/7"):
        assert send_request("GET", path).status == 404
    connections = psutil.Process(process.pid).net_connections()
    assert {item.laddr.ip for item in connections if item.status == "LISTEN"} == {"127.0.0.1"}


def test_unusable_directory_and_port_are_errors(tmp_path):
    assert "pass the federation directory" in read_error_output("dashboard", tmp_path)
    create_small_federation(tmp_path)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        assert f"port={port}" in read_error_output("dashboard", tmp_path, "--port", port)


def create_manifest(version, previous=None, **metrics):
    manifest = Manifest(
        version=version,
        previous_digest=previous and previous.digest,
        model=wire.create_blob_ref(0, b""),
        metrics=metrics,
    )
    return EncodedManifest(wire.encode(manifest))


def test_curve_is_bounded_and_keeps_outliers():
    history, values = VersionHistory(), {503: 11.0, 700: float("nan")}
    history.append_versions(
        [create_manifest(version, loss=values.get(version, 1.0)) for version in range(1003)]
    )

    (curve,) = history.curves
    assert len(curve.points) <= MAX_CURVE_POINT_COUNT
    assert [point for point in curve.points if point[2:] != [1, 1, 1]] == [[500, 504, 3, 1, 11]]
    assert curve.points[-1][:2] == [1001, 1002]


def test_history_refuses_a_version_of_another_chain():
    history = VersionHistory()
    history.append_versions([create_manifest(0)])

    with pytest.raises(ProtocolError, match="forked"):
        history.append_versions([create_manifest(1, create_manifest(0, loss=1.0))])
    assert len(history.items) == 1


def test_cut_offs_are_summed_by_organization():
    sites = [
        ExcludedSite("a-1", "a", 3, 1, {"disconnected": 3}),
        ExcludedSite("b-1", "b", 2, 1, {"disconnected": 1, "restarted": 1}),
        ExcludedSite("b-2", "b", 2, 1, {"restarted": 2}),
    ]

    assert group_cut_offs(sites) == [
        OrganizationCutOffs("b", 4, ["b-1", "b-2"], 2, {"restarted": 3, "disconnected": 1}),
        OrganizationCutOffs("a", 3, ["a-1"], 1, {"disconnected": 3}),
    ]
