"""Every route of the site port with every role, on a running node."""

import asyncio
import re
from unittest import mock

import pytest

from secagg.coordinator.worker import main as worker_main
from secagg.coordinator.worker.permissions import ROLES_BY_ROUTE
from secagg.protocol.jobs import get_job_path
from secagg.protocol.operations import ChangeSettings
from secagg.protocol.wire import encode
from tests.integration import test_jobs
from tests.integration.base_case import SITE_A
from tests.integration.deployment import Deployment
from tests.integration.test_limits import format_request, get_http_status
from tests.support.commands import read_json_output

FORBIDDEN, BAD_REQUEST = 403, 400
PATH_VALUES = {"part": "model", "task_id": "00" * 16, "digest": "00" * 32, "run": "00" * 32}


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    with Deployment(tmp_path_factory.mktemp("permissions") / "federation") as deployment:
        test_jobs.create_job(deployment)
        yield deployment


def get_directory(deployment, role):
    if role == "operator":
        return deployment.federation.operator_directory
    return deployment.get_site_directory(SITE_A)


def send_request(deployment, role, method, path, body=b""):
    request = format_request(f"{method} {path}", f"Content-Length: {len(body)}") + body
    return get_http_status(get_directory(deployment, role), request)


def list_served_routes():
    """Return the routes with which a worker starts its site port."""
    with (
        mock.patch.object(worker_main, "serve_forever", mock.Mock()) as serve_forever,
        mock.patch.object(worker_main, "run_until_first_returns", mock.AsyncMock()),
        mock.patch.object(worker_main, "ServerCredentials"),
        mock.patch.object(worker_main, "IngestClient"),
        mock.patch("secagg.coordinator.worker.queries.CatchUpCache"),
    ):
        asyncio.run(worker_main.run_worker(mock.MagicMock()))
    routes = serve_forever.call_args.args[0]
    return {(route.method, re.sub(r":[^}]*}", "}", route.path)) for route in routes}


def test_table_has_exactly_the_served_routes():
    routes = {(method, path.replace("/jobs/{job}", "")) for method, path in list_served_routes()}

    assert routes == ROLES_BY_ROUTE.keys()


@pytest.mark.parametrize("role", ["site", "operator"])
def test_each_route_refuses_exactly_the_roles_that_it_omits(deployment, role):
    served_routes, actual, expected = list_served_routes(), {}, {}
    for (method, path), roles in ROLES_BY_ROUTE.items():
        for template in {path, get_job_path("{job}", path)}:
            if (method, template) in served_routes:
                values = PATH_VALUES | {"job": test_jobs.JOB}
                url = template.format(version=0, base=0, **values)
                actual[method, url] = send_request(deployment, role, method, url) == FORBIDDEN
                expected[method, url] = role not in roles

    assert actual == expected


@pytest.mark.parametrize("path", ["/v1/ledger", "/v1/jobs/second/ledger", "/v1/%6cedger"])
@pytest.mark.parametrize("method", ["GET", "HEAD"])
def test_only_an_operator_reads_the_ledger(deployment, method, path):
    assert send_request(deployment, "site", method, path) == FORBIDDEN
    assert send_request(deployment, "operator", method, path) == 200


@pytest.mark.parametrize("route", ["vote", "records", "metrics", "ledger"])
def test_task_id_selects_no_route_of_the_leader(deployment, route):
    path = f"/v1/tasks/..%2F{route}%23/outcome"

    assert send_request(deployment, "site", "GET", path) == BAD_REQUEST


def test_operator_cannot_name_another_sender(deployment):
    status = deployment.get_status()
    body = encode(ChangeSettings(status.settings, ("paused",), token=status.command_token))
    forged_path = "/v1/tasks/..%2Fcommands%3Foperator=bob&key=0%23/cancel"

    assert send_request(deployment, "operator", "POST", forged_path, body) == BAD_REQUEST
    assert send_request(deployment, "operator", "POST", "/v1/commands?operator=bob", body) == 200
    records = read_json_output("audit", deployment.path)
    assert {record["operator"] for record in records} == {"operator"}
