"""`secagg authority`: enrollment, revocation and renewal."""

import contextlib
import dataclasses
import itertools
import os
import shutil
import time
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from secagg.cli.options import (
    DEFAULT_TIMEOUT_SECONDS,
    AcceptDisclosure,
    AsJson,
    Assignments,
    FederationPath,
    Offline,
    Timeout,
    create_group,
)
from secagg.cli.output import (
    defer_errors,
    print_json,
    print_line,
    print_notes,
    print_table,
    quote_path,
)
from secagg.cli.session import run_with_client
from secagg.errors import ConfigurationError, UnavailableError
from secagg.protocol.jobs import DEFAULT_JOB

if TYPE_CHECKING:
    from secagg.administration.authority.membership import Decision
    from secagg.administration.authority.record import Authority, AuthorityState
    from secagg.administration.control.synchronization import Decide, Synchronization
    from secagg.identity.issuance import CertificateRequest

app = create_group(
    "Approve, revoke and renew sites, nodes and operators. Needs DIRECTORY/authority."
)

OPTIONAL_SYNC_SECONDS = 5.0
"""The default timeout of commands that also work while the cluster is down."""

CertificateOutput = Annotated[
    Path | None,
    typer.Option(
        "--output", help="Directory for the certificates. Default: DIRECTORY/certificates."
    ),
]


def commit_and_report(
    directory: Path,
    decide: "Decide",
    timeout_seconds: float,
    *,
    is_offline: bool = False,
    checked_names: Sequence[str] = (),
    job: str = DEFAULT_JOB,
) -> "Decision":
    import asyncio

    from secagg.administration.control.synchronization import commit_decision
    from secagg.administration.directories import FederationDirectory

    if job != DEFAULT_JOB:
        from secagg.administration.control.jobs import commit_job_decision

        federation = FederationDirectory(directory)
        decision = asyncio.run(commit_job_decision(federation, job, decide, timeout_seconds))
        print_notes(decision.notes)
        return decision
    decision = asyncio.run(
        commit_decision(
            FederationDirectory(directory),
            decide,
            timeout_seconds,
            is_offline=is_offline,
            checked_names=checked_names,
        )
    )
    print_notes(decision.notes)
    defer_errors(decision.job_failures)
    if is_offline:
        print_notes(
            [f"The cluster learns of this from `secagg authority sync {quote_path(directory)}`."]
        )
    return decision


def _synchronize(
    directory: Path, timeout_seconds: float, *, allow_stall: bool = False
) -> "Synchronization":
    import asyncio

    from secagg.administration.control.synchronization import synchronize_cluster
    from secagg.administration.directories import FederationDirectory

    result = asyncio.run(
        synchronize_cluster(
            FederationDirectory(directory), timeout_seconds, allow_stall=allow_stall
        )
    )
    print_notes(result.notes)
    defer_errors(result.job_failures)
    return result


def _create_deferral_error(names: Sequence[str]) -> ConfigurationError:
    from secagg.administration.control.running_majority import describe_deferral

    return ConfigurationError(f"the cluster has every change except {describe_deferral(names)}")


def send_if_reachable(
    directory: Path, change: str, timeout_seconds: float, *, is_offline: bool
) -> None:
    """For changes that a cluster may need before it can run, so that a failure is only a note."""
    from secagg.administration.control.running_majority import describe_deferral

    cause = "--offline was passed"
    if not is_offline:
        try:
            if names := _synchronize(directory, timeout_seconds).deferred_names:
                print_notes([f"The cluster has every change except {describe_deferral(names)}."])
            else:
                print_line(f"The cluster has {change}.")
            return
        except UnavailableError as error:
            cause = " ".join(str(error).split())
    command = f"secagg authority sync {quote_path(directory)}"
    print_notes([f"The cluster lacks {change} until you run `{command}`: {cause}"])


def confirm_recovery(directory: Path, timeout_seconds: float) -> None:
    """Sign and send the next incarnation, or say that training waits for it."""
    from secagg.administration.directories import FederationDirectory

    if os.access(FederationDirectory(directory).authority_path, os.R_OK):
        _synchronize(directory, timeout_seconds)
    else:
        print_notes(["After a recovery, training also waits for `secagg authority sync`."])


def send_missing_revocation(directory: Path, node_name: str, timeout_seconds: float) -> bool:
    """Return whether the cluster lacked a recorded revocation of the node, and now has it."""
    result = _synchronize(directory, timeout_seconds)
    if node_name in result.deferred_names:
        raise _create_deferral_error(result.deferred_names)
    entries = zip(result.state.signed_revocations, result.state.revocations, strict=True)
    return any(
        (revocation.role, revocation.name) == ("node", node_name)
        for signed_revocation, revocation in entries
        if signed_revocation not in result.previous_status.signed_revocations
    )


def check_node_revocation(
    context: typer.Context, directory: Path, names: Sequence[str], timeout_seconds: float
) -> None:
    """No other command passes this check until the command of `context` has ended."""
    from secagg.administration.authority.record import lock_node_revocations
    from secagg.administration.control.running_majority import check_running_majority
    from secagg.administration.directories import FederationDirectory

    context.with_resource(lock_node_revocations(FederationDirectory(directory)))
    state = _read_state(directory)
    run_with_client(
        directory, timeout_seconds, lambda client: check_running_majority(client, state, names)
    )


def register_key(directory: Path, name: str, timeout_seconds: float, *, is_offline: bool) -> None:
    """The key works without this. An authority that is restored from a backup needs the record."""
    send_if_reachable(
        directory, f"a record of the key of {name}", timeout_seconds, is_offline=is_offline
    )


def _parse_policy_values(assignments: list[str] | None) -> dict[str, Any]:
    from secagg.administration.settings import POLICY_KEYS, parse_settings, split_assignments

    values = parse_settings(split_assignments(assignments or ()))
    if other_keys := [key for key in values if key not in POLICY_KEYS]:
        raise ConfigurationError(
            f"--set accepts only {', '.join(POLICY_KEYS)} here; "
            f"change {other_keys[0]} with `secagg settings set`"
        )
    return values


def _deliver_and_report(
    directory: Path,
    decision: "Decision",
    output_path: Path | None,
    next_step: str = "send it to its owner",
) -> None:
    from secagg.administration.directories import FederationDirectory
    from secagg.administration.provisioning.enrollment import deliver_certificate

    federation = FederationDirectory(directory)
    rows = []
    for certificate in decision.certificates:
        path, is_installed = deliver_certificate(federation, certificate, output_path)
        rows.append((path, "installed" if is_installed else next_step))
    print_table(("CERTIFICATE", "NEXT"), rows)


@app.command("approve")
def approve_enrollment(
    context: typer.Context,
    directory: FederationPath,
    request_paths: Annotated[
        list[Path], typer.Argument(metavar="REQUEST...", help="Files, or directories of *.csr.")
    ],
    organization: Annotated[
        str | None, typer.Option(help="For the sites that are neither invited nor enrolled.")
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
    accepts_disclosure: AcceptDisclosure = False,
    offline: Offline = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Approve certificate requests of sites or nodes: all of them, or none."""
    from secagg.administration.authority.membership import approve_requests, list_organization_rows
    from secagg.administration.authority.record import lock_authority
    from secagg.administration.directories import FederationDirectory
    from secagg.administration.provisioning.enrollment import read_requests
    from secagg.administration.roster import read_roster

    if roster and organization is not None:
        raise ConfigurationError("pass at most one of --organization and --roster")
    requests = read_requests(request_paths)
    policy_values = _parse_policy_values(assignments)
    site_ids = dict.fromkeys(request.name for request in requests if request.role == "site")
    file_rows = read_roster(roster) if roster else []

    def decide(authority: "Authority", state: "AuthorityState") -> "Decision":
        rows = file_rows
        if organization is not None:
            rows = list_organization_rows(state, site_ids, organization)
        return approve_requests(
            authority,
            state,
            requests,
            rows,
            policy_values,
            replace_key=replace_key,
            accepts_disclosure=accepts_disclosure,
        )

    if replace_key and not offline and (names := _list_replaced_nodes(directory, requests)):
        check_node_revocation(context, directory, names, timeout)
    if dry_run:
        with lock_authority(FederationDirectory(directory)) as authority:
            decision = decide(authority, authority.read_state())
        print_notes(decision.notes)
    else:
        decision = commit_and_report(directory, decide, timeout, is_offline=offline)
    _print_requests(requests, decision)
    if not dry_run:
        _deliver_and_report(directory, decision, output)
        if not decision.needs_cluster and not offline:
            timeout = timeout if replace_key else min(timeout, OPTIONAL_SYNC_SECONDS)
            send_if_reachable(directory, "this change of keys", timeout, is_offline=False)


def _list_replaced_nodes(directory: Path, requests: "list[CertificateRequest]") -> list[str]:
    keys = [certificate.public_key() for certificate in _read_state(directory).certificates]
    return [item.name for item in requests if item.role == "node" and item.public_key not in keys]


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
    organization: Annotated[
        str | None, typer.Option(help="Default: the invited or enrolled one, or else the site ID.")
    ] = None,
    assignments: Assignments = None,
    accepts_disclosure: AcceptDisclosure = False,
    offline: Offline = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Create DIRECTORY/sites/SITE_ID with a key generated here. For trials; see `approve`."""
    from secagg.administration.authority.membership import approve_requests
    from secagg.administration.directories import FederationDirectory
    from secagg.administration.provisioning.enrollment import create_site_request
    from secagg.administration.roster import RosterRow
    from secagg.identity.issuance import decode_request

    federation = FederationDirectory(directory)
    policy_values = _parse_policy_values(assignments)
    site = federation.get_site_directory(site_id)
    if site.certificate_path.exists():
        raise ConfigurationError(f"{site.path} already exists; choose another site ID")
    is_new = not site.path.exists()
    request = decode_request(create_site_request(site.path, federation.invitation_path, site_id))

    def decide(authority: "Authority", state: "AuthorityState") -> "Decision":
        is_known = site_id in state.invited_sites or site_id in state.roster.index_by_site_id
        rows = [RosterRow(site_id, site_id if organization is None else organization)]
        # Beside invited sites, an unknown ID is more likely a misspelling than an organization.
        if organization is None and (is_known or state.invited_sites):
            rows = []
        return approve_requests(
            authority, state, [request], rows, policy_values, accepts_disclosure=accepts_disclosure
        )

    try:
        decision = commit_and_report(directory, decide, timeout, is_offline=offline)
    except ConfigurationError:
        # After any other failure the key may be in the roster, and a repeated call reuses it.
        if is_new:
            shutil.rmtree(site.path)
        raise
    _deliver_and_report(directory, decision, None)


@app.command("add-operator")
def add_operator(
    directory: FederationPath,
    name: str,
    replace_key: Annotated[
        bool, typer.Option("--replace-key", help="Revoke the key that NAME has now.")
    ] = False,
    output: Annotated[Path | None, typer.Option(help="Default: DIRECTORY/operators/NAME.")] = None,
    offline: Offline = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Create an operator directory for one person. The audit log shows NAME."""
    from secagg.administration.authority.operators import adopt_operator_revocation, create_operator
    from secagg.administration.directories import FederationDirectory
    from secagg.transport.errors import RequestError

    federation = FederationDirectory(directory)
    operator = create_operator(federation, name, output, replace_key=replace_key)
    print_line(f"Wrote {operator.path}. It holds the private key of {name}.")
    if not replace_key:
        register_key(directory, name, min(timeout, OPTIONAL_SYNC_SECONDS), is_offline=offline)
        return
    while True:
        try:
            send_if_reachable(directory, "the old key's revocation", timeout, is_offline=offline)
            return
        except RequestError as error:
            # A restored authority may lack a revocation that is dated ahead of its clock.
            entry = error.signed_revocation
            if not (entry and adopt_operator_revocation(federation, name, entry)):
                raise
        create_operator(federation, name, output, replace_key=True)


@app.command("revoke")
def revoke_enrollment(
    context: typer.Context,
    directory: FederationPath,
    site_ids: Annotated[list[str] | None, typer.Argument(metavar="[SITE_ID...]")] = None,
    organizations: Annotated[
        list[str] | None,
        typer.Option("--organization", help="Its sites and invitations. Repeatable."),
    ] = None,
    operator_names: Annotated[
        list[str] | None, typer.Option("--operator", help="Repeatable.")
    ] = None,
    node_names: Annotated[list[str] | None, typer.Option("--node", help="Repeatable.")] = None,
    assignments: Assignments = None,
    allow_stall: Annotated[
        bool,
        typer.Option(
            "--allow-stall",
            help="Revoke even if that ends the quorum, or the roster can no longer fill a sample.",
        ),
    ] = False,
    offline: Offline = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Revoke sites, operators or nodes. --set changes policy keys in the same step."""
    from secagg.administration.authority.credentials import revoke_keys
    from secagg.administration.authority.membership import (
        list_organization_sites,
        require_job_samples,
        revoke_sites,
    )
    from secagg.administration.control.jobs import list_ended_jobs
    from secagg.identity.certificates import Role, parse_subject

    if not (site_ids or organizations or operator_names or node_names):
        raise ConfigurationError("pass a SITE_ID, --organization, --operator or --node")
    values = _parse_policy_values(assignments)
    if node_names and not (offline or allow_stall):
        check_node_revocation(context, directory, node_names, timeout)

    revoked_ids: list[str] = []
    ended_jobs: list[str] = []
    is_checked = bool(site_ids or organizations) and not allow_stall
    if is_checked and not offline and (jobs := _read_state(directory).jobs):
        with contextlib.suppress(UnavailableError):  # The next step reports that.
            ended_jobs = run_with_client(
                directory, timeout, lambda client: list_ended_jobs(client, jobs)
            )

    def decide(authority: "Authority", state: "AuthorityState") -> "Decision":
        groups = (list_organization_sites(state, name) for name in organizations or ())
        revoked_ids[:] = dict.fromkeys(itertools.chain(site_ids or (), *groups))
        holders: list[tuple[Role, str]] = [("operator", name) for name in operator_names or ()]
        holders += [("node", name) for name in node_names or ()]
        subjects = [parse_subject(certificate.subject) for certificate in state.certificates]
        state = revoke_keys(
            authority, state, operator_names or (), node_names or (), allow_stall=allow_stall
        )
        decision = revoke_sites(authority, state, revoked_ids, values, allow_stall=allow_stall)
        if is_checked:
            require_job_samples(state, decision.state, ended_jobs)
        return dataclasses.replace(
            decision,
            keyless_names=[holder for holder in holders if holder not in subjects],
        )

    decision = commit_and_report(
        directory, decide, timeout, is_offline=offline, checked_names=node_names or ()
    )
    state, keyless_names = decision.state, [name for _, name in decision.keyless_names]
    holder_names = (*(operator_names or ()), *(node_names or ()))
    if names := revoked_ids + [name for name in holder_names if name not in keyless_names]:
        print_line(f"Revoked {', '.join(names)}.")
    print_notes(
        f"Every recorded key of {name} was revoked earlier. Any other key is now revoked too."
        for name in keyless_names
    )
    print_notes(
        f"The cluster lacks a replica until `secagg coordinator replace {quote_path(directory)} "
        f"{name}` has created its successor, and that runs."
        for name in node_names or ()
        if state.nodes[name].config.is_replica
    )


def _validate_clock(cluster_time: float) -> None:
    from secagg.identity.issuance import BACKDATING
    from secagg.identity.renewal import START_MARGIN

    if (lead_seconds := time.time() - cluster_time) > (BACKDATING - START_MARGIN).total_seconds():
        raise ConfigurationError(
            f"this machine's clock is {lead_seconds / 3600:.0f} hours ahead of the cluster's, so "
            "new certificates would not be valid yet. Nothing was renewed; correct the wrong clock"
        )


@app.command("renew")
def renew_enrollment(
    directory: FederationPath,
    site_ids: Annotated[list[str] | None, typer.Option("--site", help="Repeatable.")] = None,
    node_names: Annotated[list[str] | None, typer.Option("--node", help="Repeatable.")] = None,
    operator: Annotated[bool, typer.Option("--operator", help="Every operator.")] = False,
    renew_all: Annotated[bool, typer.Option("--all", help="Every unrevoked certificate.")] = False,
    output: CertificateOutput = None,
    offline: Offline = False,
    timeout: Timeout = OPTIONAL_SYNC_SECONDS,
) -> None:
    """Issue new certificates for enrolled keys. The cluster delivers them to their holders."""
    from secagg.administration.authority.membership import renew_certificates
    from secagg.administration.authority.record import lock_authority
    from secagg.administration.directories import FederationDirectory

    if not (site_ids or node_names or operator or renew_all):
        raise ConfigurationError("pass --site, --node, --operator or --all")
    if not offline:
        with contextlib.suppress(UnavailableError):  # This also completes a restored record.
            _validate_clock(_synchronize(directory, timeout).previous_status.time)
    with lock_authority(FederationDirectory(directory)) as authority:
        state = authority.read_state()
        if renew_all:
            site_ids = [entry.site_id for entry in state.roster.sites if not entry.is_revoked]
            node_names = [name for name, node in state.nodes.items() if node.certificate]
        operator_names = state.operators if operator or renew_all else ()
        decision = renew_certificates(
            authority, state, site_ids or (), node_names or (), operator_names
        )
        authority.write_state(decision.state)
    # First, because the operator's own certificate may have expired.
    _deliver_and_report(directory, decision, output, "the cluster delivers it")
    print_notes(["A holder whose certificate has expired cannot connect; send it its file."])
    send_if_reachable(directory, "the renewed certificates", timeout, is_offline=offline)


@app.command("sync")
def synchronize_membership(
    directory: FederationPath,
    allow_stall: Annotated[
        bool, typer.Option("--allow-stall", help="Send a revocation even if it ends the quorum.")
    ] = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Send the newest roster, policy, revocations and renewed certificates to the cluster."""
    result = _synchronize(directory, timeout, allow_stall=allow_stall)
    if result.deferred_names:
        raise _create_deferral_error(result.deferred_names)
    state = result.state
    print_line(f"The cluster has roster {state.roster.serial} and policy {state.policy.serial}.")


@app.command("passphrase")
def change_passphrase(
    directory: FederationPath,
    remove: Annotated[bool, typer.Option("--remove", help="Store the keys unencrypted.")] = False,
) -> None:
    """Encrypt the authority's keys, or change their passphrase."""
    from secagg.administration.authority.keys import read_keys, read_new_passphrase, write_keys
    from secagg.administration.authority.record import lock_authority_path
    from secagg.administration.directories import FederationDirectory

    with lock_authority_path(FederationDirectory(directory)) as path:
        write_keys(path, read_keys(path), None if remove else read_new_passphrase())
    print_line(f"The keys in {path} are {'unencrypted' if remove else 'encrypted'}.")


def _read_state(directory: Path) -> "AuthorityState":
    from secagg.administration.authority.record import lock_authority_path, read_authority_state
    from secagg.administration.directories import FederationDirectory

    with lock_authority_path(FederationDirectory(directory)) as path:
        return read_authority_state(path)


@app.command("keys")
def list_keys(directory: FederationPath, as_json: AsJson = False) -> None:
    """List the current and the revoked keys of operators and nodes."""
    from secagg.administration.authority.credentials import describe_keys

    columns = ("role", "name", "fingerprint", "state")
    _print_rows(columns, describe_keys(_read_state(directory)), as_json)


@app.command("list")
def list_sites(directory: FederationPath, as_json: AsJson = False) -> None:
    """List the enrolled, revoked and invited sites."""
    state = _read_state(directory)
    rows = [
        (entry.site_id, "revoked" if entry.is_revoked else "enrolled", entry.organization)
        for entry in state.roster.sites
    ] + [
        (site_id, "invited", organization)
        for site_id, organization in state.invited_sites.items()
        if site_id not in state.roster.index_by_site_id
    ]
    _print_rows(("site_id", "state", "organization"), rows, as_json)


def _print_rows(columns: Sequence[str], rows: Sequence[Sequence[str]], as_json: bool) -> None:
    if as_json:
        print_json([dict(zip(columns, row, strict=True)) for row in rows])
    else:
        print_table([column.upper() for column in columns], rows)
