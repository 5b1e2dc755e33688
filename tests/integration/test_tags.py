"""Tags, `model get --follow` and `secagg.Client` on real nodes."""

import asyncio
import json
import subprocess

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

import secagg
from secagg.errors import ConfigurationError, NoQuorumWarning, SecaggError, UnavailableError
from secagg.model_parts import FROZEN_NAMES_KEY
from secagg.protocol.jobs import DEFAULT_JOB
from tests.integration.base_case import MEAN_OF_ALL
from tests.integration.test_corrupt_state import recover, wait_for_whole_ledgers
from tests.integration.test_jobs import JOB, resume_job, start_sites, wait_for_version
from tests.support.commands import COMMAND, read_error_output, read_json_output, run_command

pytestmark = pytest.mark.parametrize("job", [DEFAULT_JOB, JOB])


def train_job(deployment, job, version):
    """Beside a further job, the default one stays paused at version 0."""
    if job == DEFAULT_JOB:
        for site_id in deployment.site_ids:
            deployment.start_site_thread(site_id)
    else:
        path = deployment.path / "initial.safetensors"
        run_command("model", "get", deployment.path, "--output", path, "--timeout", 90)
        options = ["--set=round_seconds=120", "--set=back_to_back=true", "--set=paused=true"]
        options += ["--model", path, "--accept-disclosure", "--timeout", 90]
        options += ["--frozen=backbone"] * ("backbone" in load_file(path))
        run_command("job", "create", deployment.path, job, *options)
        start_sites(deployment)
    resume_job(deployment, job, version)
    wait_for_version(deployment, job, version)


def assert_version_values(arrays, version):
    np.testing.assert_allclose(arrays["weight"], version * np.array(MEAN_OF_ALL), atol=1e-3)


def test_follower_tracks_the_tag_across_a_leader_kill(create_deployment, tmp_path, job):
    deployment = create_deployment(replica_count=3)
    path, site_path = deployment.path, deployment.get_site_directory("site-1").path
    train_job(deployment, job, 3)
    output_path = tmp_path / "production.safetensors"
    command = (
        "model",
        "get",
        "--job",
        job,
        site_path,
        "--output",
        output_path,
        "--tag",
        "production",
    )
    assert "tag='production' does not exist" in read_error_output(*command, "--follow")
    assert "version=4 is not published" in read_error_output(
        "model", "tag", "--job", job, path, "production", 4
    )
    assert "only an operator" in read_error_output(
        "model", "tag", "--job", job, site_path, "production", 1
    )
    run_command("model", "tag", "--job", job, path, "Production", 2)

    arguments = [*COMMAND, *map(str, command), "--follow", "--interval", "0.2"]
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True) as follower:
        try:
            assert follower.stdout.readline().startswith("Wrote version 2 ")
            assert_version_values(load_file(output_path), 2)
            deployment.wait_for_all_votes()
            deployment.cluster.kill_nodes(deployment.get_status().leader)
            result = run_command(
                "model", "tag", "--job", job, path, "production", 1, "--timeout", 90
            )
            assert "named version 2 before" in result.stdout
            assert follower.stdout.readline().startswith("Wrote version 1 ")
            assert_version_values(load_file(output_path), 1)
        finally:
            follower.kill()

    records = [item for item in read_json_output("audit", path) if item["command"] == "ChangeTag"]
    job_values = {} if job == DEFAULT_JOB else {"job": job}
    assert [item["values"] for item in records] == [
        {"tag": "production", "version": 2, "previous_version": None} | job_values,
        {"tag": "production", "version": 1, "previous_version": 2} | job_values,
    ]


def test_tag_is_read_without_a_quorum_but_never_from_an_older_state(create_deployment, job):
    deployment = create_deployment(replica_count=3)
    cluster, path = deployment.cluster, deployment.path
    train_job(deployment, job, 2)
    run_command("model", "tag", "--job", job, path, "production", 1)
    stale_name, *other_names = cluster.nodes
    wait_for_whole_ledgers(deployment)
    cluster.stop_nodes(stale_name)
    run_command("model", "tag", "--job", job, path, "production", 2, "--timeout", 90)
    cluster.stop_nodes(*other_names)

    cluster.start_nodes(stale_name)
    site_client = secagg.Client(
        deployment.get_site_directory("site-1").path, job=job, timeout_seconds=90
    )
    with pytest.warns(NoQuorumWarning):
        assert site_client.list_tags() == {"production": 1}
    with pytest.raises(UnavailableError, match="has missed a change of the tags"):
        secagg.Client(path, job=job, timeout_seconds=2).load_model(tag="production")

    cluster.stop_nodes(stale_name)
    cluster.start_nodes(other_names[0])
    with pytest.warns(NoQuorumWarning):
        arrays = secagg.Client(path, job=job, timeout_seconds=90).load_model(tag="production")
    assert_version_values(arrays, 2)


def test_restore_keeps_tags_except_those_of_discarded_versions(create_deployment, tmp_path, job):
    deployment = create_deployment()
    cluster, path = deployment.cluster, deployment.path
    [(name, node)] = cluster.nodes.items()
    train_job(deployment, job, 2)
    for tag, version in {"production": 1, "candidate": 2, "old": 0}.items():
        run_command("model", "tag", "--job", job, path, tag, version)
    run_command("model", "untag", "--job", job, path, "old")
    assert "expected one of candidate, production" in read_error_output(
        "model", "untag", "--job", job, path, "x"
    )
    run_command("backup", path, tmp_path / "backup")
    cluster.stop_nodes(name)
    cluster.wipe_node(name)

    run_command("restore", tmp_path / "backup", node.path, "--yes")
    cluster.start_all_nodes()
    command = ("model", "tags", "--job", job, path, "--timeout", 90)
    assert read_json_output(*command) == {"candidate": 2, "production": 1}

    cluster.stop_nodes(name)
    recover(node, "--version", 1 if job == DEFAULT_JOB else f"{job}=1", "--accept-disclosure")
    cluster.start_all_nodes()
    assert secagg.Client(path, job=job, timeout_seconds=90).list_tags() == {"production": 1}


def test_client_lists_and_loads_versions_inside_an_event_loop(create_deployment, tmp_path, job):
    arrays = {"weight": np.zeros(2, np.float32), "backbone": np.arange(5.0)}
    save_file(arrays, tmp_path / "model.safetensors", {FROZEN_NAMES_KEY: json.dumps(["backbone"])})
    deployment = create_deployment(model=tmp_path / "model.safetensors")
    site_path = str(deployment.get_site_directory("site-2").path)
    client = secagg.Client(site_path, job=job, timeout_seconds=90)
    train_job(deployment, job, 2)
    assert client.get_version().version == 2
    run_command("model", "tag", "--job", job, deployment.path, "production", 1)
    assert client.list_tags() == {"production": 1}

    async def load_in_loop():
        return client.load_model(tag="production")

    model = asyncio.run(load_in_loop())

    first = client.get_version(tag="production")
    assert (first.version, first.tags) == (1, ("production",))
    path = tmp_path / "first.safetensors"
    run_command("model", "get", "--job", job, site_path, "--version", 1, "--output", path)
    np.testing.assert_array_equal(model["weight"], load_file(path)["weight"])
    np.testing.assert_array_equal(model["backbone"], arrays["backbone"])
    assert model["weight"].flags.writeable
    assert [item.version for item in client.list_versions(1)] == [1, 2]
    np.testing.assert_array_equal(client.load_average(np.int64(1))["weight"], model["weight"])
    with pytest.raises(ConfigurationError, match="version=3 is not published"):
        client.load_model(3)
    with pytest.raises(ConfigurationError, match="at most one of version=1 and tag='production'"):
        client.load_model(1, tag="production")
    with pytest.raises(ConfigurationError, match="pass a tag as tag=NAME"):
        client.load_model("production")
    with pytest.raises(SecaggError, match="has no job='other'"):
        secagg.Client(client.directory, job="other").list_tags()
