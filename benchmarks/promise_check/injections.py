"""Violations to inject into a real History, to show that each check can fail."""

import base64
import math
import pickle

import federation_promises
import promises
import workload
from history import FINAL_READER, Fault


def get_minority_fault_entry(history):
    """Return the first-seen `model list` entry of a round that the P6 checks judge."""
    version = next(promises.iterate_rounds_with_minority_faults(history))[0]["version"]
    records = sorted(history.list_events("list"), key=lambda record: record["time"])
    return next(e for record in records for e in record["entries"] if e["version"] == version)


def get_audit_record(history, event):
    base_version = get_minority_fault_entry(history)["version"] - 1
    return next(
        r for r in history.audit if (r["event"], r.get("base_version")) == (event, base_version)
    )


def inject_changed_model(history):
    history.events.append({**history.list_events("get")[0], "model_hash": "changed"})


def inject_changed_manifest(history):
    get_minority_fault_entry(history)["manifest_digest"] = "changed"


def inject_gap(history):
    del history.list_events("list")[-1]["versions"][1]


def inject_lost_versions(history):
    del history.list_events("list")[-1]["versions"][1:]


def inject_unreadable_version(history):
    history.events = [
        r for r in history.events if (r["client"], r.get("version")) != (FINAL_READER, 1)
    ]


def set_tensor_error(history, name, relative_error):
    """Set the error of tensor `name` in the first comparison, so that only the floor rejects it."""
    result = history.list_events("comparison")[0]["tensors"][name]
    result["error_beyond_ulp"] = relative_error * result["magnitude"]
    result["tensor_error_bound"] = math.inf


def add_slow_links(history, site_ids, megabits=1e-3):
    """Replace the `slow_link` records."""
    history.events = [record for record in history.events if record["event"] != "slow_link"]
    history.events += [
        {"event": "slow_link", "client": site_id, "megabits": megabits} for site_id in site_ids
    ]


def inject_wrong_average(history):
    add_slow_links(history, history.get_entries()[1]["survivors"])
    set_tensor_error(history, promises.LARGE_TENSOR_NAME, 2 * promises.SLOW_LINK_ACCURACY_FLOOR)


def inject_narrow_small_tensor(history):
    add_slow_links(history, history.get_entries()[1]["survivors"])
    set_tensor_error(history, "membership", 2 * promises.ACCURACY_FLOOR)


def inject_narrowing_for_fast_link(history):
    add_slow_links(history, history.get_entries()[1]["survivors"], megabits=1000)
    set_tensor_error(history, promises.LARGE_TENSOR_NAME, 2 * promises.ACCURACY_FLOOR)


def inject_narrowing_for_absent_site(history):
    """The slow site is in the sample, but has posted no keys."""
    site_id = history.get_entries()[1]["survivors"][0]
    add_slow_links(history, [site_id])
    history.audit = [record for record in history.audit if record["client"] != site_id]
    set_tensor_error(history, promises.LARGE_TENSOR_NAME, 2 * promises.ACCURACY_FLOOR)


def inject_drifted_value(history):
    history.list_events("comparison")[0]["tensors"]["membership"]["drifted_count"] = 1


def inject_wrong_sign(history):
    history.list_events("comparison")[0]["tensors"]["membership"]["wrong_sign_count"] = 1


def inject_wrong_tensor_bound(history):
    result = history.list_events("comparison")[0]["tensors"]["membership"]
    result["tensor_error_bound"] = result["error_beyond_ulp"] / 2


def inject_duplicate_survivor(history):
    survivors = get_minority_fault_entry(history)["survivors"]
    survivors.append(survivors[0])


def inject_second_survivor_set(history):
    history.audit.append({**get_audit_record(history, "reveal"), "survivors": "AQ=="})


def inject_second_reporter_set(history):
    history.audit.append({**get_audit_record(history, "size_sum"), "reporters": "/wA="})


def remove_first_site(bitmap):
    bits = int.from_bytes(base64.b64decode(bitmap), "little")
    return base64.b64encode((bits & (bits - 1)).to_bytes(16, "little")).decode()


def inject_survivor_outside_bound_sum(history):
    """Every line names the same smaller set, which still has min_survivors sites."""
    reveal = get_audit_record(history, "reveal")
    bitmap = remove_first_site(reveal["survivors"])
    for record in history.audit:
        if record.get("run") == reveal["run"] and record["event"] in ("bound_sum", "upload"):
            record.update(reporters=bitmap, participants=bitmap)


def shrink_bound_set(history):
    """Make one run's masking set a proper superset of its bound set. Return its `upload` lines."""
    early_runs = history.get_early_runs()
    reveal = max(
        (r for r in history.audit if r["event"] == "reveal" and r["run"] not in early_runs),
        key=lambda r: int.from_bytes(base64.b64decode(r["survivors"]), "little").bit_count(),
    )
    bitmap = remove_first_site(remove_first_site(reveal["survivors"]))
    records = [record for record in history.audit if record.get("run") == reveal["run"]]
    for record in records:
        if record["event"] in ("bound_sum", "confirm", "reveal"):
            record.update(reporters=bitmap, survivors=bitmap)
    return [record for record in records if record["event"] == "upload"]


def inject_superset_without_early_plan(history):
    shrink_bound_set(history)


def inject_other_superset_under_early_plan(history):
    """The masking set lies strictly between the bound set and the participants."""
    uploads = shrink_bound_set(history)
    for record in uploads:
        record["participants"] = remove_first_site(record["participants"])
    history.audit[:0] = uploads


def inject_second_masking_set(history):
    """It goes into a run with an early plan, if the history has one."""
    early_runs = history.get_early_runs()
    uploads = (record for record in history.audit if record["event"] == "upload")
    upload = max(uploads, key=lambda record: record["run"] in early_runs)
    history.audit.append({**upload, "participants": "AQ=="})


def inject_second_plan(history):
    history.audit.append({**get_audit_record(history, "upload"), "encoding_digest": "changed"})


def inject_missing_survivors(history):
    del get_minority_fault_entry(history)["survivors"][2:]


def inject_unsampled_survivor(history):
    get_minority_fault_entry(history)["survivors"].append("site-9999")


def inject_unaudited_upload(history):
    history.events.append({**history.list_events("committed")[0], "attempt": -1})


def inject_publication_without_majority(history):
    seen_at = history.get_entries()[get_minority_fault_entry(history)["version"]]["seen_at"]
    replicas = list(history.get_replica_names())
    history.faults.append(Fault(seen_at - 10, seen_at + 1, "replicas", replicas, "injected"))


def inject_late_publication(history):
    get_minority_fault_entry(history)["published_at"] += history.get_round_seconds()


def inject_late_unpolled_publication(history):
    for record in history.list_events("status"):
        record["status"]["attempt"] = None
    inject_late_publication(history)


def inject_stale_read(history):
    history.events.append({**history.list_events("list")[-1], "versions": [0]})


def inject_abort(history):
    record = get_audit_record(history, "keys")
    history.audit.append({**record, "attempt": record["attempt"] + 1})


def inject_counted_bug(history):
    for version in promises.list_buggy_versions(history):
        history.get_entries()[version]["survivors"].append(
            workload.get_site_id(workload.BUGGY_SITE_INDEX)
        )


def inject_unnamed_bug(history):
    for status in history.get_statuses():
        status["excluded_sites"].clear()


def inject_stall(history):
    last_record = max(history.list_events("list"), key=lambda record: record["time"])
    entry = {**get_minority_fault_entry(history), "version": len(history.get_entries())}
    time = last_record["time"] + 3 * history.get_round_seconds()
    history.events.append({**last_record, "time": time, "entries": [entry]})


def inject_hang(history):
    history.events.append({"event": "hang", "client": "injected"})


def inject_foreign_config(history):
    history.list_events("train")[0]["config"] = {"job": "other"}


def inject_foreign_tag(history):
    history.list_events("tags")[0]["tags"]["other-tag"] = 1


def inject_foreign_site(history):
    index = next(
        i for i in range(5) if history.job not in workload.list_jobs(workload.get_site_id(i))
    )
    history.audit[0]["client"] = workload.get_site_id(index)


def get_final_tags(history):
    return next(r for r in history.list_events("tags") if r["client"] == FINAL_READER)


def inject_older_tag(history):
    version = history.list_events("tag_confirmation")[0]["version"]
    history.events.append({**get_final_tags(history), "tags": {f"{history.job}-tag": version}})


def inject_lost_tag(history):
    get_final_tags(history)["tags"].clear()


def inject_unrequested_tag(history):
    get_final_tags(history)["tags"][f"{history.job}-tag"] = 10**6


def inject_early_training(history):
    window = history.list_events("window")[0]
    next(r for r in history.audit if r["client"] == window["client"])["time"] = window["start"] - 1


def inject_late_opening(history):
    window = history.list_events("window")[0]
    next(r for r in history.audit if r["client"] == window["client"])["time"] = window["end"] - 20


def inject_wrong_server_step(history):
    get_minority_fault_entry(history)["server_momentum"] += 0.1


def get_noise(history):
    return history.list_events("comparison")[1]["noise"]


def inject_missing_noise(history):
    """One of 12 sites would add none."""
    get_noise(history)["variance"] *= 11 / 12


def inject_reused_noise(history):
    get_noise(history)["correlation"] = 1 / 12


def inject_uniform_noise(history):
    get_noise(history)["kurtosis"] = 2.88  # That of a sum of 10 uniform variables.


def inject_twice_counted_update(history):
    """It counts twice in the version in which its projection is largest."""
    records = history.list_events("comparison")
    max((r["noise"]["projections"] for r in records), key=lambda p: p["site-01"])["site-01"] += 1


def inject_wrong_clip_norm(history):
    for record in history.list_events("comparison"):
        for site_id in record["noise"]["projections"]:
            record["noise"]["projections"][site_id] += 0.1


def inject_exceeded_budget(history):
    record = get_audit_record(history, "upload")
    while record["client"] not in promises.list_spent_sites(history, math.inf):
        history.audit.append({**record, "run": f"injected {len(history.audit)}", "time": math.inf})
    history.audit.append({**record, "run": "injected", "time": math.inf})


def inject_refunded_budget(history):
    history.get_final_report("privacy_report")["site_epsilons"]["site-01"] /= 2


def inject_private_size_sum(history):
    history.audit.append({**history.audit[0], "event": "size_sum"})


def get_exact_sum(history):
    results = federation_promises.list_sums(history)
    return next(r for r in results if not (r["accepts_disclosure"] or r["noise_multiplier"]))


def inject_rounded_integer(history):
    get_exact_sum(history)["sums"]["large"][0] += 1


def inject_inaccurate_float(history):
    get_exact_sum(history)["sums"]["real"][0] *= 1 + 1e-5


def inject_unlisted_site(history):
    result = get_exact_sum(history)
    del result["site_ids"][0]
    result["site_count"] -= 1


def inject_exact_private_sum(history):
    federation_promises.list_private_sums(history)[0]["noise"]["variance"] = 0


def inject_understated_noise(history):
    result = federation_promises.list_private_sums(history)[0]
    result["noise"]["variance"] /= 4
    result["noise_deviations"]["signed"] /= 2


def inject_unsigned_name(history):
    federation_promises.list_private_sums(history)[0]["sums"]["membership"] = 1


def inject_second_task_survivor_set(history):
    record = next(record for record in history.audit if record["event"] == "task_reveal")
    history.audit.append({**record, "survivors": "AQ=="})


def inject_swapped_scores(history):
    results = (record["result"] for record in history.list_events("evaluation"))
    first, second = next(result for result in results if result)["models"]
    first["metrics"], second["metrics"] = second["metrics"], first["metrics"]


def inject_other_evaluated_version(history):
    next(r for r in history.list_events("evaluation") if r["result"])["models"][0][1] += 1


def inject_regrouping(history):
    history.list_events("groups")[-1]["groups"].reverse()


def inject_second_call(history):
    history.events.append(history.list_events("task_call")[0])


def inject_closed_site_in_task(history):
    site_id = history.list_events("window")[0]["client"]
    for result in federation_promises.list_sums(history):
        result["site_ids"].append(site_id)


def inject_failed_task(history):
    next(federation_promises.iterate_tasks_with_minority_faults(history))[0]["failure"] = "injected"


def inject_false_budget_failure(history):
    """One site has spent its budget, which leaves enough complete groups."""
    tasks = (task for task, _ in federation_promises.iterate_tasks_with_minority_faults(history))
    next(t for t in tasks if t["noise_multiplier"])["failure"] = "1 site(s) without privacy budget"
    upload = history.list_private_task_uploads()[0]
    history.audit += [{**upload, "run": f"injected {index}", "time": 0} for index in range(100)]


def inject_omitted_group(history):
    for result in federation_promises.list_sums(history):
        del result["site_ids"][:3]


def inject_changed_result(history):
    history.get_final_report("evaluations")[0]["site_ids"].append("injected")


def inject_lost_result(history):
    del history.get_final_report("task_list")[1:]


def get_tag_command(history):
    return next(c for c in history.get_final_report("audit") if c["command"] == "ChangeTag")


def inject_lost_command(history):
    history.get_final_report("audit").remove(get_tag_command(history))


def inject_repeated_command(history):
    history.get_final_report("audit").append(get_tag_command(history))


def inject_forked_ledger(history):
    digests = history.list_events("disk")[0]["entry_digests"]
    digests[f"{min(digests).rpartition('-')[0]}-injected"] = "injected"


def inject_corrupt_entry(history):
    disks = history.list_events("disk")
    for disk in disks[1:]:
        disk["entry_digests"][min(disks[0]["permanent"])] = "injected"


def inject_empty_bucket(history):
    history.list_events("bucket")[0]["keys"].clear()


def inject_lost_archived_version(history):
    for status in history.get_final_report("archive_status")[workload.DEFAULT_JOB].values():
        status["lost_versions"] = [1]


JOB_INJECTIONS = (
    (inject_changed_model, promises.check_immutability),
    (inject_changed_manifest, promises.check_immutability),
    (inject_gap, promises.check_immutability),
    (inject_lost_versions, promises.check_durability),
    (inject_unreadable_version, promises.check_durability),
    (inject_duplicate_survivor, promises.check_average),
    (inject_second_survivor_set, promises.check_share_separation),
    (inject_second_survivor_set, promises.check_thresholds),
    (inject_second_masking_set, promises.check_report_sums),
    (inject_second_plan, promises.check_report_sums),
    (inject_missing_survivors, promises.check_audit_coverage),
    (inject_missing_survivors, promises.check_thresholds),
    (inject_missing_survivors, promises.check_live_sites_counted),
    (inject_missing_survivors, promises.check_committed_uploads),
    (inject_unsampled_survivor, promises.check_samples),
    (inject_unaudited_upload, promises.check_audit_coverage),
    (inject_publication_without_majority, promises.check_thresholds),
    (inject_late_publication, promises.check_deadlines),
    (inject_late_unpolled_publication, promises.check_deadlines),
    (inject_stale_read, promises.check_monotonic_reads),
    (inject_abort, promises.check_no_abort),
    (inject_stall, promises.check_progress),
    (inject_hang, promises.check_client_errors),
    (inject_foreign_config, promises.check_isolation),
    (inject_foreign_tag, promises.check_isolation),
    (inject_older_tag, promises.check_tags),
    (inject_lost_tag, promises.check_tags),
    (inject_unrequested_tag, promises.check_tags),
    (inject_wrong_server_step, promises.check_server_step),
)
AVERAGE_INJECTIONS = (
    (inject_wrong_average, promises.check_average),
    (inject_narrow_small_tensor, promises.check_average),
    (inject_narrowing_for_fast_link, promises.check_average),
    (inject_narrowing_for_absent_site, promises.check_average),
    (inject_drifted_value, promises.check_average),
    (inject_wrong_sign, promises.check_average),
    (inject_wrong_tensor_bound, promises.check_average),
    (inject_second_reporter_set, promises.check_report_sums),
    (inject_survivor_outside_bound_sum, promises.check_report_sums),
    (inject_superset_without_early_plan, promises.check_report_sums),
    (inject_other_superset_under_early_plan, promises.check_report_sums),
    (inject_counted_bug, promises.check_buggy_site),
    (inject_unnamed_bug, promises.check_buggy_site),
)
INJECTIONS = {
    workload.DEFAULT_JOB: (
        *JOB_INJECTIONS,
        *AVERAGE_INJECTIONS,
        (inject_early_training, promises.check_site_hours),
        (inject_late_opening, promises.check_site_hours),
    ),
    workload.MOMENTUM_JOB: (
        *JOB_INJECTIONS,
        *AVERAGE_INJECTIONS,
        (inject_foreign_site, promises.check_isolation),
    ),
    workload.PRIVATE_JOB: (
        *JOB_INJECTIONS,
        (inject_foreign_site, promises.check_isolation),
        (inject_missing_noise, promises.check_noise),
        (inject_reused_noise, promises.check_noise),
        (inject_uniform_noise, promises.check_noise),
        (inject_twice_counted_update, promises.check_noise),
        (inject_wrong_clip_norm, promises.check_noise),
        (inject_exceeded_budget, promises.check_privacy_budget),
        (inject_refunded_budget, promises.check_privacy_budget),
        (inject_private_size_sum, promises.check_privacy_budget),
    ),
    None: (
        (inject_rounded_integer, federation_promises.check_sums),
        (inject_inaccurate_float, federation_promises.check_sums),
        (inject_unlisted_site, federation_promises.check_sums),
        (inject_unlisted_site, federation_promises.check_fixed_groups),
        (inject_exact_private_sum, federation_promises.check_private_sums),
        (inject_understated_noise, federation_promises.check_private_sums),
        (inject_unsigned_name, federation_promises.check_private_sums),
        (inject_second_task_survivor_set, federation_promises.check_task_share_separation),
        (inject_regrouping, federation_promises.check_fixed_groups),
        (inject_swapped_scores, federation_promises.check_evaluations),
        (inject_other_evaluated_version, federation_promises.check_evaluations),
        (inject_second_call, federation_promises.check_task_calls),
        (inject_closed_site_in_task, federation_promises.check_task_calls),
        (inject_failed_task, federation_promises.check_task_failover),
        (inject_false_budget_failure, federation_promises.check_task_failover),
        (inject_omitted_group, federation_promises.check_task_failover),
        (inject_changed_result, federation_promises.check_permanent_records),
        (inject_lost_result, federation_promises.check_permanent_records),
        (inject_lost_command, federation_promises.check_confirmed_commands),
        (inject_repeated_command, federation_promises.check_confirmed_commands),
        (inject_forked_ledger, federation_promises.check_ledger_files),
        (inject_corrupt_entry, federation_promises.check_ledger_files),
        (inject_empty_bucket, federation_promises.check_archive),
        (inject_lost_archived_version, federation_promises.check_archive),
    ),
}
"""By job. None is the history of the whole federation."""


def find_undetected_injections(history):
    """Yield the name of each injected violation for which its check reports nothing new."""
    serialized = pickle.dumps(history)
    for inject, check in INJECTIONS[history.job]:
        changed = pickle.loads(serialized)
        try:
            inject(changed)
        except (StopIteration, LookupError, TypeError, ValueError):
            yield f"{inject.__name__} found no record to change"
            continue
        if set(check(changed)) <= set(check(history)):
            yield f"{check.__name__} missed {inject.__name__}"
