"""The monitoring port of real nodes, read as Prometheus and a load balancer read it."""

import json
import re
import socket
import subprocess
from pathlib import Path

import msgspec
import pytest
from prometheus_client.parser import text_string_to_metric_families

from secagg.configuration import NodeDirectory
from secagg.coordinator.core.metrics import AttemptCounters
from secagg.errors import ConfigurationError
from secagg.protocol.operations import AbortReason, AttemptRecord, Exclusion
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.settings import Settings
from secagg.protocol.wire import create_blob_ref, pack_indexes
from secagg.simulation.nodes.local_cluster import LocalCluster
from tests.support.commands import COMMAND, run_command
from tests.support.federations import create_small_federation
from tests.support.monitoring import fetch_page
from tests.support.replica_group import wait_until
from tests.support.votes import wait_for_all_votes

RULES_PATH = Path(__file__).parents[2] / "deploy" / "secagg.rules.yml"
TRAINER = """
from secagg import TrainResult

def train(model, context):
    if context.site_id.endswith("4"):
        raise ValueError
    return TrainResult({"weight": model["weight"] + 1}, 10, {"loss": 0.25})
"""


def fetch_metrics(node):
    """Keys are the name without its prefix, followed by the label values."""
    return {
        " ".join([sample.name.removeprefix("secagg_"), *sample.labels.values()]): sample.value
        for family in text_string_to_metric_families(fetch_page(node, "/metrics")[1])
        for sample in family.samples
    }


def wait_for_metrics(node, expected):
    wait_until(lambda: expected.items() <= fetch_metrics(node).items(), f"metrics are {expected}")


def wait_for_readiness(node, expected_status):
    wait_until(lambda: fetch_page(node, "/readyz")[0] == expected_status, "the readiness changes")


def list_unknown_series(rules, metrics):
    """Return the metrics and label values in the expressions of `rules` that `metrics` lacks."""
    expressions = " ".join(re.findall(r"expr: (.*)", rules))
    selectors = re.findall(r'secagg_(\w+)(?:\{\w+!?="(\w+)"\})?', expressions)
    assert selectors
    known_series = {*metrics, *(key.split()[0] for key in metrics)}
    series = (" ".join(selector).strip() for selector in selectors)
    return [item for item in series if item not in known_series]


def edit_config(node, edit):
    config = json.loads(node.config_path.read_text())
    edit(config)
    node.config_path.write_text(json.dumps(config))


def test_every_node_reports_rounds_failover_and_quorum_loss(tmp_path):
    settings = {"min_survivors": 3, "max_versions": 2, "back_to_back": True, "round_seconds": 60}
    federation = create_small_federation(tmp_path / "f", replica_count=3, settings=settings)
    (tmp_path / "trainer.py").write_text(TRAINER)
    run_command("aggregator", "add", federation.path)
    with LocalCluster(federation.path) as cluster:
        cluster.start_all_nodes()
        nodes = list(cluster.nodes.values())
        for node in nodes:
            wait_for_metrics(node, {"ready": 1, "head_version": 0, "connected_replicas": 3})
            wait_for_metrics(node, {"verdict": 2, "problem too_few_sites": 2})
        command = [*COMMAND, "site", "run", "--trainer", "trainer:train", "--until-version", "2"]
        sites = [
            subprocess.Popen([*command, path], cwd=tmp_path)
            for path in (federation.path / "sites").iterdir()
        ]
        try:
            assert [site.wait(300) for site in sites] == [0] * 4
        finally:
            for site in sites:
                site.kill()
        for node in nodes:
            wait_for_metrics(node, {"head_version": 2, "phase idle": 1, "connected_sites": 0})
            wait_for_metrics(node, {"verdict": 0, "problem too_few_sites": 0})
            metrics = fetch_metrics(node)
            assert metrics["attempts_total published"] == 2
            assert metrics["cut_offs_total training_failed"] == 2
            assert metrics["head_survivors"] == 3
            assert list_unknown_series(RULES_PATH.read_text(), metrics) == []
            assert metrics["training_metric loss"] == pytest.approx(0.25, abs=1e-4)
            assert (
                0 < metrics["publish_duration_seconds_sum"] < metrics["round_duration_seconds_sum"]
            )
            assert not any(
                site_id in fetch_page(node, "/metrics")[1] for site_id in federation.site_ids
            )

        wait_for_all_votes(federation.path)
        (leader,) = [node for node in nodes if fetch_metrics(node)["is_leader"]]
        cluster.kill_nodes(leader.config.name)
        aggregator, remaining, last = [node for node in nodes if node is not leader]
        wait_for_metrics(aggregator, {"ready": 1, "connected_replicas": 2})
        wait_for_metrics(aggregator, {"verdict": 1, "problem node_down": 1})

        cluster.kill_nodes(last.config.name)
        for node in (aggregator, remaining):
            wait_for_readiness(node, 503)
            wait_for_metrics(node, {"ready": 0, "has_leader": 0, "head_version": 2})
            wait_for_metrics(node, {"verdict": 2, "problem no_leader": 2})
            assert fetch_page(node, "/healthz") == (200, "ok\n")
            assert "connected_sites" not in fetch_metrics(node)

        cluster.start_all_nodes()
        for node in nodes:
            wait_for_readiness(node, 200)


def test_rule_with_an_unknown_metric_or_label_value_is_reported():
    rules = 'expr: secagg_missing or secagg_problem{code="missing"} or secagg_problem'

    assert list_unknown_series(rules, {"problem paused": 0}) == ["missing", "problem missing"]


def test_replica_without_data_is_healthy_but_not_ready(tmp_path):
    federation = create_small_federation(tmp_path, replica_count=3)
    with LocalCluster(federation.path) as cluster:
        cluster.wipe_node("replica-1")
        cluster.start_nodes("replica-1")
        node = cluster.nodes["replica-1"]

        wait_for_metrics(node, {"ready": 0, "core_up": 0, "supervisor_state waiting": 1})

        assert fetch_page(node, "/healthz")[0] == 200
        assert fetch_page(node, "/readyz") == (503, "not ready: the supervisor is waiting\n")


def test_node_serves_while_its_monitoring_port_is_in_use(tmp_path):
    federation = create_small_federation(tmp_path)
    (node,) = federation.node_directories
    with LocalCluster(federation.path) as cluster:
        with socket.create_server(("127.0.0.1", node.config.monitoring.port)):
            cluster.start_all_nodes()
            run_command("status", federation.path, "--timeout", 120)
            assert cluster.read_logs().count("cannot serve monitoring") == 1
        wait_for_readiness(node, 200)


def test_config_without_monitoring_opens_no_port(tmp_path):
    federation = create_small_federation(tmp_path)
    (node,) = federation.node_directories
    assert node.config.monitoring
    edit_config(node, lambda config: config.pop("monitoring"))
    with LocalCluster(federation.path) as cluster:
        cluster.start_all_nodes()
        run_command("status", federation.path, "--timeout", 120)

        assert fetch_page(node, "/healthz")[0] is None


def test_monitoring_of_a_public_node_listens_on_loopback(tmp_path):
    (node,) = create_small_federation(tmp_path, hosts=["replica.example"]).node_directories

    assert msgspec.structs.astuple(node.config.monitoring) == ("127.0.0.1", 9843)


@pytest.mark.parametrize(("key", "value"), [("port", 70_000), ("host", "")])
def test_invalid_monitoring_address_is_refused(tmp_path, key, value):
    (node,) = create_small_federation(tmp_path).node_directories
    edit_config(node, lambda config: config["monitoring"].update({key: value}))

    with pytest.raises(ConfigurationError, match=f"monitoring.{key}"):
        _ = NodeDirectory(node.path).config


def test_each_abort_after_the_first_state_is_counted_once():
    counters = AttemptCounters()
    for attempt in (7, 7, 8, 8):
        record = AttemptRecord(
            attempt=attempt,
            base_version=0,
            abort_reason=AbortReason.TOO_FEW_SURVIVORS,
            opened_at=0,
            ended_at=1,
            sampled_count=4,
            survivor_count=2,
            exclusions={Exclusion.MISSED_DEADLINE: pack_indexes([0, 3])},
            mask_degree=3,
        )
        roster = create_blob_ref(0, b"")
        counters.observe_state(
            ClusterState(
                head=b"", signed_policy=b"", roster=roster, settings=Settings(), last_attempt=record
            )
        )

    get_value = counters.registry.get_sample_value
    assert get_value("secagg_attempts_total", {"outcome": "too_few_survivors"}) == 1
    assert get_value("secagg_cut_offs_total", {"reason": "missed_deadline"}) == 2
    assert get_value("secagg_round_duration_seconds_count") == 0
