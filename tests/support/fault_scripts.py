"""Simulations whose faults are injected by a test."""

from benchmarks.cluster_control import run_script
from benchmarks.fault_matrix import list_report_failures


def format_scenario(version_count, *, replica_count=3, train_seconds=0, up_mbps=None):
    """Every site is sampled, so that a site that is stuck on a faulty node shows as cut off."""
    links = f"links = [{{fraction = 1.0, down_mbps = 100, up_mbps = {up_mbps}, rtt_ms = 1}}]\n"
    return (
        f"versions = {version_count}\n"
        f"federation = {{sites = 15, replicas = {replica_count}}}\n"
        "model = {parameters = 100_000}\n"
        f"timing = {{round_seconds = 200, train_seconds = [{train_seconds}, {train_seconds}]}}\n"
        f"{links if up_mbps else ''}"
    )


def check_script(log_directory, script, version_count, **options):
    """Require all versions, without a violation, an abort, a cut-off or a traceback."""
    report = run_script(format_scenario(version_count, **options), script, log_directory)
    failures = list_report_failures(report, log_directory)
    assert not failures, failures
    return report


async def wait_for_training(control):
    await control.wait_for_status(
        "the report phase, in which the sites train",
        lambda status: status.attempt and status.attempt.phase == "report",
    )
