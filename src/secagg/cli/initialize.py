"""`secagg init`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from secagg.cli.options import Assignments, Enroll, FrozenPatterns, NoFrozen, select_frozen_patterns
from secagg.cli.output import print_line, print_notes, quote_path, show_progress
from secagg.errors import ConfigurationError

if TYPE_CHECKING:
    from secagg.administration.provisioning.federation import Federation

MAX_SITE_COUNT = 1_000_000


def initialize_federation(
    directory: Annotated[Path, typer.Argument(help="A new or empty directory.")],
    model: Annotated[
        Path,
        typer.Option(help="Version 0: a safetensors file, or a checkpoint's directory or index."),
    ],
    sites: Annotated[
        int | None,
        typer.Option(min=3, max=MAX_SITE_COUNT, help="Create sites, each its own organization."),
    ] = None,
    roster: Annotated[
        Path | None, typer.Option(help="A CSV file with the columns site_id and organization.")
    ] = None,
    replicas: Annotated[
        int | None, typer.Option(help="1, 3 or 5. Default: the number of hosts, or 3.")
    ] = None,
    hosts: Annotated[
        list[str] | None,
        typer.Option(
            "--host", metavar="HOST[:PORT]", help="One for each replica. Default: loopback."
        ),
    ] = None,
    frozen: FrozenPatterns = None,
    no_frozen: NoFrozen = False,
    enroll: Enroll = False,
    assignments: Assignments = None,
) -> None:
    """Create a federation: its authority, its coordinators and its sites."""
    from secagg.administration.provisioning.federation import create_federation
    from secagg.administration.roster import create_numbered_rows, read_roster
    from secagg.administration.settings import split_assignments

    if (sites is None) == (roster is None):
        raise ConfigurationError("pass exactly one of --sites N and --roster ROSTER.csv")
    rows = read_roster(roster) if roster else create_numbered_rows(sites or 0)
    if replicas is None:
        replicas = len(hosts) if hosts else 3
    with show_progress("Creating sites") as report_progress:
        federation = create_federation(
            directory,
            model,
            rows,
            frozen_patterns=select_frozen_patterns(frozen, no_frozen),
            replica_count=replicas,
            settings=split_assignments(assignments or ()),
            hosts=hosts,
            enroll_by_request=enroll,
            report_progress=report_progress,
        )
    policy = federation.policy
    organization_count = len({row.organization for row in rows})
    print_line(
        f"Created {directory}: {replicas} replica(s), {len(rows)} {'invited ' * enroll}sites, "
        f"{organization_count} organizations."
    )
    print_line(
        f"Each attempt samples {policy.sample_size} sites and needs {policy.min_survivors} "
        f"survivors from {policy.min_organizations} organizations. Single updates stay hidden "
        f"from the coordinators colluding with up to {policy.max_colluding_sites} sampled site(s)."
    )
    if federation.frozen_description:
        print_line(federation.frozen_description)
    print_notes(federation.notes)
    _print_next_steps(federation, has_hosts=bool(hosts), enroll_by_request=enroll)


def _print_next_steps(
    federation: "Federation", *, has_hosts: bool, enroll_by_request: bool
) -> None:
    from secagg.administration.provisioning.enrollment import Invitation
    from secagg.configuration import read_config

    directory, policy = federation.path, federation.policy
    print_line("Next:")
    if has_hosts:
        print_line("  Move each node directory to its host. Keep authority/ off those hosts.")
        for node in federation.node_directories:
            print_line(f"    {node.path} -> {node.config.address.host}")
    if enroll_by_request:
        fingerprint = read_config(federation.invitation_path, Invitation).fingerprint
        print_line("  On each node: secagg coordinator request NODE_DIRECTORY")
        print_line(f"  Send {federation.invitation_path} (fingerprint {fingerprint}) to the sites.")
        print_line(
            "  On each site: secagg site request SITE_DIRECTORY --invitation FILE --site-id ID"
        )
        print_line(f"  Here: secagg authority approve {quote_path(directory)} REQUEST...")
        print_line(f"  Training starts once sample_size={policy.sample_size} sites are enrolled.")
        return
    site_path = quote_path(federation.get_site_directory(federation.site_ids[0]).path)
    print_line(
        "  secagg coordinator run NODE_DIRECTORY"
        if has_hosts
        else f"  secagg cluster up {quote_path(directory)}"
    )
    print_line(f"  secagg site run {site_path} --trainer MODULE:FUNCTION  # and each other site")
