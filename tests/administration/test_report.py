import pytest
from aiohttp import web

from secagg.administration.authority.nodes import add_aggregator, recreate_node
from secagg.administration.authority.record import read_authority_state
from secagg.administration.monitoring.report import (
    collect_report,
    count_exclusions,
    group_exclusions,
)
from secagg.cli.status import _print_summary
from secagg.identity.revocations import store_revocations
from secagg.protocol import wire
from secagg.protocol.operations import Exclusion
from tests.protocol.membership_fixtures import Membership
from tests.support.attempt_records import create_record
from tests.support.federations import create_small_federation
from tests.support.mock_replica import MockReplica, run_operation


def test_site_that_fails_now_precedes_dropouts_and_earlier_failures():
    records = [create_record(number, {Exclusion.TRAINING_FAILED: [0, 2]}) for number in (1, 2, 3)]
    records.append(create_record(4, {Exclusion.DISCONNECTED: [1, 2], Exclusion.OUTLIER: [19]}))

    sites = count_exclusions(records, Membership(20, 3).roster)

    assert [(site.site_id, site.count, site.last_attempt) for site in sites] == [
        ("site-19", 1, 4),
        ("site-2", 4, 4),
        ("site-1", 1, 4),
        ("site-0", 3, 3),
    ]


def test_groups_with_a_bug_precede_dropouts():
    record = create_record(4, {Exclusion.DISCONNECTED: [1], Exclusion.OUTLIER: [19, 20]})

    groups = group_exclusions(record, Membership(20, 3).roster)

    assert [(group.reason, group.site_ids) for group in groups] == [
        ("outlier", ["site-19"]),
        ("disconnected", ["site-1"]),
    ]


def test_directory_of_a_replaced_node_is_not_reported(tmp_path):
    federation = create_small_federation(tmp_path / "federation")
    add_aggregator(federation.path, "replaced")
    recreate_node(federation.path, "replaced", tmp_path / "successor")
    entries = read_authority_state(federation.authority_path).signed_revocations
    store_revocations(federation.operator_directory.revocation_directory, entries)

    report = run_operation(
        federation, [], lambda client: collect_report(client, federation.path), 0
    )

    assert [node.name for node in report.nodes if node.certificate_expiry] == ["replica-1"]


def test_unreadable_node_directory_is_reported_as_unknown(tmp_path):
    federation = create_small_federation(tmp_path / "federation")
    (federation.node_directories[0].path / "node.json").write_bytes(bytes(512))

    report = run_operation(
        federation, [], lambda client: collect_report(client, federation.path), 0
    )

    [node] = report.nodes
    assert node.supervisor.startswith("unknown: ") and "node.json" in node.supervisor


def test_head_digest_belongs_to_the_head_version_after_a_publication(tmp_path):
    federation = create_small_federation(tmp_path / "federation")

    class PublishingReplica(MockReplica):
        async def handle_request(self, request):
            if request.path != "/v1/attempts":
                return await super().handle_request(request)
            self.publish_version(b"model")
            return web.Response(body=wire.encode([]))

    replica = PublishingReplica(federation.node_directories[0])
    report = run_operation(
        federation, [replica], lambda client: collect_report(client, federation.path)
    )

    assert report.head_digest == wire.compute_digest(replica.manifests[report.head_version]).hex()


@pytest.mark.parametrize("failing_path", ["/v1/rosters", "/v1/attempts"])
def test_failed_read_after_the_leaders_answer_is_not_reported_as_no_leader(
    tmp_path, capsys, failing_path
):
    federation = create_small_federation(tmp_path / "federation")

    class FailedDiskReplica(MockReplica):
        async def handle_request(self, request):
            if not request.path.startswith(failing_path):
                return await super().handle_request(request)
            return web.json_response({"code": "unavailable", "message": "disk error"}, status=503)

    replica = FailedDiskReplica(federation.node_directories[0])
    report = run_operation(
        federation, [replica], lambda client: collect_report(client, federation.path), 5
    )
    _print_summary(report)

    assert report.leader == "replica-1" and "disk error" in report.error
    assert {problem.code for problem in report.problems} == {"storage_unknown"}
    assert report.verdict == "stalled"
    assert "None" not in capsys.readouterr().out


def test_damaged_authority_is_one_problem_of_the_report(tmp_path):
    federation = create_small_federation(tmp_path / "federation")
    (federation.authority_path / "state.bin").write_bytes(b"truncated")

    report = run_operation(
        federation, [], lambda client: collect_report(client, federation.path), 0
    )

    assert report.verdict == "stalled"
    assert any("cannot read the authority's state" in item for item in report.warnings)
