"""The archive on real replicas and two real S3 servers, driven by the commands."""

import asyncio
import contextlib
import shutil
import sys

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from secagg.administration.control.remaining_copies import check_remaining_copies
from secagg.administration.directories import find_client_directory
from secagg.administration.queries.watermark import accept_lost_versions
from secagg.errors import ConfigurationError, SecaggError
from secagg.protocol.archive import GROUP_SIZE
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.verdict import ProblemCode
from secagg.protocol.wire import compute_digest
from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.storage.archive.config import get_config_path
from secagg.storage.archive.groups import list_released_blobs, map_blob_versions
from secagg.storage.blobs import BlobStore
from secagg.transport.errors import RequestError
from tests.integration import test_jobs
from tests.integration.archive_trainer import train
from tests.integration.base_case import ALL_SITES, MEAN_OF_ALL, assert_version
from tests.integration.deployment import REPOSITORY_PATH
from tests.integration.test_corrupt_state import wait_for_whole_ledgers
from tests.integration.test_status_records import create_deployment_with_aggregator
from tests.support.commands import read_error_output, read_json_output, run_command
from tests.support.monitoring import fetch_page
from tests.support.replica_group import wait_until
from tests.support.s3 import S3Server, write_archive_config

HEAD_VERSION = 27
"""The first at which versions 0 to 15 can move."""
MODEL = {"weight": np.zeros(2, np.float32), "noise": np.zeros(4, np.float32)}
FAST_SCRUB = ("--scrub-days", 2 / 86_400)


BY_JOB = pytest.mark.parametrize("job", [DEFAULT_JOB, test_jobs.JOB])
"""Beside the other job, the default one stays paused at version 0."""


class ArchivedDeployment:
    def __init__(self, deployment, servers, job):
        self.job = job
        self.deployment = deployment
        self.servers = servers
        self.path = deployment.path
        self.cluster = deployment.cluster
        self.nodes = {
            name: node for name, node in self.cluster.nodes.items() if node.config.is_replica
        }
        self.configure_nodes()
        if job != DEFAULT_JOB:
            save_file(MODEL, path := self.path / "initial.safetensors")
            settings = ("--set=round_seconds=120", "--set=back_to_back=true", "--set=paused=true")
            options = ("--model", path, "--accept-disclosure", "--timeout", 90, *settings)
            run_command("job", "create", self.path, job, *options)

    def configure_nodes(self, names=None, servers=None, **changes):
        destinations = [item.describe_destination(**changes) for item in servers or self.servers]
        for name in names or self.nodes:
            write_archive_config(self.nodes[name].path, destinations)

    def train_until(self, version):
        if self.job != DEFAULT_JOB:
            for site_id in set(ALL_SITES) - self.deployment.processes.keys():
                trainer = f"--job={self.job}={train.__module__}:train"
                self.deployment.start_site_process(site_id, trainer)
            test_jobs.resume_job(self.deployment, self.job, version)
            test_jobs.wait_for_version(self.deployment, self.job, version)
            return
        self.deployment.change_settings(max_versions=version)
        self.deployment.start_training(train)
        self.deployment.wait_for_version(version)

    def run_archive_command(self, name, *arguments):
        return run_command("archive", name, self.path, *arguments, "--timeout", 90).stdout

    def start_archive(self, *arguments):
        self.run_archive_command("start", "--keep-days", 0, *arguments)

    def list_manifests(self, job=None):
        items = self.deployment.call_client(
            lambda client: client.select_job(job or self.job).list_manifests()
        )
        return [item.manifest for item in items]

    def get_storage(self, name, job=None):
        """Return None while the replica does not answer."""
        endpoint = self.nodes[name].config.address.endpoint
        with contextlib.suppress(SecaggError):
            return self.deployment.call_client(
                lambda client: client.select_job(job or self.job).get_storage_status(endpoint)
            )

    def wait_for_storage(self, name, predicate, description, job=None):
        return wait_until(
            lambda: (status := self.get_storage(name, job)) and predicate(status) and status,
            f"{name} {description}",
        )

    def wait_for_problem(self, name, code, text):
        self.wait_for_storage(
            name,
            lambda status: any(
                item.code is code and text in item.cause for item in status.problems
            ),
            f"reports {code}: {text}",
        )

    def wait_for_groups(self, expected_ranges, names=None, job=None):
        def is_complete(status):
            archive, repair = status.repair.archive, status.repair
            problems = [item for item in status.problems if item.code != "disk_filling"]
            is_checked = repair.checked_version_count and not problems
            return archive and archive.archived_groups == expected_ranges and is_checked

        for name in names or self.nodes:
            self.wait_for_storage(name, is_complete, f"has the groups {expected_ranges}", job)

    def list_local_blobs(self, name, manifests, job=None):
        store = BlobStore(self.nodes[name].get_job_directory(job or self.job) / "blobs")
        blobs = (blob for manifest in manifests for blob in list_released_blobs(manifest))
        return {blob for blob in blobs if store.has_blob(blob)}

    def wait_until_moved(self, group_count=1, names=None, job=None):
        """Return the archived manifests, once the replicas have deleted their files."""
        manifests = self.list_manifests(job)[: group_count * GROUP_SIZE]
        self.wait_for_groups(((0, group_count),), names, job)
        for name in names or self.nodes:
            wait_until(
                lambda name=name: not self.list_local_blobs(name, manifests, job),
                f"{name} has deleted the archived files",
            )
        return manifests

    def has_objects(self, manifests, servers=None):
        return all(
            compute_digest(server.read_blob(blob) or b"") == blob.digest
            for server in servers or self.servers
            for blob in map_blob_versions(manifests)
        )

    def delete_caches(self):
        for node in self.nodes.values():
            shutil.rmtree(node.get_job_directory(self.job) / "archive-cache", ignore_errors=True)

    def assert_readable(self, *options):
        """Check every digest and certificate, and one old model against the trainers' mean."""
        self.delete_caches()
        path = self.path / "model.safetensors"
        self.deployment.call_client(
            lambda client: client.select_job(self.job).download_model(path, 9)
        )
        np.testing.assert_allclose(load_file(path)["weight"], 9 * np.array(MEAN_OF_ALL), atol=1e-3)
        options += ("--job", self.job)
        report = read_json_output("model", "verify", self.path, "--timeout", 90, *options)
        assert report["model_count"] == report["head_version"] + 1

    def verify_download(self, name, manifest):
        async def download_model(client):
            client._endpoints = [self.cluster.nodes[name].config.address.endpoint]
            await client.download_blob(manifest.version, "model", manifest.model, None)

        self.deployment.call_client(download_model)

    def stop_cluster(self):
        wait_for_whole_ledgers(self.deployment)
        self.deployment.stop_sites(*ALL_SITES)
        self.cluster.stop_nodes(*self.nodes)

    def assert_no_credential(self, *directories):
        secrets = [
            value.encode()
            for server in self.servers
            for value in (server.access_key_id, server.secret_access_key)
        ]
        paths = [path for item in (self.path, *directories) for path in item.rglob("*")]
        paths += map(self.cluster.get_log_path, self.nodes)
        for path in paths:
            with contextlib.suppress(FileNotFoundError):
                if path.is_file() and path.name != "archive.json":
                    content = path.read_bytes()
                    assert not any(value in content for value in secrets), path


@pytest.fixture
def create_archive(create_deployment, tmp_path_factory, tmp_path):
    path = tmp_path_factory.mktemp("s3")
    with (
        S3Server(path / "east") as east,
        S3Server(path / "west") as west,
        contextlib.ExitStack() as stack,
    ):
        archives = []

        def create(head_version=HEAD_VERSION, has_aggregator=False, job=DEFAULT_JOB, **options):
            if has_aggregator:
                deployment = stack.enter_context(create_deployment_with_aggregator(tmp_path))
            else:
                deployment = create_deployment(model=MODEL, **options)
            archives.append(ArchivedDeployment(deployment, [east, west], job))
            archives[-1].train_until(head_version)
            return archives[-1]

        yield create
        for archive in archives:
            archive.assert_no_credential()
            assert "Traceback" not in archive.cluster.read_logs(10**6)


def test_versions_move_stay_readable_and_return(create_archive):
    archive = create_archive(replica_count=3)
    first, second, third = archive.nodes
    assert "never been started" in archive.run_archive_command("status")
    assert "east, west answer" in run_command("archive", "check", archive.nodes[first].path).stdout
    archive.run_archive_command("start")
    archive.wait_for_groups(())
    assert archive.servers[0].list_keys() == []  # No version is 14 days old.

    archive.start_archive()
    manifests = archive.wait_until_moved()

    assert archive.has_objects(manifests)
    assert "0 to 15" in archive.run_archive_command("status")
    assert archive.get_storage(first).seconds_until_full is None
    archive.assert_readable()

    # An empty replica without a configuration downloads no archived file, and yet serves them.
    archive.cluster.wipe_node(third)
    (archive.nodes[third].path / "archive.json").unlink()
    archive.cluster.start_nodes(third)
    status = archive.wait_for_storage(
        third, lambda item: item.repair.checked_version_count > HEAD_VERSION, "is complete"
    )
    archive.wait_for_problem(third, ProblemCode.ARCHIVE_UNAVAILABLE, "cannot read archive.json")
    assert status.repair.incomplete_versions == ()

    archive.verify_download(third, manifests[7])
    assert archive.list_local_blobs(third, manifests) == set()

    archive.run_archive_command("recall")
    archive.wait_for_groups(())
    for server in archive.servers:
        server.kill()
    for name in (first, second, third):
        archive.deployment.wait_until_complete(name)
    archive.assert_readable()
    commands = [item["command"] for item in read_json_output("audit", archive.path)]
    assert commands.count("ChangeArchive") == 3


def test_nothing_is_deleted_without_a_majority_that_reads_the_same_buckets(create_archive):
    archive = create_archive(replica_count=3)
    first, second, third = archive.nodes
    manifests = archive.list_manifests()[:GROUP_SIZE]
    archive.configure_nodes([second], prefix="other")
    archive.configure_nodes([third], secret_access_key="wrong")

    archive.start_archive(*FAST_SCRUB)

    archive.wait_for_problem(third, ProblemCode.ARCHIVE_UNAVAILABLE, "status 403")
    archive.wait_for_problem(first, ProblemCode.ARCHIVE_BEHIND, "16 versions that wait")
    assert len(archive.servers[0].list_keys()) == 2 * len(map_blob_versions(manifests))
    for name in archive.nodes:
        assert archive.get_storage(name).repair.archive.archived_groups == ()
        assert archive.list_local_blobs(name, manifests) >= set(map_blob_versions(manifests))

    archive.configure_nodes([second])
    archive.wait_until_moved(names=[first, second])
    assert archive.list_local_blobs(third, manifests) >= set(map_blob_versions(manifests))
    archive.configure_nodes([third])
    archive.wait_until_moved()


@pytest.mark.parametrize(
    "steps", [("upload", "before_entry", "deletion"), ("read_back", "entry")], ids="-".join
)
def test_kill_at_each_step_loses_nothing(create_archive, monkeypatch, steps):
    """The steps of the entry kill the leader, so its successor must finish the move."""

    def get_command(cluster, name):
        paths = (cluster.federation_directory, cluster.nodes[name].path)
        return [sys.executable, "-m", "tests.integration.archive_node", *map(str, paths)]

    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY_PATH))
    monkeypatch.setattr(LocalCluster, "_get_command", get_command)
    archive = create_archive(replica_count=3)
    manifests = archive.list_manifests()[:GROUP_SIZE]
    for name in archive.nodes:
        archive.deployment.wait_until_complete(name)
        wait_until(
            lambda name=name: (
                archive.list_local_blobs(name, manifests) == set(map_blob_versions(manifests))
            ),
            "the compaction has ended",
        )
    (archive.path / f"kill-{steps[0]}").touch()
    for step in steps[1:]:
        (archive.path / f"hold-{step}").touch()
    archive.start_archive()

    for step, next_step in zip(steps, (*steps[1:], None), strict=True):
        [name] = wait_until(archive.cluster.list_exited_nodes, f"a replica is killed at {step}")
        if next_step:
            (archive.path / f"hold-{next_step}").rename(archive.path / f"kill-{next_step}")
        assert not (archive.path / f"kill-{step}").exists()
        is_whole = archive.list_local_blobs(name, manifests) == set(map_blob_versions(manifests))
        assert is_whole == (step != "deletion")
        assert is_whole or archive.has_objects(manifests)
        archive.cluster.start_nodes(name)

    archive.wait_until_moved()
    assert archive.has_objects(manifests)
    archive.assert_readable()


@BY_JOB
def test_scrub_repairs_buckets_and_copy_files_replaces_a_lost_object(create_archive, tmp_path, job):
    archive = create_archive(job=job)
    east, west = archive.servers
    [(name, node)] = archive.nodes.items()
    archive.start_archive()
    manifests = archive.wait_until_moved()
    run_command("backup", archive.path, backup_path := tmp_path / "backup")

    # A read repairs what it finds, long before the scrub.
    archive.delete_caches()
    for server, version in ((east, 2), (west, 3), (east, 4)):
        server.corrupt_blob(manifests[version].delta)
    archive.assert_readable()
    wait_until(lambda: archive.has_objects(manifests[:3]), "the reader's finding is repaired")

    east.corrupt_blob(manifests[11].delta)
    west.delete_blob(manifests[12].delta)
    archive.start_archive(*FAST_SCRUB)
    wait_until(lambda: archive.has_objects(manifests), "the scrub has repaired both buckets")
    archive.wait_for_storage(
        name, lambda item: item.repair.archive.repaired_object_count == 5, "counts the repairs"
    )

    archive.cluster.pause_nodes(name)
    east.corrupt_blob(manifests[14].delta)
    west.delete_blob(manifests[14].delta)
    archive.delete_caches()
    archive.cluster.resume_nodes(name)
    archive.wait_for_problem(name, ProblemCode.ARCHIVE_DAMAGED, "archived version(s) 14")
    output = read_error_output("backup", archive.path, tmp_path / "new", "--timeout", 2)
    assert "lacks files of version(s) 14 to 15" in output

    output = run_command("coordinator", "copy-files", backup_path, node.path).stdout
    assert "Checked 15 file(s) of archived versions" in output
    assert archive.list_local_blobs(name, manifests) == set()
    archive.wait_until_moved()
    archive.assert_readable()
    archive.assert_no_credential(backup_path)

    # A new destination is filled from the remaining one.
    with S3Server(tmp_path / "north") as north:
        archive.configure_nodes(servers=[east, north])
        archive.wait_for_storage(
            name,
            lambda item: item.repair.archive.complete_destinations == ("east", "north"),
            "has filled the new bucket",
        )
        assert archive.has_objects(manifests, [north])


def test_groups_of_a_stopped_replica_are_scrubbed_and_a_minority_cannot_report(create_archive):
    archive = create_archive(replica_count=3, job=test_jobs.JOB)
    first, second, _ = archive.nodes
    archive.start_archive(*FAST_SCRUB)
    manifests = archive.wait_until_moved()
    archive.deployment.wait_for_all_votes()
    archive.cluster.stop_nodes(first)  # It scrubs group 0.

    archive.servers[0].corrupt_blob(manifests[5].delta)

    wait_until(lambda: archive.has_objects(manifests[5:6]), "another replica has repaired it")
    assert f"{first} has not reported every job" in archive.run_archive_command("status")
    archive.cluster.stop_nodes(second)
    for options in ((), ("--json",)):
        output = read_error_output("archive", "status", archive.path, *options)
        assert "no majority of the replicas has reported the archive of job(s) default" in output


def test_rounds_continue_while_the_buckets_hang_or_are_down(create_archive, tmp_path):
    archive = create_archive()
    east, west = archive.servers
    [(name, node)] = archive.nodes.items()
    archive.start_archive(*FAST_SCRUB)
    archive.wait_until_moved()

    east.pause()
    archive.train_until(HEAD_VERSION + GROUP_SIZE)
    archive.wait_for_problem(name, ProblemCode.ARCHIVE_UNAVAILABLE, "east: the request timed out")
    archive.assert_readable()
    west.kill()
    east.kill()
    archive.delete_caches()
    archive.train_until(HEAD_VERSION + GROUP_SIZE + 1)

    assert_version(archive.deployment, HEAD_VERSION + GROUP_SIZE + 1, ALL_SITES)
    assert not any(record.abort_reason for record in archive.deployment.list_attempts())
    manifests = archive.list_manifests()[GROUP_SIZE:]
    assert len(archive.list_local_blobs(name, manifests)) == 2 * len(manifests)
    archive.wait_for_problem(name, ProblemCode.ARCHIVE_UNAVAILABLE, "west: it refuses")
    codes = {item["code"] for item in read_json_output("status", archive.path)["problems"]}
    assert "archive_unavailable" in codes
    assert codes.isdisjoint({"versions_missing", "archive_damaged"})
    for series in (
        'secagg_problem{code="archive_unavailable"} 1.0',
        'secagg_job_archived_versions{job_name="default"} 16.0',
    ):
        wait_until(lambda item=series: item in fetch_page(node, "/metrics")[1], series)
    for part, expected_code in (("delta", "not_found"), ("model", "busy")):
        with pytest.raises(RequestError) as error:  # As a site's agent asks.
            archive.deployment.call_client(
                lambda client, part=part: client._get_body(
                    node.config.address.endpoint, f"/v1/versions/5/{part}", {"rate": 0}
                )
            )
        assert error.value.code == expected_code
    output = read_error_output("backup", archive.path, tmp_path / "backup", "--timeout", 2)
    assert "version 1 is archived, and the archive is unavailable" in " ".join(output.split())
    assert "lacks files of version(s) 1 to 15; everything else" in " ".join(output.split())
    output = read_error_output("restore", tmp_path / "backup", "--dry-run")
    assert f"can restore version {HEAD_VERSION + GROUP_SIZE + 1}" in " ".join(output.split())
    output = read_error_output("evaluate", archive.path, "--version", 5, "--timeout", 2)
    assert "version 5 is archived" in " ".join(output.split())

    for server in archive.servers:
        server.start()
    archive.wait_until_moved(2)
    run_command("backup", archive.path, tmp_path / "backup", "--timeout", 90)
    run_command("restore", tmp_path / "backup", "--dry-run")
    run_command("model", "revert", archive.path, "--to", 9, "--accept-disclosure")
    archive.train_until(version := HEAD_VERSION + GROUP_SIZE + 2)
    weight = archive.deployment.read_model(version)["weight"]
    np.testing.assert_allclose(weight, 10 * np.array(MEAN_OF_ALL), atol=1e-3)


@BY_JOB
def test_restore_checks_the_buckets_or_does_without_them(create_archive, tmp_path, job):
    archive = create_archive(job=job)
    east, west = archive.servers
    [(name, node)] = archive.nodes.items()
    archive.start_archive()
    manifests = archive.wait_until_moved()
    run_command("backup", archive.path, backup_path := tmp_path / "backup")
    archive.stop_cluster()
    archive.cluster.wipe_node(name)
    east.delete_objects()
    west.corrupt_blob(manifests[5].delta)

    output = run_command("restore", backup_path, node.path, "--yes")

    assert "The archive holds version(s) 0 to 15" in output.stdout + output.stderr
    assert "lacks" not in output.stdout + output.stderr
    assert archive.has_objects(manifests)
    assert archive.list_local_blobs(name, manifests) == set()
    archive.cluster.start_all_nodes()
    archive.wait_until_moved()
    archive.assert_readable()

    archive.stop_cluster()
    archive.cluster.wipe_node(name)
    for server in archive.servers:
        server.kill()
    run_command("restore", backup_path, "--dry-run")
    assert "move archive.json away" in read_error_output("restore", backup_path, node.path, "--yes")
    (node.path / "archive.json").unlink()
    output = run_command("restore", backup_path, node.path, "--yes")
    assert "archive" not in output.stdout + output.stderr.replace(str(tmp_path), "")
    archive.cluster.start_all_nodes()
    archive.assert_readable()


def test_recover_keeps_the_archive_and_returns_to_an_archived_version(create_archive, tmp_path):
    archive = create_archive(HEAD_VERSION + GROUP_SIZE)
    [(name, node)] = archive.nodes.items()
    archive.start_archive()
    old_manifests = archive.wait_until_moved(2)
    run_command("backup", archive.path, backup_path := tmp_path / "backup")
    archive.stop_cluster()

    output = run_command("coordinator", "recover", node.path, "--from", backup_path, "--yes")
    assert "The archive holds version(s) 0 to 31" in output.stdout + output.stderr
    assert "lacks" not in output.stdout + output.stderr
    assert archive.list_local_blobs(name, old_manifests) == set()

    arguments = ("coordinator", "recover", node.path, "--version", 29, "--yes")
    arguments += ("--accept-disclosure",)
    archive.configure_nodes(secret_access_key="wrong")
    assert "version 29 is archived" in read_error_output(*arguments)
    archive.configure_nodes()
    output = run_command(*arguments)
    assert "The archive holds version(s) 0 to 15" in output.stdout + output.stderr
    assert "lacks" not in output.stdout + output.stderr

    # The new history archives other versions 30 and 31 beside the discarded ones.
    digest = old_manifests[30].previous_digest
    for path in (archive.path, *(archive.deployment.get_site_directory(i).path for i in ALL_SITES)):
        asyncio.run(accept_lost_versions(find_client_directory(path), 29, digest))
    archive.cluster.start_all_nodes()
    archive.train_until(HEAD_VERSION + GROUP_SIZE)
    manifests = archive.wait_until_moved(2)
    assert manifests[31].delta != old_manifests[31].delta
    assert archive.has_objects(manifests + old_manifests)
    archive.assert_readable()


def test_recover_copies_the_archived_files_that_no_bucket_returns(create_archive, tmp_path):
    archive = create_archive()
    [(name, node)] = archive.nodes.items()
    archive.start_archive()
    manifests = archive.wait_until_moved()
    run_command("backup", archive.path, backup_path := tmp_path / "backup")
    archive.stop_cluster()
    for server in archive.servers:
        server.delete_blob(manifests[5].delta)

    def run_recover(*options):
        result = run_command("coordinator", "recover", node.path, "--yes", *options)
        return " ".join((result.stdout + result.stderr).split())

    output = run_recover()
    assert "holds version(s) 0 to 4, 6 to 15" in output and "lacks files of version(s) 5." in output
    archive.configure_nodes(secret_access_key="wrong")
    assert "lists version(s) 1 to 15 as archived, but they were not read back" in run_recover()
    archive.configure_nodes()
    assert "lacks" not in run_recover("--from", backup_path)

    assert archive.list_local_blobs(name, manifests) <= {manifests[5].delta, manifests[5].model}
    archive.cluster.start_all_nodes()
    wait_until(lambda: archive.has_objects(manifests), "the replica has repaired the buckets")
    archive.assert_readable()


def test_replace_counts_only_the_archived_versions_that_a_bucket_has_now(create_archive):
    archive = create_archive(replica_count=3)
    *remaining, replaced = archive.nodes
    archive.start_archive()
    manifests = archive.wait_until_moved()
    archive.deployment.wait_for_all_votes()
    archive.cluster.stop_nodes(replaced)
    delta = manifests[5].delta

    def check_copies(timeout_seconds):
        async def run_check(client):
            client.timeout_seconds = timeout_seconds
            return await check_remaining_copies(client, replaced)

        return archive.deployment.call_client(run_check)

    archive.servers[0].delete_blob(delta)
    assert check_copies(90)
    for name in remaining:
        get_config_path(archive.nodes[name]).unlink()
    with pytest.raises(ConfigurationError, match=r"holds version\(s\) 1 to 15,"):
        check_copies(8)
    for server in archive.servers:
        server.delete_blob(delta)
    archive.configure_nodes()
    with pytest.raises(ConfigurationError, match=r"holds version\(s\) 5,"):
        check_copies(8)


def test_replace_counts_no_object_that_fails_beside_a_stopped_bucket(create_archive):
    archive = create_archive(replica_count=3)
    *_, replaced = archive.nodes
    archive.start_archive()
    manifests = archive.wait_until_moved()
    archive.deployment.wait_for_all_votes()
    archive.cluster.stop_nodes(replaced)
    archive.servers[0].overwrite_blob(manifests[5].delta)
    archive.servers[1].kill()

    error = read_error_output("coordinator", "replace", archive.path, replaced, "--timeout", 90)

    assert "holds version(s) 5, and nothing" in " ".join(error.split())


def test_archived_job_moves_too(create_archive, tmp_path):
    archive = create_archive(1)
    deployment, job = archive.deployment, test_jobs.JOB
    deployment.stop_sites(*ALL_SITES)
    test_jobs.create_job(deployment)
    for site_id in ALL_SITES:
        evaluator = "--evaluator=tests.integration.archive_evaluator:evaluate"
        deployment.start_site_process(site_id, f"--job={job}={test_jobs.TRAINERS}:train", evaluator)
    test_jobs.train_jobs(deployment, {job: HEAD_VERSION})
    run_command("job", "archive", archive.path, job)

    archive.start_archive()

    manifests = archive.wait_until_moved(job=job)
    assert archive.has_objects(manifests)
    assert all(f"/{job}/" in key for key in archive.servers[0].list_keys())
    run_command("model", "tag", archive.path, "old", 9, "--job", job)
    run_command(
        "model", "get", archive.path, "--job", job, "--tag", "old", "--output", tmp_path / "m"
    )
    expected = 10 + 9 * np.resize(MEAN_OF_ALL, 1000)
    np.testing.assert_allclose(load_file(tmp_path / "m")["weight"], expected, atol=1e-3)
    options = ("--job", job, "--version", 7, "--accept-disclosure", "--task-timeout", 120)
    [result] = read_json_output("evaluate", archive.path, *options)["models"]
    assert result["metrics"]["first"] == pytest.approx(4 * (10 + 7 * MEAN_OF_ALL[0]), abs=1e-2)
    run_command("backup", archive.path, tmp_path / "backup")
    archive.stop_cluster()
    [(name, node)] = archive.nodes.items()
    archive.cluster.wipe_node(name)
    output = run_command("restore", tmp_path / "backup", node.path, "--yes")
    assert f"version(s) 0 to 15 of job {job}" in " ".join((output.stdout + output.stderr).split())
    assert archive.list_local_blobs(name, manifests, job) == set()


def test_last_copy_of_a_file_is_found_on_the_disk_or_in_the_buckets(create_archive):
    archive = create_archive(has_aggregator=True)
    [(name, node)] = archive.nodes.items()
    archive.start_archive()
    manifests = archive.wait_until_moved()
    archive.verify_download("aggregator-1", manifests[7])
    store, delta = BlobStore(node.blob_directory), manifests[5].delta

    # As if the replica had been killed before it deleted this file, long ago.
    archive.cluster.kill_nodes(name)
    store.write_known_blob(delta, archive.servers[0].read_blob(delta))
    for server in archive.servers:
        server.corrupt_blob(delta)
    archive.cluster.start_nodes(name)
    archive.wait_until_moved()
    assert archive.has_objects(manifests)

    archive.run_archive_command("recall")
    archive.wait_for_groups(())
    archive.deployment.wait_until_complete(name)

    store.delete_blob(delta)

    wait_until(lambda: store.has_blob(delta), "the delta is back")
    archive.wait_for_groups(())
