"""The authority's control of training, through the command line."""

import pytest

from secagg import TrainResult
from tests.integration.base_case import SITE_A
from tests.integration.deployment import REPOSITORY_PATH
from tests.support.commands import COMMAND, read_error_output, read_json_output, run_command

TRAINER = f"{__name__}:add_step"


def add_step(model, context):
    return TrainResult({name: values + context.config["step"] for name, values in model.items()}, 1)


def start_deployment(create_deployment, **options):
    """One site runs its trainer in a child process."""
    deployment = create_deployment(**options)
    run_command("config", "set", deployment.path, "step=1", "optimizer=sgd")
    path = deployment.get_site_directory(SITE_A).path
    deployment.start_site_command(SITE_A, [*COMMAND, "site", "run", path, "--trainer", TRAINER])
    deployment.start_training(add_step)
    deployment.wait_for_version(1)
    return deployment


def train_until(deployment, version):
    deployment.change_settings(max_versions=version)
    assert deployment.wait_for_version(version).survivor_ids == deployment.site_ids
    return deployment.read_model(version)


def check_site(deployment):
    path = deployment.get_site_directory(SITE_A).path
    return run_command("site", "check", path, "--trainer", TRAINER, cwd=REPOSITORY_PATH).stdout


def test_configuration_reaches_trainers_and_is_recorded(create_deployment):
    deployment = start_deployment(create_deployment)

    run_command("config", "set", deployment.path, "step=0.5")
    run_command("config", "unset", deployment.path, "optimizer")
    assert "step='nan'" in read_error_output("config", "set", deployment.path, "a=1", "step=nan")

    assert train_until(deployment, 2)["weight"] == pytest.approx([1.5, 1.5], abs=1e-4)
    assert read_json_output("config", "show", deployment.path) == {"step": 0.5}
    configs = [item["config"] for item in read_json_output("model", "list", deployment.path)]
    assert configs == [{}, {"optimizer": "sgd", "step": 1}, {"step": 0.5}]
    assert 'optimizer="sgd" step=1' in run_command("model", "list", deployment.path).stdout
    assert "1 of 1 tensors changed" in check_site(deployment)
