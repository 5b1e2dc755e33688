"""A replica counts as complete only after it has shown that it holds every file."""

import asyncio
from unittest import mock

import pytest
from aiohttp import web
from msgspec.structs import replace

from secagg.administration.control.remaining_copies import (
    _check_archive,
    check_remaining_copies,
    list_unconfirmed_files,
)
from secagg.administration.monitoring.report import collect_report
from secagg.errors import ConfigurationError, UnavailableError
from secagg.protocol.messages import Endpoint
from secagg.protocol.storage_status import RepairStatus
from secagg.protocol.verdict import ProblemCode
from secagg.protocol.wire import encode
from tests.support.federations import create_small_federation
from tests.support.mock_replica import MockReplica, run_operation


class ReportingReplica(MockReplica):
    async def handle_request(self, request):
        if request.path == "/v1/attempts":
            return web.Response(body=encode([]))
        return await super().handle_request(request)


def create_status(checked_version_count, *incomplete_versions, missing_files=()):
    return RepairStatus(incomplete_versions, 0, checked_version_count, missing_files)


@pytest.mark.parametrize(
    ("statuses", "expected"),
    [
        ([], ["version(s) 0 to 5"]),
        ([create_status(6)], []),
        ([create_status(2), create_status(4, 0, 3)], ["version(s) 3 to 5"]),
        ([create_status(6, 1), create_status(6, 2)], []),
        ([create_status(6, missing_files=("roster a",)), create_status(0)], ["roster a"]),
        ([create_status(6, missing_files=("roster a",)), create_status(1)], []),
    ],
)
def test_files_that_no_replica_has_confirmed(statuses, expected):
    assert list_unconfirmed_files(5, statuses) == expected


@pytest.mark.parametrize("is_reported", [False, True])
def test_unknown_storage_is_a_problem_and_confirms_no_copy(tmp_path, is_reported):
    federation = create_small_federation(tmp_path, replica_count=3)
    replicas = [ReportingReplica(node) for node in federation.node_directories[:2]]
    replicas[0].repair = create_status(1) if is_reported else None
    replicas[1].repair = create_status(1)

    def check_without_second_replica():
        return run_operation(
            federation,
            replicas,
            lambda client: check_remaining_copies(client, "replica-2"),
            60 if is_reported else 5,
        )

    report = run_operation(
        federation, replicas[:1], lambda client: collect_report(client, tmp_path)
    )

    codes = [problem.code for problem in report.problems]
    assert (ProblemCode.STORAGE_UNKNOWN in codes) != is_reported
    if is_reported:
        assert check_without_second_replica()
    else:
        with pytest.raises(ConfigurationError, match=r"holds version\(s\) 0, and nothing"):
            check_without_second_replica()


def test_refusal_names_accept_loss_for_a_discarded_version(tmp_path):
    federation = create_small_federation(tmp_path, replica_count=3)
    replica = ReportingReplica(federation.node_directories[0])
    replica.repair = create_status(1)

    async def check_after_restore(client):
        client.watermark.record_version(2)
        return await check_remaining_copies(client, "replica-3")

    with pytest.raises(ConfigurationError, match=r"has seen version 2; .*`secagg accept-loss`"):
        run_operation(federation, [replica], check_after_restore, 5)


@pytest.mark.parametrize(
    ("first_versions", "second_versions", "expected"),
    [
        (range(32), (), []),
        (range(1, 32), None, ["version(s) 0"]),
        (range(24), range(20, 32), []),
        (None, range(32), []),
        (None, (), ["version(s) 0 to 31"]),
    ],
)
def test_archived_version_counts_once_a_replica_has_read_it(
    first_versions, second_versions, expected
):
    """A replica with the value None does not answer."""
    held_versions, read_versions = {"first": first_versions, "second": second_versions}, []

    async def is_version_held(endpoint, version, timeout_seconds):
        if held_versions[endpoint.name] is None:
            raise UnavailableError("the replica has stopped")
        read_versions.extend({version}.intersection(held_versions[endpoint.name]))
        return version in held_versions[endpoint.name]

    client = mock.Mock(is_version_held=is_version_held)
    client.directory.config.endpoints = [Endpoint(name, "localhost", 1) for name in held_versions]
    status = replace(create_status(48), archive=mock.Mock(archived_groups=((0, 2),)))
    statuses = dict.fromkeys(held_versions, status)

    asyncio.run(_check_archive(client, 47, statuses))

    assert list_unconfirmed_files(47, [*statuses.values()]) == expected
    assert len(read_versions) == len(set(read_versions))
