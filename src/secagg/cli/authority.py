"""`secagg authority`: enrollment, revocation and renewal."""

import shutil
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from secagg.cli.options import (
    DEFAULT_TIMEOUT_SECONDS,
    AllowStall,
    AsJson,
    Assignments,
    FederationPath,
    Offline,
    Timeout,
    create_group,
)
from secagg.cli.output import print_json, print_line, print_notes, print_table, quote_path
from secagg.errors import ConfigurationError

if TYPE_CHECKING:
    from secagg.administration.authority import Authority, AuthorityState
    from secagg.administration.membership import Decision
    from secagg.administration.synchronization import Decide
    from secagg.identity.issuance import CertificateRequest

app = create_group("Approve, revoke and renew sites and nodes. Needs DIRECTORY/authority.")

CertificateOutput = Annotated[
    Path | None,
    typer.Option(
        "--output", help="Directory for the certificates. Default: DIRECTORY/certificates."
    ),
]


def commit_and_report(
    directory: Path, decide: "Decide", timeout_seconds: float, *, is_offline: bool = False
) -> "Decision":
    import asyncio

    from secagg.administration.directories import FederationDirectory
    from secagg.administration.synchronization import commit_decision

    decision = asyncio.run(
        commit_decision(
            FederationDirectory(directory), decide, timeout_seconds, is_offline=is_offline
        )
    )
    print_notes(decision.notes)
    if is_offline:
        print_notes(
            [f"The cluster learns of this from `secagg authority sync {quote_path(directory)}`."]
        )
    return decision


def _parse_policy_values(assignments: list[str] | None) -> dict[str, Any]:
    from secagg.administration.settings import POLICY_KEYS, parse_settings, split_assignments

    values = parse_settings(split_assignments(assignments or ()))
    if other_keys := [key for key in values if key not in POLICY_KEYS]:
        raise ConfigurationError(
            f"--set accepts only {', '.join(POLICY_KEYS)} here; "
            f"change {other_keys[0]} with `secagg settings set`"
        )
    return values


def _deliver_and_report(directory: Path, decision: "Decision", output_path: Path | None) -> None:
    from secagg.administration.directories import FederationDirectory
    from secagg.administration.enrollment import deliver_certificate

    federation = FederationDirectory(directory)
    rows = []
    for certificate in decision.certificates:
        path, is_installed = deliver_certificate(federation, certificate, output_path)
        rows.append((path, "installed" if is_installed else "send it to its owner"))
    print_table(("CERTIFICATE", "NEXT"), rows)


@app.command("approve")
def approve_enrollment(
    directory: FederationPath,
    request_paths: Annotated[
        list[Path], typer.Argument(metavar="REQUEST...", help="Files, or directories of *.csr.")
    ],
    organization: Annotated[
        str | None, typer.Option(help="The organization of every site in this call.")
    ] = None,
    roster: Annotated[
        Path | None, typer.Option(help="A CSV file that gives each site's organization.")
    ] = None,
    replace_key: Annotated[
        bool, typer.Option("--replace-key", help="Accept a new key for an enrolled name.")
    ] = False,
    dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Only check the requests and print fingerprints.")
    ] = False,
    output: CertificateOutput = None,
    assignments: Assignments = None,
    offline: Offline = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Approve certificate requests of sites or nodes: all of them, or none."""
    from secagg.administration.authority import lock_authority
    from secagg.administration.directories import FederationDirectory
    from secagg.administration.enrollment import read_requests
    from secagg.administration.membership import approve_requests
    from secagg.administration.roster import RosterRow, read_roster

    if roster and organization is not None:
        raise ConfigurationError("pass at most one of --organization and --roster")
    requests = read_requests(request_paths)
    policy_values = _parse_policy_values(assignments)
    site_ids = dict.fromkeys(request.name for request in requests if request.role == "site")
    rows = read_roster(roster) if roster else []
    if organization is not None:
        rows = [RosterRow(site_id, organization) for site_id in site_ids]

    def decide(authority: "Authority", state: "AuthorityState") -> "Decision":
        return approve_requests(
            authority, state, requests, rows, policy_values, replace_key=replace_key
        )

    if dry_run:
        with lock_authority(FederationDirectory(directory)) as authority:
            decision = decide(authority, authority.read_state())
        print_notes(decision.notes)
    else:
        decision = commit_and_report(directory, decide, timeout, is_offline=offline)
    _print_requests(requests, decision)
    if not dry_run:
        _deliver_and_report(directory, decision, output)


def _print_requests(requests: "list[CertificateRequest]", decision: "Decision") -> None:
    organizations = {entry.site_id: entry.organization for entry in decision.state.roster.sites}
    print_table(
        ("ROLE", "NAME", "KEY FINGERPRINT", "ORGANIZATION"),
        (
            (
                request.role,
                request.name,
                request.fingerprint,
                organizations[request.name] if request.role == "site" else "",
            )
            for request in requests
        ),
    )


@app.command("add")
def add_site(
    directory: FederationPath,
    site_id: str,
    organization: Annotated[str | None, typer.Option(help="Default: the site ID.")] = None,
    assignments: Assignments = None,
    offline: Offline = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Create DIRECTORY/sites/SITE_ID with a key generated here. For trials; see `approve`."""
    from secagg.administration.directories import FederationDirectory
    from secagg.administration.enrollment import create_site_request
    from secagg.administration.membership import approve_requests
    from secagg.administration.roster import RosterRow
    from secagg.identity.issuance import decode_request

    federation = FederationDirectory(directory)
    policy_values = _parse_policy_values(assignments)
    site = federation.get_site_directory(site_id)
    if site.certificate_path.exists():
        raise ConfigurationError(f"{site.path} already exists; choose another site ID")
    is_new = not site.path.exists()
    request = decode_request(create_site_request(site.path, federation.invitation_path, site_id))
    rows = [RosterRow(site_id, site_id if organization is None else organization)]
    try:
        decision = commit_and_report(
            directory,
            lambda authority, state: approve_requests(
                authority, state, [request], rows, policy_values
            ),
            timeout,
            is_offline=offline,
        )
    except ConfigurationError:
        # After any other failure the key may be in the roster, and a repeated call reuses it.
        if is_new:
            shutil.rmtree(site.path)
        raise
    _deliver_and_report(directory, decision, None)


@app.command("revoke")
def revoke_enrollment(
    directory: FederationPath,
    site_ids: Annotated[list[str], typer.Argument(metavar="SITE_ID...")],
    assignments: Assignments = None,
    allow_stall: AllowStall = False,
    offline: Offline = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Revoke sites. --set changes policy keys, such as sample_size, in the same step."""
    from secagg.administration.membership import revoke_sites

    values = _parse_policy_values(assignments)
    commit_and_report(
        directory,
        lambda authority, state: revoke_sites(
            authority, state, site_ids, values, allow_stall=allow_stall
        ),
        timeout,
        is_offline=offline,
    )
    print_line(f"Revoked {', '.join(site_ids)}.")


@app.command("renew")
def renew_enrollment(
    directory: FederationPath,
    site_ids: Annotated[list[str] | None, typer.Option("--site", help="Repeatable.")] = None,
    node_names: Annotated[list[str] | None, typer.Option("--node", help="Repeatable.")] = None,
    operator: Annotated[bool, typer.Option("--operator", help="DIRECTORY/operator.")] = False,
    renew_all: Annotated[bool, typer.Option("--all", help="Every unrevoked certificate.")] = False,
    output: CertificateOutput = None,
) -> None:
    """Issue new certificates for enrolled keys. Needs no request and no running cluster."""
    from secagg.administration.authority import lock_authority
    from secagg.administration.directories import FederationDirectory
    from secagg.administration.membership import renew_certificates
    from secagg.identity.certificates import load_identity_key

    if not (site_ids or node_names or operator or renew_all):
        raise ConfigurationError("pass --site, --node, --operator or --all")
    federation = FederationDirectory(directory)
    with lock_authority(federation) as authority:
        state = authority.read_state()
        if renew_all:
            site_ids = [entry.site_id for entry in state.roster.sites if not entry.is_revoked]
            node_names = [name for name, node in state.nodes.items() if node.certificate]
        operator_key = None
        if operator or renew_all:
            operator_key = load_identity_key(federation.operator_directory).public_key()
        decision = renew_certificates(
            authority, state, site_ids or (), node_names or (), operator_key
        )
        authority.write_state(decision.state)
    _deliver_and_report(directory, decision, output)


@app.command("sync")
def synchronize_membership(
    directory: FederationPath, timeout: Timeout = DEFAULT_TIMEOUT_SECONDS
) -> None:
    """Send the newest signed roster and policy to the cluster."""
    from secagg.administration.membership import Decision

    state = commit_and_report(directory, lambda authority, state: Decision(state), timeout).state
    print_line(f"The cluster has roster {state.roster.serial} and policy {state.policy.serial}.")


@app.command("list")
def list_sites(directory: FederationPath, as_json: AsJson = False) -> None:
    """List the enrolled, revoked and invited sites."""
    from secagg.administration.authority import lock_authority
    from secagg.administration.directories import FederationDirectory

    with lock_authority(FederationDirectory(directory)) as authority:
        state = authority.read_state()
    rows = [
        (entry.site_id, "revoked" if entry.is_revoked else "enrolled", entry.organization)
        for entry in state.roster.sites
    ] + [
        (site_id, "invited", organization)
        for site_id, organization in state.invited_sites.items()
        if site_id not in state.roster.index_by_site_id
    ]
    columns = ("site_id", "state", "organization")
    if as_json:
        print_json([dict(zip(columns, row, strict=True)) for row in rows])
    else:
        print_table([column.upper() for column in columns], rows)
