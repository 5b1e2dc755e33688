"""The authority's decisions about the fixed groups of tasks, which the signed roster lists."""

from collections.abc import Iterable

from msgspec.structs import replace

from secagg.administration.authority.membership import Decision, get_site_index
from secagg.administration.authority.record import Authority, AuthorityState
from secagg.errors import ConfigurationError
from secagg.protocol.membership import Roster, sign_document
from secagg.protocol.tasks.groups import (
    MIN_GROUP_SIZE,
    extend_groups,
    list_enrolled_sites,
    list_excluded_sites,
    list_usable_groups,
    regroup_sites,
)


def _sign_roster(authority: Authority, state: AuthorityState, roster: Roster) -> Decision:
    groups = list_usable_groups(roster)
    notes = [f"The roster has {len(groups)} usable fixed group(s) for tasks."]
    if ungrouped := list_enrolled_sites(roster, groups):
        notes.append(
            f"{len(ungrouped)} site(s) are in none, such as {roster.sites[ungrouped[0]].site_id}."
        )
    signed_roster = sign_document(authority.signing_key, replace(roster, serial=roster.serial + 1))
    return Decision(replace(state, signed_roster=signed_roster), notes=notes)


def form_groups(authority: Authority, state: AuthorityState) -> Decision:
    """Group the sites that are in none. Before the first task, that would leave more over."""
    roster = replace(state.roster, groups=extend_groups(state.roster))
    require_usable_group(roster)
    return Decision(state) if roster == state.roster else _sign_roster(authority, state, roster)


def add_evaluation_groups(roster: Roster) -> Roster:
    """Return `roster` with the groups that `evaluate_every` needs, or raise if it can have none."""
    roster = replace(roster, groups=extend_groups(roster))
    require_usable_group(roster, "set evaluation_accepts_disclosure=true")
    return roster


def require_usable_group(roster: Roster, acceptance: str = "pass --accept-disclosure") -> None:
    if list_usable_groups(roster):
        return
    sites = [roster.sites[index] for index in list_enrolled_sites(roster)]
    cause = (
        f"the roster has {len(sites)} site(s) of {len({site.organization for site in sites})} "
        "organization(s). Enroll more organizations"
    )
    if roster.groups:
        cause = "no group is usable. Run `secagg authority regroup`"
    raise ConfigurationError(
        f"a task counts only complete fixed groups, each of {MIN_GROUP_SIZE} or more "
        f"organizations, but {cause}; or, if the members accept that two sums can give one site's "
        f"values, {acceptance}"
    )


def change_groups(
    authority: Authority,
    state: AuthorityState,
    excluded_site_ids: Iterable[str],
    *,
    included_site_ids: Iterable[str] = (),
    accepts_disclosure: bool,
) -> Decision:
    """Assign the sites whose groups can no longer be complete, and those that are in none."""
    roster = state.roster
    excluded = list_excluded_sites(roster) - {
        get_site_index(roster, item) for item in included_site_ids
    }
    excluded.update(get_site_index(roster, item) for item in excluded_site_ids)
    groups = regroup_sites(roster, excluded)
    if set(groups) == set(roster.groups):
        return Decision(state, notes=["The groups are unchanged."])
    changed = replace(roster, groups=groups)
    if changed_count := len(set(roster.groups).difference(groups)):
        if not accepts_disclosure:
            raise ConfigurationError(
                f"this changes {changed_count} existing group(s). A task's sums from before and "
                "after can then give the values of a site that has left or joined a group. Nothing "
                "was changed. If the members accept this, repeat the command with "
                "--accept-disclosure"
            )
        changed = replace(changed, regrouping_serial=roster.serial + 1)
    return _sign_roster(authority, state, changed)
