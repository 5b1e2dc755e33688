"""The authority's decisions: approve, revoke and renew, and change the policy.

The functions return a `Decision` and store nothing. `commit_decision` stores it and then sends it.
"""

import difflib
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from msgspec.structs import replace

from secagg.administration.authority.credentials import (
    get_node_record,
    get_operator_certificate,
    revoke_node,
)
from secagg.administration.authority.key_adoption import register_legacy_certificates
from secagg.administration.authority.policy import (
    MAX_DEFAULT_SAMPLE_SIZE,
    derive_policy,
    describe_shortfall,
    list_policy_notes,
)
from secagg.administration.authority.record import Authority, AuthorityState, NodeRecord
from secagg.administration.authority.renewals import trim_renewals
from secagg.administration.roster import RosterRow, fold_organization, normalize_rows
from secagg.administration.settings import requires_groups
from secagg.errors import ConfigurationError
from secagg.identity.certificates import PublicKey, Role, compute_key_digest, encode_certificate
from secagg.identity.issuance import CertificateRequest, get_issue_time_ns, read_node_address
from secagg.identity.renewal import sign_renewal
from secagg.protocol.credentials import format_holder, sign_renewals
from secagg.protocol.differencing import (
    are_uniform_samples_random_enough,
    require_disclosure_acceptance,
)
from secagg.protocol.membership import Roster, RosterEntry, sign_document
from secagg.protocol.operations import MAX_DOCUMENT_BYTES
from secagg.protocol.tasks.groups import extend_groups, list_enrolled_sites, list_usable_groups
from secagg.protocol.verdict import MAX_NAMED_SITE_COUNT


@dataclass(frozen=True)
class Decision:
    state: AuthorityState
    certificates: Sequence[x509.Certificate] = ()
    notes: Sequence[str] = ()
    needs_cluster: bool = True
    """False for node certificates alone, which must exist before a cluster can run."""
    keyless_names: Sequence[tuple[Role, str]] = ()
    """The holders that were to be revoked, but of which the authority has no unrevoked key."""
    job_failures: Sequence[str] = ()
    """Why a further job has not got the policy that follows from this decision."""


def _list_organizations(entries: Iterable[RosterEntry]) -> list[str]:
    return [entry.organization for entry in entries if not entry.is_revoked]


def get_site_index(roster: Roster, site_id: str) -> int:
    if site_id not in roster.index_by_site_id:
        raise ConfigurationError(
            f"site_id={site_id!r} is not in the roster; `secagg authority list` prints the roster"
        )
    return roster.index_by_site_id[site_id]


def validate_roster_size(signed_roster: bytes) -> None:
    """A revocation of a site sends the whole roster in one command."""
    if len(signed_roster) > MAX_DOCUMENT_BYTES:
        raise ConfigurationError(
            f"the roster would have {len(signed_roster)} bytes, expected at most "
            f"{MAX_DOCUMENT_BYTES}. Nothing was changed; use fewer sites or shorter names"
        )


def _sign_membership(
    authority: Authority,
    state: AuthorityState,
    entries: Sequence[RosterEntry],
    policy_changes: Mapping[str, Any],
    *,
    allow_stall: bool,
) -> Decision:
    """Sign the roster and the policy that follows from it, each only if it changed."""
    old_roster, old_policy = state.roster, state.policy
    organizations = _list_organizations(entries)
    values = {**state.policy_values, **policy_changes}
    policy = derive_policy(
        old_policy.federation_id,
        old_policy.serial,
        old_policy.genesis_digest,
        organizations,
        values,
    )
    policy = replace(policy, trainer_config=old_policy.trainer_config, job=old_policy.job)
    notes = list_policy_notes(policy, organizations) if policy != old_policy else []
    old_count, count = old_policy.max_colluding_sites, policy.max_colluding_sites
    if count != old_count and "max_colluding_sites" not in policy_changes:
        notes.append(
            f"The derived max_colluding_sites changes from {old_count} to {count}, so a task needs "
            f"at least {count + 2} sites."
        )
    if shortfall := describe_shortfall(policy, organizations):
        was_stalled = describe_shortfall(old_policy, _list_organizations(old_roster.sites))
        if not (allow_stall or was_stalled):
            raise ConfigurationError(
                f"this change would stop training: {shortfall}. Nothing was changed; "
                "pass --allow-stall to apply it anyway"
            )
        notes = [f"Training waits, because {shortfall}."]
        if pending_ids := state.invited_sites.keys() - {entry.site_id for entry in entries}:
            notes.append(f"{len(pending_ids)} invited site(s) join the roster once approved.")
    state = replace(state, policy_values={**values, "sample_size": policy.sample_size})
    if policy != old_policy:
        policy = replace(policy, serial=policy.serial + 1)
        state = replace(state, signed_policy=sign_document(authority.signing_key, policy))
    if tuple(entries) != old_roster.sites:
        replaced_keys = old_roster.replaced_keys + tuple(
            old.identity_key
            for old, new in zip(old_roster.sites, entries, strict=False)
            if old.identity_key != new.identity_key
        )
        roster = replace(
            old_roster,
            serial=old_roster.serial + 1,
            sites=tuple(entries),
            replaced_keys=replaced_keys,
        )
        # Scheduled evaluations count new sites without a further command.
        if roster.groups or requires_groups(values):
            roster = replace(roster, groups=extend_groups(roster))
        notes += _describe_ungrouped_sites(old_roster, roster)
        signed_roster = sign_document(authority.signing_key, roster)
        if len(roster.sites) > len(old_roster.sites):
            validate_roster_size(signed_roster)
        state = replace(state, signed_roster=signed_roster)
    return Decision(state, notes=notes)


def _describe_ungrouped_sites(old_roster: Roster, roster: Roster) -> list[str]:
    """Name the sites that a change leaves without a usable group, unless no task has used any."""
    if not roster.groups:
        return []
    old_indexes, indexes = (
        set(list_enrolled_sites(item, list_usable_groups(item))) for item in (old_roster, roster)
    )
    if not (site_ids := [roster.sites[index].site_id for index in sorted(indexes - old_indexes)]):
        return []
    names = ", ".join(site_ids[:MAX_NAMED_SITE_COUNT])
    return [
        f"Tasks now omit {len(site_ids)} site(s) without a usable fixed group: {names}. "
        "`secagg authority regroup` assigns them."
    ]


def change_policy(
    authority: Authority,
    state: AuthorityState,
    policy_changes: Mapping[str, Any],
    *,
    allow_stall: bool = False,
    accepts_disclosure: bool = False,
) -> Decision:
    roster = state.roster
    decision = _sign_membership(
        authority, state, roster.sites, policy_changes, allow_stall=allow_stall
    )
    _require_job_acceptance(state, decision.state, is_accepted=accepts_disclosure)
    return decision


def _require_job_acceptance(
    old_state: AuthorityState, new_state: AuthorityState, *, is_accepted: bool
) -> None:
    if sample_size := _find_exposing_sample_size(old_state, new_state):
        subject = "sample_size" if old_state.roster == new_state.roster else "enrollment"
        require_disclosure_acceptance(
            f"this {subject}, if two jobs' models resemble each other,",
            sample_size,
            new_state.roster,
            is_accepted=is_accepted,
        )


def _find_exposing_sample_size(old_state: AuthorityState, new_state: AuthorityState) -> int | None:
    """Return the sample size of a job that needed no acceptance of disclosure, and now does."""
    if not old_state.jobs:
        return None
    sizes = {(old_state.policy.sample_size, new_state.policy.sample_size)}
    other_sizes = (record.policy_values.get("sample_size") for record in old_state.jobs.values())
    sizes.update((size, size) for size in other_sizes if isinstance(size, int))
    return next(
        (
            new_size
            for old_size, new_size in sorted(sizes)
            if are_uniform_samples_random_enough(old_size, old_state.roster)
            and not are_uniform_samples_random_enough(new_size, new_state.roster)
        ),
        None,
    )


def revoke_sites(
    authority: Authority,
    state: AuthorityState,
    site_ids: Iterable[str],
    policy_changes: Mapping[str, Any],
    *,
    allow_stall: bool = False,
) -> Decision:
    """A site that has not enrolled yet loses its invitation."""
    entries, invited_sites = list(state.roster.sites), dict(state.invited_sites)
    for site_id in site_ids:
        was_invited = invited_sites.pop(site_id, None) or site_id in state.withdrawn_sites
        if not was_invited or site_id in state.roster.index_by_site_id:
            index = get_site_index(state.roster, site_id)
            entries[index] = replace(entries[index], is_revoked=True)
    withdrawn_ids = (
        state.invited_sites.keys() - invited_sites.keys() - state.roster.index_by_site_id.keys()
    )
    state = replace(
        state, invited_sites=invited_sites, withdrawn_sites=state.withdrawn_sites | withdrawn_ids
    )
    decision = _sign_membership(authority, state, entries, policy_changes, allow_stall=allow_stall)
    if not _find_exposing_sample_size(state, decision.state):
        return decision
    # A revocation may be urgent, so it is not refused.
    note = (
        "The samples of the remaining sites vary so little that two jobs with similar models can "
        "disclose the update of a site that drops out. Enroll more sites, or archive a job."
    )
    return Decision(decision.state, notes=[*decision.notes, note])


def require_job_samples(
    previous: AuthorityState, state: AuthorityState, ended_jobs: Collection[str]
) -> None:
    """Raise if the roster of `state` can no longer fill the sample of a further job."""
    organizations = [_list_organizations(item.roster.sites) for item in (previous, state)]
    for job in sorted(state.jobs.keys() - set(ended_jobs)):
        policy = state.select_job(job).policy
        old_shortfall, shortfall = (describe_shortfall(policy, names) for names in organizations)
        if shortfall and not old_shortfall:
            raise ConfigurationError(
                f"this change would stop the job {job}: {shortfall}. Nothing was changed; change "
                f"it with `secagg settings set --job {job}`, or pass --allow-stall"
            )


def _get_organizations(state: AuthorityState) -> dict[str, str]:
    """Return the organization of each invited, enrolled or revoked site, by its ID."""
    return state.invited_sites | {entry.site_id: entry.organization for entry in state.roster.sites}


def list_organization_sites(state: AuthorityState, organization: str) -> list[str]:
    """The spelling may differ as it may between the rows of a roster file."""
    folded_name = fold_organization(organization)
    site_ids = [
        site_id
        for site_id, name in _get_organizations(state).items()
        if fold_organization(name) == folded_name
    ]
    if not site_ids:
        raise ConfigurationError(
            f"organization={organization!r} has no site in the roster; "
            "`secagg authority list` prints the roster"
        )
    return site_ids


def approve_requests(
    authority: Authority,
    state: AuthorityState,
    requests: Sequence[CertificateRequest],
    rows: Sequence[RosterRow],
    policy_changes: Mapping[str, Any],
    *,
    replace_key: bool = False,
    accepts_disclosure: bool = False,
) -> Decision:
    """Approve all of `requests` or none. Approving a request again issues a new certificate.

    A site's organization comes from `rows`, the roster or the invited sites, never from a request.
    """
    _validate_requests(state, requests, replace_key)
    site_keys = {
        request.name: request.public_key.public_bytes_raw()
        for request in requests
        if isinstance(request.public_key, Ed25519PublicKey)
    }
    entries = _enroll_sites(state, site_keys, rows, replace_key)
    _refuse_legacy_replacements(state, requests)
    decision = _sign_membership(authority, state, entries, policy_changes, allow_stall=False)
    _require_job_acceptance(state, decision.state, is_accepted=accepts_disclosure)
    issued = _issue_certificates(authority, decision.state, requests)
    notes = [*_describe_moved_sites(state, entries), *decision.notes]
    site_count, policy = len(_list_organizations(entries)), decision.state.policy
    if (
        len(entries) > len(state.roster.sites)
        and policy.sample_size < site_count <= MAX_DEFAULT_SAMPLE_SIZE
    ):
        notes.append(
            f"Each attempt still samples {policy.sample_size} of the {site_count} sites; "
            "`secagg settings set DIRECTORY sample_size=auto` samples all."
        )
    return Decision(issued.state, issued.certificates, notes, bool(site_keys or policy_changes))


def _validate_requests(
    state: AuthorityState, requests: Sequence[CertificateRequest], replace_key: bool
) -> None:
    key_by_name: dict[tuple[Role, str], PublicKey] = {}
    revoked_keys = {revocation.key_digest for revocation in state.revocations}
    for request in requests:
        if request.role == "operator":
            raise ConfigurationError(
                f"{request.name} requests the operator role, expected a site or a node"
            )
        if (
            key_by_name.setdefault((request.role, request.name), request.public_key)
            != request.public_key
        ):
            raise ConfigurationError(
                f"two requests for {request.name} have different keys; ask its owner for one"
            )
        if request.role == "node" and compute_key_digest(request.public_key) in revoked_keys:
            raise ConfigurationError(
                f"this key of {request.name} is revoked; create a new directory with "
                "`secagg coordinator replace`"
            )
        if request.role == "node":
            _validate_key_time(state, request)
        if request.role == "node" and not replace_key:
            certificate = get_node_record(state, request.name).certificate
            if certificate and _read_public_key(certificate) != request.public_key:
                raise _create_key_conflict_error(request.name)


def _refuse_legacy_replacements(
    state: AuthorityState, requests: Sequence[CertificateRequest]
) -> None:
    """An earlier release may have replaced the key of such a request, and left no record of it."""
    for request in requests:
        index = state.roster.index_by_site_id.get(request.name)
        if request.is_legacy and index is not None:
            key = Ed25519PublicKey.from_public_bytes(state.roster.sites[index].identity_key)
            if key != request.public_key:
                raise ConfigurationError(
                    f"this request of {request.name} predates release 0.3.0, so its key may have "
                    "been replaced since; leave it out. If that key is the new one, the site must "
                    "repeat `secagg site request` with this release"
                )


def _validate_key_time(state: AuthorityState, request: CertificateRequest) -> None:
    """A new certificate would exempt a node's unrecorded key from a revocation by time."""
    key_time_ns = request.key_time_ns
    pem = get_node_record(state, request.name).certificate
    if pem and _read_public_key(pem) == request.public_key:
        key_time_ns = get_issue_time_ns(x509.load_pem_x509_certificate(pem))
    if key_time_ns < state.get_min_issue_time_ns("node", request.name):
        raise ConfigurationError(
            f"this request of {request.name} predates the latest revocation of that name, so its "
            "key counts as revoked; create the request in the directory from the latest "
            "`secagg coordinator replace --enroll`, or run that command again"
        )


def _create_key_conflict_error(name: str) -> ConfigurationError:
    return ConfigurationError(
        f"{name} is already enrolled with another key; confirm the request with its owner "
        "and pass --replace-key"
    )


def _refuse_revoked_invitations(state: AuthorityState, site_ids: Iterable[str]) -> None:
    """A record of 0.4.0, or one from a backup, can keep a revoked organization's invitations."""
    revoked_names = {entry.organization for entry in state.roster.sites}
    revoked_names.difference_update(_list_organizations(state.roster.sites))
    for site_id in sorted(set(site_ids) - state.roster.index_by_site_id.keys()):
        if site_id in state.withdrawn_sites:
            cause = f"the invitation of {site_id} is revoked"
        elif (name := state.invited_sites.get(site_id)) in revoked_names:
            cause = (
                f"{site_id} is invited for organization={name!r}, all of whose sites are revoked"
            )
        else:
            continue
        raise ConfigurationError(
            f"{cause}; leave out its request, or admit it again with --replace-key"
        )


def list_organization_rows(
    state: AuthorityState, site_ids: Collection[str], organization: str
) -> list[RosterRow]:
    """Give `organization` to each of `site_ids` that has no other."""
    known = _get_organizations(state)
    folded_name = fold_organization(organization)
    rows = [
        RosterRow(site_id, organization)
        for site_id in site_ids
        if fold_organization(known.get(site_id, organization)) == folded_name
    ]
    if site_ids and not rows:
        site_id = next(iter(site_ids))
        raise ConfigurationError(
            f"--organization {organization!r} applies to none of these sites: {site_id} belongs "
            f"to {known[site_id]!r}. To move a site, pass --roster with a row for it"
        )
    return rows


def _describe_moved_sites(state: AuthorityState, entries: Iterable[RosterEntry]) -> list[str]:
    known = _get_organizations(state)
    return [
        f"{entry.site_id} moves from organization {known[entry.site_id]} to {entry.organization}."
        for entry in entries
        if known.get(entry.site_id, entry.organization) != entry.organization
    ]


def _enroll_sites(
    state: AuthorityState,
    site_keys: Mapping[str, bytes],
    rows: Sequence[RosterRow],
    replace_key: bool,
) -> list[RosterEntry]:
    entries = list(state.roster.sites)
    if not replace_key:
        _refuse_revoked_invitations(state, site_keys)
    organization_by_site_id = _get_organizations(state)
    for row in normalize_rows(rows, organization_by_site_id.values()):
        organization_by_site_id[row.site_id] = row.organization
    index_by_folded_id = {entry.site_id.lower(): index for index, entry in enumerate(entries)}
    site_id_by_key = {entry.identity_key: entry.site_id for entry in entries}
    for site_id, key in site_keys.items():
        if site_id not in organization_by_site_id:
            matches = difflib.get_close_matches(site_id, organization_by_site_id, n=1)
            suggestion = f" (the most similar ID is {matches[0]!r})" if matches else ""
            raise ConfigurationError(
                f"site_id={site_id!r} is neither invited nor enrolled{suggestion}; have the site "
                "create its request with the right --site-id, or "
                "pass --organization, or --roster with a row for it"
            )
        if site_id_by_key.setdefault(key, site_id) != site_id:
            raise ConfigurationError(
                f"{site_id} uses the key of {site_id_by_key[key]}, expected its own"
            )
        entry = RosterEntry(site_id, organization_by_site_id[site_id], key)
        index = index_by_folded_id.setdefault(site_id.lower(), len(entries))
        if index == len(entries):
            entries.append(entry)
        old_entry = entries[index]
        if old_entry.site_id != site_id:
            raise ConfigurationError(
                f"site_id={site_id!r} differs from {old_entry.site_id!r} only by case"
            )
        if old_entry.identity_key != key and not replace_key:
            raise _create_key_conflict_error(site_id)
        if key in state.roster.revoked_keys or key in (state.earlier_site_keys or ()):
            raise ConfigurationError(
                f"this key of {site_id} is revoked; leave out its request. The site must create "
                "one in a new directory, which --replace-key approves"
            )
        entries[index] = entry
    return entries


def renew_certificates(
    authority: Authority,
    state: AuthorityState,
    site_ids: Iterable[str],
    node_names: Iterable[str],
    operator_names: Iterable[str] = (),
) -> Decision:
    """Issue new certificates for the enrolled keys, and sign them for delivery by the cluster."""
    requests = []
    for site_id in site_ids:
        entry = state.roster.sites[get_site_index(state.roster, site_id)]
        if entry.is_revoked:
            raise ConfigurationError(f"{site_id} is revoked; it must enroll again with a new key")
        key = Ed25519PublicKey.from_public_bytes(entry.identity_key)
        requests.append(CertificateRequest("site", site_id, key))
    for name in node_names:
        certificate = get_node_record(state, name).certificate
        if certificate is None:
            raise ConfigurationError(
                f"node {name} has not enrolled, or is revoked; run `secagg coordinator request` "
                "or `secagg coordinator replace`"
            )
        requests.append(CertificateRequest("node", name, _read_public_key(certificate)))
    for name in operator_names:
        public_key = _read_public_key(get_operator_certificate(state, name))
        requests.append(CertificateRequest("operator", name, public_key))
    issued = _issue_certificates(authority, state, requests)
    # A legacy certificate is the only record of its key's age.
    renewals = dict(register_legacy_certificates(state, lambda: authority, []).renewals)
    added = {
        format_holder(request.role, request.name): sign_renewal(authority.signing_key, renewed)
        for request, renewed in zip(requests, issued.certificates, strict=True)
    }
    renewals = trim_renewals({key: renewals[key] for key in renewals if key not in added} | added)
    if omitted_count := len(added.keys() - renewals.keys()):
        raise ConfigurationError(
            f"the cluster can deliver {len(added) - omitted_count} of these {len(added)} "
            "certificates at once. Nothing was renewed; renew the sites in parts with --site, "
            "and let each part connect before the next"
        )
    signed_renewals = sign_renewals(authority.signing_key, renewals)
    state = replace(issued.state, signed_renewals=signed_renewals, sufficient_renewals_digests=())
    return Decision(state, issued.certificates)


def _read_public_key(certificate_pem: bytes) -> PublicKey:
    key = x509.load_pem_x509_certificate(certificate_pem).public_key()
    if not isinstance(key, PublicKey):
        raise ConfigurationError("a recorded certificate has an unsupported key type")
    return key


def _get_certified_port(record: NodeRecord) -> int | None:
    """An aggregator whose certificate names no port may use another one than its record."""
    if record.certificate and not record.config.is_replica:
        return read_node_address(x509.load_pem_x509_certificate(record.certificate))[1]
    return record.config.address.ports.site if record.is_site_port_known else None


def _issue_certificates(
    authority: Authority, state: AuthorityState, requests: Iterable[CertificateRequest]
) -> Decision:
    """A certificate for another key of a node revokes the previous key."""
    certificates, site_expiries = [], dict(state.site_expiries)
    for request in requests:
        ca, host, site_port = authority.client_ca, None, None
        if request.role == "node":
            record = get_node_record(state, request.name)
            if record.certificate and _read_public_key(record.certificate) != request.public_key:
                state = revoke_node(authority, state, request.name)
            ca, host = authority.node_ca, record.config.address.host
            site_port = _get_certified_port(record)
        time_ns = state.get_min_issue_time_ns(request.role, request.name)
        certificate = ca.issue_certificate(
            request, host, site_port=site_port, min_issue_time_ns=time_ns
        )
        if request.role == "node":
            state = _record_node_certificate(state, request.name, certificate)
        if request.role == "operator":
            operators = {**state.operators, request.name: encode_certificate(certificate)}
            state = replace(state, operators=operators)
        if request.role == "site":
            site_expiries[request.name] = int(certificate.not_valid_after_utc.timestamp())
        certificates.append(certificate)
    return Decision(replace(state, site_expiries=site_expiries), certificates)


def _record_node_certificate(
    state: AuthorityState, name: str, certificate: x509.Certificate
) -> AuthorityState:
    record, serial_numbers = state.nodes[name], []
    if record.certificate is not None:
        previous = x509.load_pem_x509_certificate(record.certificate)
        serial_numbers = [*record.earlier_serial_numbers, f"{previous.serial_number:x}"]
    record = replace(
        record,
        certificate=encode_certificate(certificate),
        earlier_serial_numbers=tuple(serial_numbers),
    )
    return replace(state, nodes={**state.nodes, name: record})
