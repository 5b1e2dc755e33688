"""The leader's report for `secagg status`."""

from collections import defaultdict
from collections.abc import Collection

from secagg.coordinator.leader import diagnosis
from secagg.coordinator.leader.links import LinkHub
from secagg.coordinator.leader.site_software import group_site_software
from secagg.coordinator.peers import Peers
from secagg.identity.renewal import list_expiry_problems
from secagg.protocol.operations import AttemptStatus, ClusterStatus, Exclusion, NodeStatus
from secagg.protocol.rounds.awaited_sites import group_awaited_sites
from secagg.protocol.rounds.eligibility import can_fill_sample, list_ineligible_sites
from secagg.protocol.rounds.leader import Leader
from secagg.protocol.rounds.scheduling import get_idle_seconds
from secagg.protocol.rounds.waivers import create_waiver
from secagg.protocol.verdict import MAX_NAMED_SITE_COUNT, Problem, Verdict, compute_verdict
from secagg.release import SOFTWARE_VERSION


def _list_reporting_sites(leader: Leader) -> list[int]:
    """A site that has just connected has stated nothing yet."""
    indexes = filter(leader.presence.has_report, leader.presence.connected)
    return sorted(filter(leader.view.roster.is_enrolled, indexes))


def _group_ineligible_sites(leader: Leader, now: float) -> dict[Exclusion, list[int]]:
    indexes, groups = _list_reporting_sites(leader), defaultdict(list)
    for index, reason in list_ineligible_sites(leader.presence, indexes, leader.view, now).items():
        groups[reason].append(index)
    return groups


def _list_failing_sites(leader: Leader) -> list[int]:
    presence = leader.presence
    indexes = (index for index in presence.connected if presence.get_report(index).has_error)
    return sorted(filter(leader.view.roster.is_enrolled, indexes))


def _list_trainer_version_problems(leader: Leader, indexes: list[int], now: float) -> list[Problem]:
    if not indexes:
        return []
    presence, view = leader.presence, leader.view
    is_due = view.state.attempt is None and get_idle_seconds(view.state, now) <= 0
    return diagnosis.list_trainer_version_problems(
        view.policy,
        view.roster,
        {index: presence.get_report(index).trainer_version for index in indexes},
        is_blocking=is_due and not can_fill_sample(view, set(presence.connected) - set(indexes)),
    )


def build_status(
    leader: Leader,
    hub: LinkHub,
    peers: Peers,
    voter_names: Collection[str],
    aggregator_names: set[str],
    now: float,
    online_sites: Collection[int] = (),
) -> ClusterStatus:
    state, attempt_status = leader.view.state, None
    if leader.collection is not None:
        run = leader.collection.view
        attempt_status = AttemptStatus(
            attempt=run.attempt.number,
            phase=run.state.phase,
            opened_at=run.attempt.opened_at,
            report_deadline=run.attempt.report_deadline,
            upload_deadline=run.attempt.upload_deadline,
            deadline=run.attempt.deadline,
            site_counts=leader.collection.count_site_states(now),
            phase_started_at=run.state.phase_started_at,
            awaited=group_awaited_sites(leader.collection, leader.presence, now),
        )
    replica_names = {replica.name for replica in peers.config.replicas}
    connected_names = {node.name for node in hub.list_nodes()}
    samples = hub.collect_samples()
    node_expiries = {
        name: sample.core.certificate_expires_at for name, sample in samples.items() if sample.core
    }
    versions = {link.hello.address.name: link.hello.software_version for link in hub.links}
    nodes = tuple(
        NodeStatus(
            name=name,
            is_replica=name in replica_names,
            is_connected=name in connected_names,
            is_removed=name in replica_names and name not in voter_names,
            degradation=peers.degradations.get(name),
            certificate_expires_at=node_expiries.get(name),
            software_version=versions.get(name),
            site_count=sum(
                leader.presence.count_sites(link.name)
                for link in hub.links
                if link.hello.address.name == name
            ),
        )
        for name in sorted(
            replica_names | aggregator_names | connected_names | peers.degradations.keys()
        )
    )
    sites = leader.view.roster.sites
    expiries = [
        (expires_at, sites[index].site_id)
        for index, expires_at in leader.certificate_expiries.items()
        if leader.view.roster.is_enrolled(index)
    ]
    ineligible = _group_ineligible_sites(leader, now)
    training_problems = diagnosis.list_training_problems(
        state,
        leader.view.policy,
        leader.view.roster,
        set(leader.presence.connected).difference(ineligible[Exclusion.NO_TRAINER]),
        leader.processes.software_versions,
        now,
        online_sites,
    )
    if compute_verdict(training_problems) is not Verdict.STALLED:
        training_problems += diagnosis.list_opening_problems(
            leader.scheduler.get_overdue_seconds(leader.view, now), leader.scheduler.waiting_reason
        )
    return ClusterStatus(
        time=now,
        job=state.job,
        job_names=state.job_names,
        is_archived=state.is_archived,
        leader=state.leader,
        epoch=state.epoch,
        head_version=state.head_manifest.version,
        signed_base=state.signed_base,
        settings=state.settings,
        signed_policy=state.signed_policy,
        roster_digest=state.roster.digest,
        connected_site_count=len(leader.presence.connected),
        eligible_site_count=len(_list_reporting_sites(leader)) - sum(map(len, ineligible.values())),
        closed_site_count=len(ineligible[Exclusion.CLOSED]),
        closed_site_ids=tuple(
            sites[index].site_id for index in ineligible[Exclusion.CLOSED][:MAX_NAMED_SITE_COUNT]
        ),
        site_software=group_site_software(
            leader.processes.software_versions, leader.view.roster, SOFTWARE_VERSION
        ),
        nodes=nodes,
        attempt=attempt_status,
        waiting_reason=None if attempt_status else leader.scheduler.waiting_reason,
        unsigned_waiver=create_waiver(state.base_id, state.known_sums),
        last_attempt=state.last_attempt,
        signed_revocations=state.signed_revocations,
        renewals_digest=state.renewals.digest if state.renewals else None,
        recovery_nonce=state.recovery_nonce,
        signed_incarnation=state.signed_incarnation,
        reported_incarnation=leader.reported_incarnations.signed_highest,
        expiring_site_count=len(expiries),
        problems=(
            *diagnosis.list_blocked_leader_problems(state, leader.get_seconds_since_planning(now)),
            *leader.reported_incarnations.list_problems(leader.view),
            *training_problems,
            *diagnosis.list_frozen_part_problems(
                leader.view.roster, ineligible[Exclusion.FROZEN_PART_PENDING]
            ),
            *diagnosis.list_refused_head_problems(
                leader.view.roster, ineligible[Exclusion.AHEAD_OF_CLUSTER]
            ),
            *_list_trainer_version_problems(
                leader, ineligible[Exclusion.WRONG_TRAINER_VERSION], now
            ),
            *diagnosis.list_privacy_budget_problems(
                leader.view, leader.presence.connected, ineligible[Exclusion.PRIVACY_BUDGET], now
            ),
            *diagnosis.list_evaluation_problems(leader.view),
            *diagnosis.list_change_problems(state.last_attempt),
            *diagnosis.list_duplicate_problems(
                leader.view.roster, leader.processes.list_duplicated_sites()
            ),
            *diagnosis.list_node_problems(nodes, state.leader),
            *diagnosis.list_capacity_problems(samples),
            *diagnosis.list_job_error_problems(
                samples, state.job, leader.view.roster, _list_failing_sites(leader)
            ),
            *list_expiry_problems(expiries),
        ),
    )
