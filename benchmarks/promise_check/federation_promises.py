"""One generator for each promise that spans the jobs: tasks, the ledger and the archive."""

from collections import Counter, defaultdict
from fractions import Fraction

import workload
from history import FINAL_READER
from promises import OBSERVATION_SECONDS, RECOVERY_SECONDS, iterate_noise_errors, list_spent_sites

FLOAT_SUM_ACCURACY = 1e-9  # relative to the sum of the absolute inputs
MIN_TASK_SITE_COUNT = 3
ARCHIVE_GROUP_SIZE = 16
RETAINED_VERSION_COUNT = 12
DELETION_SECONDS = 90


def list_sums(history):
    return [record["result"] for record in history.list_events("sum") if record["result"]]


def list_evaluations(history):
    """Return each distinct evaluation that a command returned or a reader listed."""
    results = [record["result"] for record in history.list_events("evaluation")]
    results += [item for record in history.list_events("evaluations") for item in record["report"]]
    return list({repr(item): item for item in results if item and not item["failure"]}.values())


def get_tasks(history):
    return {task["task_id"]: task for task in history.get_final_report("task_list") or []}


def get_groups(history):
    return [set(group["site_ids"]) for group in history.list_events("groups")[0]["groups"]]


def is_accurate(value, inputs, divisor=1):
    error = abs(Fraction(value) * divisor - sum(map(Fraction, inputs)))
    return error <= FLOAT_SUM_ACCURACY * sum(map(abs, inputs))


def check_sums(history):
    """A sum is that of exactly its sites: exact for integers, and right to 1e-9 for floats."""
    for record in history.list_events("sum"):
        if not (result := record["result"]):
            if record["client"] == FINAL_READER:
                yield f"the result of request {record['request_number']} is unreadable"
            continue
        if workload.is_private_request(record["request_number"]):
            continue
        number, site_ids, sums = record["request_number"], result["site_ids"], result["sums"]
        inputs = [workload.compute_task_values(site_id, number) for site_id in set(site_ids)]
        large, signed, real = (
            list(zip(*(values[name] for values in inputs), strict=True))
            for name in ("large", "signed", "real")
        )
        outcomes = {
            "site_ids": len(site_ids) == len(inputs) == result["site_count"],
            "membership": sums["membership"] == sum(values["membership"] for values in inputs),
            "large": sums["large"] == list(map(sum, large)),
            "signed": sums["signed"] == workload.hash_values(list(map(sum, signed))),
            "real": all(is_accurate(*pair) for pair in zip(sums["real"], real, strict=True)),
        }
        for name in (name for name, is_correct in outcomes.items() if not is_correct):
            yield f"sum {number} has a wrong value of {name}"


def list_private_sums(history):
    return [
        r for r in list_sums(history) if workload.is_private_request(r["config"]["request_number"])
    ]


def check_private_sums(history):
    """A private sum has only the signed name, its sites' clipped arrays and the stated noise.

    Without one colluding site's share, that is still dp_noise_multiplier clip norms. A second read
    returns the same noise.
    """
    multiplier = history.select_job(workload.PRIVATE_JOB).get_settings()["dp_noise_multiplier"]
    hashes = {}
    for result in list_private_sums(history):
        name, count = f"task {result['task_id']}", len(result["site_ids"])
        if result["sums"].keys() != {"signed"} or "noise" not in result:
            yield f"{name} has no noise, or other names: {sorted(result['sums'])}"
            continue
        variance = (result["noise_deviations"]["signed"] / workload.TASK_CLIP_NORM) ** 2
        if variance * (count - 1) / count < 0.999 * multiplier**2:
            yield f"{name} states variance={variance}, which is too low for {count} sites"
        for message in iterate_noise_errors(result["noise"], variance):
            yield f"{name} has {message}"
        if hashes.setdefault(name, result["sums"]) != result["sums"]:
            yield f"{name} has two results"


def check_task_share_separation(history):
    """P3: all sites of a task's attempt mask with one set, and confirm and reveal one set."""
    sets = defaultdict(set)
    for record in history.audit:
        if record["event"] in ("task_upload", "task_confirm", "task_reveal"):
            name = "participants" if record["event"] == "task_upload" else "survivors"
            sets[record["run"], name].add(record[name])
    for (run, name), distinct in sets.items():
        if len(distinct) > 1:
            yield f"run {run} has {len(distinct)} sets of {name}"


def check_evaluations(history):
    """Each score is that of the requested version's values, on exactly the published sites."""
    fingerprints = {(r["job"], r["version"]): r["fingerprint"] for r in history.list_events("get")}
    for record in history.list_events("evaluation"):
        models = record["result"]["models"] if record["result"] else None
        if models and [[item["job"], item["version"]] for item in models] != record["models"]:
            yield f"evaluation {record['request_number']} has other models than {record['models']}"
    period = history.select_job(workload.DEFAULT_JOB).get_settings()["evaluate_every"]
    for result in list_evaluations(history):
        site_ids = result["site_ids"]
        for model in result["models"]:
            name = f"evaluation {result['task_id']} of {model['label']}"
            if result["is_scheduled"] and model["version"] % period:
                yield f"{name} was not due"
            if (fingerprint := fingerprints.get((model["job"], model["version"]))) is None:
                if result["ended_at"] < history.get_last_fault_end():
                    yield f"{name} names a version that no reader received"
                continue
            terms = [
                workload.compute_evaluation_terms(model["job"], site_id, fingerprint)
                for site_id in site_ids
            ]
            numerators, denominators = zip(*terms, strict=True)
            membership = sum(1 << workload.get_site_index(site_id) for site_id in site_ids)
            if model["metrics"]["membership"] != membership:
                yield f"{name} does not count exactly its sites"
            if not is_accurate(model["metrics"]["score"], numerators, sum(denominators)):
                yield f"{name} has a wrong score"


def check_fixed_groups(history):
    """The groups never change, and a task without --accept-disclosure counts only whole ones."""
    groups, tasks = get_groups(history), get_tasks(history)
    if len({repr(record["groups"]) for record in history.list_events("groups")}) > 1:
        yield "the groups have changed"
    if not all(3 <= len(group) <= 5 for group in groups):
        yield f"the groups {groups} do not all have 3 to 5 sites"
    requests = history.list_events("sum") + history.list_events("evaluation")
    waived = {r["request_number"] for r in requests if r["accepts_disclosure"]}
    for result in list_sums(history) + list_evaluations(history):
        task, site_ids = tasks.get(result["task_id"]), set(result["site_ids"])
        if task and task["config"].get("request_number") not in waived:
            whole_groups = [group for group in groups if group <= site_ids]
            if not site_ids or site_ids != set().union(*whole_groups):
                yield f"task {result['task_id']} counts {sorted(site_ids)}"


def check_task_calls(history):
    """A site runs a signed request once, whatever the failovers, and only in its window."""
    calls = history.list_events("task_call")
    counts = Counter((r["client"], r["config"]["request_number"]) for r in calls)
    for (site_id, number), count in counts.items():
        if count > 1:
            yield f"{site_id} ran request {number} {count} times"
    tasks = get_tasks(history)
    for window in history.list_events("window"):
        for result in list_sums(history) + list_evaluations(history):
            task = tasks.get(result["task_id"])
            is_closed = task and (
                task["ended_at"] < window["start"] or task["opened_at"] > window["end"]
            )
            if is_closed and window["client"] in result["site_ids"]:
                yield f"task {result['task_id']} counts the closed site {window['client']}"


def iterate_tasks_with_minority_faults(history):
    for task in get_tasks(history).values():
        start = task["opened_at"] - OBSERVATION_SECONDS - RECOVERY_SECONDS
        faults = history.get_overlapping_faults(start, task["ended_at"])
        if not any(f.kind == "sites" or history.is_majority_fault(f) for f in faults):
            yield task, [fault.description for fault in faults]


def check_task_failover(history):
    """A task that overlaps only minority faults succeeds, and counts each group of live sites.

    A scheduled evaluation selects only about the job's sample_size. A private task omits the sites
    without budget, and may fail only if that leaves fewer than MIN_TASK_SITE_COUNT.
    """
    sample_size = history.select_job(workload.DEFAULT_JOB).get_settings()["sample_size"]
    results = {item["task_id"]: item for item in list_sums(history) + list_evaluations(history)}
    groups = get_groups(history)
    private_history = history.select_job(workload.PRIVATE_JOB)
    for task, descriptions in iterate_tasks_with_minority_faults(history):
        start, end = task["opened_at"] - OBSERVATION_SECONDS, task["ended_at"]
        spent = list_spent_sites(private_history, end) if task["noise_multiplier"] else set()
        absent = history.list_unavailable_sites(start, end) | spent
        expected = set().union(*(g for g in groups if task["accepts_disclosure"] or not g & absent))
        if task["failure"]:
            lacks_budget = spent and len(expected - absent) < MIN_TASK_SITE_COUNT
            if not (lacks_budget and "without privacy budget" in task["failure"]):
                yield f"task {task['task_id']} failed during {descriptions}: {task['failure']}"
        elif result := results.get(task["task_id"]):
            missing = expected - absent - set(result["site_ids"])
            if result.get("is_scheduled"):  # A selected group can still lose a killed site.
                lost_count = sum(len(group) for group in groups if group & absent)
                if len(result["site_ids"]) >= sample_size - lost_count:
                    continue
            if missing:
                yield f"task {task['task_id']} lacks {sorted(missing)} during {descriptions}"


def check_permanent_records(history):
    """The lists of commands and of task results only grow, and an item never changes."""
    for event, key in (
        ("audit", "sequence_number"),
        ("task_list", "task_id"),
        ("evaluations", "task_id"),
    ):
        if (final_items := history.get_final_report(event)) is None:
            yield f"no {event} report arrived after the last fault"
            continue
        items = {item[key]: item for item in final_items}
        for record in history.list_events(event):
            is_earlier = record["time"] < history.get_last_fault_end()
            for item in record["report"]:
                if (is_earlier or item[key] in items) and items.get(item[key]) != item:
                    yield f"the final {event} report has changed or lost {key}={item[key]}"


def check_confirmed_commands(history):
    """The ledger holds each confirmed command exactly once, and each of its tasks has ended."""
    commands, end = history.get_final_report("audit") or [], history.get_last_fault_end()
    counts, tags, tasks = Counter(), {}, get_tasks(history)
    for command in commands:
        values = command["values"]
        job = values.get("job", workload.DEFAULT_JOB)
        if command["command"] == "ChangeTag":
            counts["tag", job, values["version"]] += 1
            if values["previous_version"] != tags.get(job):
                yield f"command {command['sequence_number']} does not follow tag {tags.get(job)}"
            tags[job] = values["version"]
        elif command["command"] == "RunTask":
            counts["task", values["config"]["request_number"]] += 1
            is_overdue = command["time"] + 3 * values["timeout_seconds"] < end
            if is_overdue and values["task_id"] not in tasks:
                yield f"task {values['task_id']} has not ended"
    confirmed = [
        ("tag", r["job"], r["version"]) if "job" in r else ("task", r["request_number"])
        for r in history.events
        if (r["event"] == "tag_confirmation" or r.get("result")) and r["time"] < end
    ]
    for key in {*confirmed, *counts}:
        if counts[key] != 1:
            yield f"the audit log has {counts[key]} commands for {key}"


def check_ledger_files(history):
    """One position has one entry on all disks, and a majority holds each permanent entry intact."""
    disks = history.list_events("disk")
    holders, names_by_position = Counter(), defaultdict(set)
    for disk in disks:
        for name, digest in disk["entry_digests"].items():
            if name.endswith(digest):
                holders[name] += 1
                names_by_position[name.rpartition("-")[0]].add(name)
    for position, names in names_by_position.items():
        if len(names) > 1:
            yield f"position {position} has {len(names)} entries"
    newest_common = min((max(disk["entry_digests"]) for disk in disks), default="")
    permanent = {name for disk in disks for name in disk["permanent"] if name <= newest_common}
    for name in permanent:
        if 2 * holders[name] <= len(disks):
            yield f"entry {name} is intact on {holders[name]} of {len(disks)} disks"
    if not permanent:
        yield "the record has no ledger entry"


def list_archived_groups(status):
    return {group for start, stop in status["archived_groups"] for group in range(start, stop)}


def check_archive(history):
    """Each archived model is in every bucket and leaves the disks, but the newest 12 stay.

    `check_durability` downloads every archived version again.
    """
    buckets = {record["client"]: record["keys"] for record in history.list_events("bucket")}
    entries = {job: history.select_job(job).get_entries() for job in workload.JOBS}
    disks, archived = history.list_events("disk"), {}
    for record in history.list_events("archive_status"):
        for job, statuses in record["report"].items():
            end = record["time"] + OBSERVATION_SECONDS
            head = max((v for v, e in entries[job].items() if e["published_at"] <= end), default=0)
            for replica, status in ((name, item) for name, item in statuses.items() if item):
                groups = list_archived_groups(status)
                archived = {(job, group): record["time"] for group in groups} | archived
                if (
                    groups
                    and (max(groups) + 1) * ARCHIVE_GROUP_SIZE + RETAINED_VERSION_COUNT > head + 1
                ):
                    yield f"{replica} archived group {max(groups)} of {job} at version {head}"
                if status["damaged_versions"] or status["lost_versions"]:
                    yield f"{replica} reports damaged or lost versions of {job}"
    for (job, group), archived_at in archived.items():
        digest = entries[job][group * ARCHIVE_GROUP_SIZE]["digest"]
        for name, keys in buckets.items():
            if group and not any(k.startswith(f"{job}/") and k.endswith(digest) for k in keys):
                yield f"bucket {name} lacks the model of group {group} of {job}"
        holders = [
            d for d in disks if digest in d["blobs"] and d["time"] > archived_at + DELETION_SECONDS
        ]
        if group and 2 * len(holders) > len(disks):
            yield f"{len(holders)} disks still hold the model of group {group} of {job}"
    for job, group_count in Counter(job for job, _ in archived).items():
        for name, keys in buckets.items():  # Each version but 0 has a delta.
            count = sum(key.startswith(f"{job}/") for key in keys)
            if count < group_count * ARCHIVE_GROUP_SIZE - 1:
                yield f"bucket {name} has {count} objects for {group_count} groups of {job}"
    if not archived or len(buckets) < 2:
        yield "the record has no archived version"


CHECKS = (
    check_sums,
    check_private_sums,
    check_task_share_separation,
    check_evaluations,
    check_fixed_groups,
    check_task_calls,
    check_task_failover,
    check_permanent_records,
    check_confirmed_commands,
    check_ledger_files,
    check_archive,
)
