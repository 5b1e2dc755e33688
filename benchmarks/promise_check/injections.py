"""Violations to inject into a real History, to show that each check can fail."""

import base64
import copy

import promises
import workload
from history import Fault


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


def inject_wrong_average(history):
    record = history.list_events("comparison")[0]
    result = record["tensors"]["membership"]
    floor = promises.get_accuracy_floor(history, record["version"])
    result["error"] = result["error_beyond_ulp"] = 2 * floor * result["magnitude"]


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


def inject_survivor_outside_bound_sum(history):
    """Every line names the same smaller set, which still has min_survivors sites."""
    reveal = get_audit_record(history, "reveal")
    bits = int.from_bytes(base64.b64decode(reveal["survivors"]), "little")
    bitmap = base64.b64encode((bits & (bits - 1)).to_bytes(16, "little")).decode()
    for record in history.audit:
        if record.get("run") == reveal["run"] and record["event"] in ("bound_sum", "upload"):
            record.update(reporters=bitmap, participants=bitmap)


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


def inject_stale_read(history):
    history.events.append({**history.list_events("list")[-1], "versions": [0]})


def inject_abort(history):
    record = get_audit_record(history, "keys")
    history.audit.append({**record, "attempt": record["attempt"] + 1})


def inject_counted_bug(history):
    for version in promises.list_buggy_versions(history):
        history.get_entries()[version]["survivors"].append(f"site-{workload.BUGGY_SITE_INDEX + 1}")


def inject_unnamed_bug(history):
    for status in history.get_statuses():
        status["excluded_sites"].clear()


def inject_stall(history):
    history.list_events("list")[-1]["time"] += 3 * history.get_round_seconds()


def inject_hang(history):
    history.events.append({"event": "hang", "client": "injected"})


INJECTIONS = (
    (inject_changed_model, promises.check_immutability),
    (inject_changed_manifest, promises.check_immutability),
    (inject_gap, promises.check_immutability),
    (inject_lost_versions, promises.check_durability),
    (inject_wrong_average, promises.check_average),
    (inject_drifted_value, promises.check_average),
    (inject_wrong_sign, promises.check_average),
    (inject_wrong_tensor_bound, promises.check_average),
    (inject_duplicate_survivor, promises.check_average),
    (inject_second_survivor_set, promises.check_share_separation),
    (inject_second_survivor_set, promises.check_thresholds),
    (inject_second_reporter_set, promises.check_report_sums),
    (inject_survivor_outside_bound_sum, promises.check_report_sums),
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
    (inject_stale_read, promises.check_monotonic_reads),
    (inject_abort, promises.check_no_abort),
    (inject_counted_bug, promises.check_buggy_site),
    (inject_unnamed_bug, promises.check_buggy_site),
    (inject_stall, promises.check_progress),
    (inject_hang, promises.check_client_errors),
)


def find_undetected_injections(history):
    """Yield the name of each injected violation for which its check reports nothing new."""
    if not any(promises.iterate_rounds_with_minority_faults(history)):
        yield "--inject-violations needs a round that was published during a minority fault"
        return
    for inject, check in INJECTIONS:
        changed = copy.deepcopy(history)
        inject(changed)
        if set(check(changed)) <= set(check(history)):
            yield f"{check.__name__} missed {inject.__name__}"
