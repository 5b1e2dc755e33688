"""Two jobs on five replicas and an aggregator, with real processes."""

from secagg.administration.authority.nodes import add_aggregator
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.storage.blobs import BlobStore
from tests.integration.deployment import Deployment
from tests.integration.test_jobs import (
    JOB,
    assert_model,
    create_job,
    resume_job,
    start_sites,
    train_jobs,
)

AGGREGATOR = "aggregator-1"


def count_aggregator_sites(status):
    return sum(node.site_count for node in status.nodes if node.name == AGGREGATOR)


def test_both_jobs_survive_the_loss_of_two_replicas_and_the_aggregator(tmp_path):
    deployment = Deployment(tmp_path / "federation", replica_count=5)
    add_aggregator(deployment.path, AGGREGATOR, worker_count=1)
    deployment.cluster.close()
    cluster = deployment.cluster = LocalCluster(deployment.path)
    with deployment:
        create_job(deployment)
        start_sites(deployment)
        deployment.wait_for_status(count_aggregator_sites, "a site prefers the aggregator")
        train_jobs(deployment, {DEFAULT_JOB: 2, JOB: 2})
        assert BlobStore(cluster.nodes[AGGREGATOR].get_job_directory(JOB) / "blobs").list_attempts()

        deployment.wait_for_all_votes()
        leader_name = deployment.get_status().leader
        follower_name = max(set(cluster.nodes) - {leader_name, AGGREGATOR})
        for job in (DEFAULT_JOB, JOB):
            resume_job(deployment, job, 8)
        cluster.kill_nodes(leader_name, follower_name, AGGREGATOR)

        for job in (DEFAULT_JOB, JOB):
            assert_model(deployment, job, 8)
