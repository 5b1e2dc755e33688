"""One site's bug costs no attempt, enters no version, and is named (P7)."""

import shutil

import numpy as np
import pytest

from secagg import TrainResult
from secagg.configuration import ClientDirectory
from secagg.protocol.messages import RevealRequest
from secagg.protocol.operations import AbortReason, Exclusion
from secagg.site.agent import SiteAgent
from secagg.site.training import TrainerRunner
from tests.integration.deployment import SiteThread
from tests.integration.steps import StepObserver
from tests.support.commands import run_command
from tests.support.replica_group import wait_until

SITE_COUNT = 10
BUGGY_SITE = "site-03"


class ScriptedTrainer:
    """`get_result(site_id, base_version)` returns the update's factor and the sample count."""

    def __init__(self, get_result):
        self._get_result = get_result

    def get_update(self, site_id, version):
        factor, sample_count = self._get_result(site_id, version)
        angle = (int(site_id.split("-")[1]) + version) / 10
        return factor * np.array([np.cos(angle), np.sin(angle)]), sample_count

    def __call__(self, model, context):
        update, sample_count = self.get_update(context.site_id, context.version)
        return TrainResult({"weight": model["weight"] + update}, sample_count)


@pytest.fixture
def train_versions(create_deployment):
    """Return the deployment and each version's absent sites, after checking every average."""

    def train(version_count, get_result, observer=None, **settings):
        deployment = create_deployment(
            SITE_COUNT, model={"weight": np.zeros(2)}, max_versions=version_count, **settings
        )
        trainer = ScriptedTrainer(get_result)
        if observer is not None:
            deployment.start_site_thread(deployment.site_ids[0], trainer, observer)
        deployment.start_training(trainer)
        absent_sites = []
        for version in range(1, version_count + 1):
            survivor_ids = deployment.wait_for_version(version).survivor_ids
            updates, counts = zip(
                *(trainer.get_update(item, version - 1) for item in survivor_ids), strict=True
            )
            base, weight = (
                deployment.read_model(item)["weight"] for item in (version - 1, version)
            )
            size = np.abs(updates).max()
            error = np.abs(weight - base - np.average(updates, axis=0, weights=counts)).max()
            assert error <= 1e-5 * size + 2 * np.spacing(np.abs(weight).max())
            absent_sites.append(sorted(set(deployment.site_ids) - set(survivor_ids)))
        return deployment, absent_sites

    return train


def list_aborts(deployment):
    return [record.abort_reason for record in deployment.list_attempts() if record.abort_reason]


@pytest.mark.parametrize("buggy_version", [0, 1])
@pytest.mark.parametrize("result", [(1e4, 2000), (1e30, 2000), (1, 21_000_000), (1, 1_800_000_000)])
def test_outlier_is_left_out_named_and_counted_again(train_versions, caplog, buggy_version, result):
    def get_result(site_id, version):
        return result if (site_id, version) == (BUGGY_SITE, buggy_version) else (1, 2000)

    deployment, absent_sites = train_versions(3, get_result)

    assert absent_sites == [[BUGGY_SITE] * (version == buggy_version) for version in range(3)]
    assert list_aborts(deployment) == []
    [line] = [
        line
        for line in run_command("status", deployment.path).stdout.splitlines()
        if BUGGY_SITE in line
    ]
    assert "outlier" in line
    size_name = "sample_count" if result[0] == 1 else "float_norm"
    assert f"{BUGGY_SITE} stays out of the sum as an outlier: its {size_name}" in caplog.text


@pytest.mark.parametrize("result", [(1e4, 2000), (1, 20_000_000)])
def test_third_of_the_first_sample_is_left_out(train_versions, result):
    buggy_sites = [BUGGY_SITE, "site-07", "site-08"]

    deployment, absent_sites = train_versions(
        2, lambda site_id, version: result if site_id in buggy_sites else (1, 2000)
    )

    assert absent_sites == [buggy_sites] * 2
    assert list_aborts(deployment) == []


def test_skew_and_common_jump_are_counted(train_versions):
    def get_result(site_id, version):
        return [1, 1, 100, 100][version], 12_000_000 if site_id == BUGGY_SITE and version else 2000

    deployment, absent_sites = train_versions(4, get_result)

    assert absent_sites == [[]] * 4
    assert list_aborts(deployment) == []


def test_site_that_misses_a_common_fall_never_has_its_vector_revealed(train_versions):
    """The other sites' updates fall 10,000-fold, and one site's does not."""

    def get_result(site_id, version):
        return 1e-4 if version and site_id != BUGGY_SITE else 1, 2000

    observer = StepObserver()
    deployment, absent_sites = train_versions(2, get_result, observer)

    assert list_aborts(deployment) == []
    assert absent_sites == [[], [BUGGY_SITE]]
    assert deployment.list_exclusions(deployment.list_attempts()[1]) == {BUGGY_SITE: "outlier"}
    requests = [item for item in observer.received_messages if isinstance(item, RevealRequest)]
    assert len({request.run for request in requests if request.opens_vector}) == 2


def test_signed_limits_apply_from_the_first_run(train_versions):
    results = {"site-01": (1, 5001), "site-02": (3.1, 2000)}

    deployment, absent_sites = train_versions(
        1,
        lambda site_id, version: results.get(site_id, (2.9, 5000)),
        max_sample_count=5000,
        max_update_norm=3,
    )

    assert absent_sites == [sorted(results)]
    assert list_aborts(deployment) == []


def test_failed_trainer_beside_a_common_jump_costs_no_attempt(train_versions):
    calls = []

    def get_result(site_id, version):
        if (site_id, version) == (BUGGY_SITE, 1) and not calls:
            calls.append(site_id)
            raise ValueError("the trainer fails once")
        return [1, 1500, 1500][version], 2000

    deployment, absent_sites = train_versions(3, get_result)

    assert list_aborts(deployment) == []
    assert absent_sites == [[], [BUGGY_SITE], []]


def test_small_federation_names_its_outlier_and_a_signed_limit_admits_it(create_deployment):
    deployment = create_deployment(3, model={"weight": np.zeros(2)})
    counts = {"site-1": 10, "site-2": 10, "site-3": 10**6}
    deployment.start_training(ScriptedTrainer(lambda site_id, version: (1, counts[site_id])))

    assert deployment.wait_for_abort().abort_reason is AbortReason.OUTLIERS
    output = run_command("status", deployment.path).stdout
    assert "site-3" in output
    assert "admitted_sample_count" in output

    run_command("settings", "set", deployment.path, "admitted_sample_count=1000000")
    assert deployment.wait_for_version(1).survivor_ids == deployment.site_ids


def test_update_of_the_only_site_that_trains_is_not_published(create_deployment):
    observer = StepObserver()
    deployment = create_deployment(5, model={"weight": np.zeros(2)})
    trainer = ScriptedTrainer(lambda site_id, version: (site_id == "site-2", 2000))
    deployment.start_site_thread("site-1", trainer, observer)
    deployment.start_training(trainer)

    assert deployment.wait_for_abort().abort_reason is AbortReason.TOO_FEW_CHANGED
    assert "min_changed_sites" in run_command("status", deployment.path).stdout
    assert not any(getattr(item, "opens_vector", False) for item in observer.received_messages)

    run_command("settings", "set", deployment.path, "min_changed_sites=1")
    deployment.wait_for_version(1)
    expected = trainer.get_update("site-2", 0)[0] / 5
    assert deployment.read_model(1)["weight"] == pytest.approx(expected, abs=1e-5)


def test_status_warns_if_no_site_changes_the_model(create_deployment):
    deployment = create_deployment(model={"weight": np.zeros(2)})
    deployment.start_training(ScriptedTrainer(lambda site_id, version: (0, 2000)))
    deployment.wait_for_version(1)

    assert "model_unchanged" in [problem.code for problem in deployment.get_status().problems]


def test_copy_of_a_site_costs_no_attempt_and_is_named(create_deployment, tmp_path):
    deployment = create_deployment(SITE_COUNT, max_versions=200, worker_count=1)
    shutil.copytree(deployment.get_site_directory(BUGGY_SITE).path, tmp_path / "copy")
    trainer = ScriptedTrainer(lambda site_id, version: (1, 2000))
    agent = SiteAgent(ClientDirectory(tmp_path / "copy"), TrainerRunner(trainer).produce_update)
    deployment.threads["copy"] = SiteThread(agent.run())

    deployment.start_training(trainer)

    def is_copy_named():
        problems = deployment.get_status().problems
        site_ids = [item.site_ids for item in problems if item.code == "duplicate_identity"]
        return site_ids == [(BUGGY_SITE,)]

    def is_site_left_out():
        exclusions = map(deployment.list_exclusions, deployment.list_attempts())
        return {BUGGY_SITE: Exclusion.DUPLICATE_IDENTITY} in exclusions

    wait_until(is_copy_named, "the leader names the duplicate identity")
    wait_until(is_site_left_out, "an attempt names the duplicate identity")
    deployment.wait_for_version(12)

    assert list_aborts(deployment) == []
    assert f"Sites:  {BUGGY_SITE}\n" in run_command("status", deployment.path).stdout
