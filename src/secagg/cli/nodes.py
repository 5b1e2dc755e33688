"""`secagg cluster`, `secagg coordinator` and `secagg aggregator`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from secagg.cli.authority import (
    OPTIONAL_SYNC_SECONDS,
    check_node_revocation,
    register_key,
    send_if_reachable,
    send_missing_revocation,
)
from secagg.cli.backup import LastVersions, ask_to_continue, print_restart_steps
from secagg.cli.enrollment import install_and_report, write_request
from secagg.cli.options import (
    AcceptDisclosure,
    CertificatePath,
    Confirmed,
    Enroll,
    FederationPath,
    LogFormat,
    LogLevel,
    NodePath,
    Offline,
    RequestOutput,
    Timeout,
    create_group,
)
from secagg.cli.output import print_line, print_notes, quote_path, show_progress
from secagg.cli.session import run_with_client
from secagg.errors import ProtocolError
from secagg.logs import configure_logging
from secagg.protocol.jobs import format_job_suffix

if TYPE_CHECKING:
    from secagg.configuration import NodeDirectory

cluster_app = create_group("Run all nodes of a federation on this machine.")
coordinator_app = create_group("Run, enroll, replace or recover one node.")
aggregator_app = create_group("Add nodes that ingest uploads and have no vote.")


@cluster_app.command("up")
def run_cluster(
    directory: FederationPath, log_format: LogFormat = None, log_level: LogLevel = None
) -> None:
    """Run every node in DIRECTORY/coordinators until SIGINT or SIGTERM."""
    import asyncio

    from secagg.administration.provisioning.launcher import run_local_nodes

    configure_logging("cluster", log_format=log_format, log_level=log_level)
    asyncio.run(run_local_nodes(directory))


@coordinator_app.command("run")
def run_coordinator(
    directory: NodePath, log_format: LogFormat = None, log_level: LogLevel = None
) -> None:
    """Run one replica or aggregator until SIGINT or SIGTERM."""
    from secagg.administration.directories import require_node_directory
    from secagg.administration.provisioning.launcher import validate_node
    from secagg.coordinator.supervisor.main import run_node

    node = require_node_directory(directory)
    configure_logging(node.config.name, log_format=log_format, log_level=log_level)
    validate_node(node)
    run_node(node)


@coordinator_app.command("request")
def request_certificate(directory: NodePath, output: RequestOutput = None) -> None:
    """Create this node's key and a certificate request for the authority."""
    from secagg.administration.directories import require_node_directory
    from secagg.administration.provisioning.enrollment import create_node_request

    node = require_node_directory(directory)
    write_request(node, create_node_request(node), output)


@coordinator_app.command("install")
def install_certificate(directory: NodePath, certificate: CertificatePath) -> None:
    """Install a first or a renewed certificate. A running node needs no restart."""
    from secagg.administration.directories import require_node_directory

    install_and_report(require_node_directory(directory), certificate)


@coordinator_app.command("replace")
def replace_node(
    context: typer.Context,
    directory: FederationPath,
    name: Annotated[str, typer.Argument(help="The node whose machine or directory was lost.")],
    output: Annotated[
        Path | None, typer.Option(help="Default: DIRECTORY/coordinators/NAME.")
    ] = None,
    enroll: Enroll = False,
    allow_loss: Annotated[
        bool, typer.Option("--allow-loss", help="Even if no other replica holds some version.")
    ] = False,
    offline: Offline = False,
    timeout: Timeout = OPTIONAL_SYNC_SECONDS,
) -> None:
    """Revoke a lost node, and create a new directory with the same name and address."""
    from secagg.administration.authority.nodes import find_unused_successor, recreate_node
    from secagg.administration.control.remaining_copies import check_remaining_copies

    node = None if offline else find_unused_successor(directory, name, output)
    if node is not None and send_missing_revocation(directory, name, timeout):
        print_line(f"Completed an earlier replacement: the cluster has revoked the old {name}.")
        _print_next_step(node)
        return
    if not allow_loss and (
        offline
        or not run_with_client(directory, timeout, lambda item: check_remaining_copies(item, name))
    ):
        note = (
            f"No replica has confirmed that it holds the versions. If the disk of {name} still "
            "exists, keep it until `secagg status` has no warning."
        )
        print_notes([note])
    replicas = None
    if not offline:
        check_node_revocation(context, directory, [name], timeout)
        replicas = run_with_client(
            directory, timeout, lambda item: item.get_replica_addresses(name)
        )
    node = recreate_node(
        directory,
        name,
        output,
        enroll_by_request=enroll,
        replicas=replicas,
    )
    send_if_reachable(directory, f"the revocation of the old {name}", timeout, is_offline=offline)
    _print_next_step(node)


@coordinator_app.command("recover")
def recover_cluster(
    directory: NodePath,
    source_paths: Annotated[
        list[Path] | None,
        typer.Option(
            "--from", metavar="DIRECTORY", help="Also read this backup or disk. Repeatable."
        ),
    ] = None,
    version_options: LastVersions = None,
    branch_name: Annotated[
        str | None,
        typer.Option(
            "--branch",
            metavar="NAME",
            help="Continue the discarded history that the command has named.",
        ),
    ] = None,
    accepts_disclosure: AcceptDisclosure = False,
    is_confirmed: Confirmed = False,
) -> None:
    """Restart the cluster from this stopped replica, after a majority of the disks was lost.

    It continues from the newest entry of this disk, the running replicas and each --from.
    """
    import asyncio

    from secagg.administration.backups.version_selection import (
        NO_VERSION,
        describe_versions,
        parse_version_options,
    )
    from secagg.administration.directories import require_node_directory
    from secagg.administration.recovery.recover import Findings, recover_from_disk

    def confirm_findings(findings: Findings) -> None:
        print_notes(findings.losses)
        if is_confirmed:
            return
        prompt = f"The cluster will continue from {describe_versions(findings.versions)}"
        for discard in findings.discards:
            is_foreign = discard.version < findings.versions.get(discard.job, NO_VERSION)
            branch = " of another branch" if is_foreign else ""
            if discard.version == NO_VERSION:
                prompt += f", and discard the job {discard.job}{branch}"
            elif discard.version == discard.newest_version:
                prompt += (
                    f", and accept the disclosure of any lost versions after {discard.version}"
                    f"{format_job_suffix(discard.job)}"
                )
            else:
                prompt += (
                    f", and discard versions {discard.version + 1} to {discard.newest_version}"
                    f"{format_job_suffix(discard.job)}{branch} with their tags"
                )
        ask_to_continue(prompt, findings.unreachable_names)

    node = require_node_directory(directory)
    report = asyncio.run(
        recover_from_disk(
            node,
            parse_version_options(version_options or []),
            source_paths or (),
            confirm_findings,
            accepts_disclosure=accepts_disclosure,
            branch_name=branch_name,
        )
    )
    print_restart_steps(node.config.name, report)


@coordinator_app.command("copy-files")
def copy_files(
    source: Annotated[Path, typer.Argument(help="A backup, or another replica's directory.")],
    directory: NodePath,
) -> None:
    """Copy the verified files of SOURCE that this replica lacks. The replica may be running."""
    import asyncio

    from secagg.administration.backups.blob_copy import supply_replica
    from secagg.administration.directories import require_node_directory

    with show_progress("Copying") as report_progress:
        report = asyncio.run(
            supply_replica(source, require_node_directory(directory), report_progress)
        )
    print_line(f"Copied {report.copied_count} file(s).")
    if report.archived_count:
        print_line(
            f"Checked {report.archived_count} file(s) of archived versions in the buckets instead, "
            f"and wrote {report.written_object_count} object(s)."
        )
    if report.corrupt_paths:
        raise ProtocolError(
            f"{len(report.corrupt_paths)} corrupt file(s) were not copied, such as "
            f"{report.corrupt_paths[0]}; repeat the command with another source"
        )


@aggregator_app.command("add")
def add_node(
    directory: FederationPath,
    name: Annotated[str | None, typer.Argument(help="Default: aggregator-N.")] = None,
    host: Annotated[
        str | None, typer.Option(metavar="HOST[:PORT]", help="Default: loopback.")
    ] = None,
    worker_count: Annotated[
        int | None, typer.Option(min=1, max=256, help="Default: as on the replicas.")
    ] = None,
    enroll: Enroll = False,
    offline: Offline = False,
    timeout: Timeout = OPTIONAL_SYNC_SECONDS,
) -> None:
    """Create an aggregator's directory. The node registers with the leader when it runs."""
    from secagg.administration.authority.nodes import add_aggregator

    replicas = None
    if not offline:
        replicas = run_with_client(directory, timeout, lambda item: item.get_replica_addresses())
    node = add_aggregator(
        directory,
        name,
        host=host,
        worker_count=worker_count,
        enroll_by_request=enroll,
        replicas=replicas,
    )
    if not enroll:
        register_key(directory, node.config.name, timeout, is_offline=offline)
    _print_next_step(node)


def _print_next_step(node: "NodeDirectory") -> None:
    command = "run" if node.key_path.exists() else "request"
    print_line(f"Created {node.path}. Move it to {node.config.address.host}, and run there:")
    if node.successor_marker_path.exists() and node.key_path.exists():
        print_line(f"  secagg restore BACKUP {quote_path(node.path)}")
    print_line(f"  secagg coordinator {command} {quote_path(node.path)}")
    if not node.config.is_replica:
        print_line(f"Sites will connect to its port {node.config.address.ports.site}.")
