"""When a member must give up etcd's leadership.

etcd keeps a leader for as long as its small heartbeats arrive, even if no entry does. A transfer
needs a follower with the whole log, so the supervisor stops the member instead: etcd then tries
the transfer, and the others elect a leader if it fails.
"""

from collections.abc import Mapping

from secagg.cluster.admission import Report, get_quorum_size

MAX_ISOLATED_SECONDS = 10.0


def find_resignation_cause(
    name: str, reports: Mapping[str, Report], replica_count: int, isolated_seconds: float
) -> str | None:
    """`reports` holds the reachable replicas, `name` included.

    A peer's report counts too, because a node with a bad link may not hear the verdicts on itself.
    `isolated_seconds` is the time since `reports` last held a quorum.
    """
    if isolated_seconds >= MAX_ISOLATED_SECONDS:
        return f"it has reached no quorum of supervisors for {isolated_seconds:.0f} s"
    verified_count = sum(report.is_verified for peer, report in reports.items() if peer != name)
    if verified_count < get_quorum_size(replica_count):
        return None
    causes = (report.degradations.get(name) for _, report in sorted(reports.items()))
    return next(filter(None, causes), None)
