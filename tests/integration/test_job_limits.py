"""What further and archived jobs change in the commands of the federation."""

from tests.integration.test_jobs import JOB, create_job
from tests.support.commands import read_error_output, run_command


def test_revocation_is_refused_only_for_a_job_that_still_trains(create_deployment):
    deployment = create_deployment(5, sample_size=3)
    create_job(deployment)
    command = ("authority", "revoke", deployment.path, "site-5")

    for options in ((), ("--offline",)):
        assert f"would stop the job {JOB}" in read_error_output(*command, *options)
    run_command("job", "archive", deployment.path, JOB)

    assert "Revoked site-5" in run_command(*command).stdout


def test_damaged_record_of_another_job_blocks_no_revocation(create_deployment):
    deployment = create_deployment(5, sample_size=3)
    create_job(deployment)
    run_command("settings", "set", deployment.path, "--job", JOB, "sample_size=3")
    path = deployment.federation.operator_directory.get_job_directory(JOB)
    path.mkdir(parents=True, exist_ok=True)
    (path / "reported-version.bin").write_bytes(b"damaged")

    run_command("authority", "revoke", deployment.path, "site-5", expected_exit_code=None)

    assert "revoked" in read_error_output("model", "list", deployment.path / "sites/site-5")
