"""Violations to plant in a real History, to show that each check can fail."""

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


def plant_changed_model(history):
    history.events.append({**history.list_events("get")[0], "model_hash": "changed"})


def plant_changed_manifest(history):
    get_minority_fault_entry(history)["manifest_digest"] = "changed"


def plant_gap(history):
    del history.list_events("list")[-1]["versions"][1]


def plant_lost_versions(history):
    del history.list_events("list")[-1]["versions"][1:]


def plant_wrong_average(history):
    result = history.list_events("comparison")[0]["tensors"]["membership"]
    result["error"] = result["error_beyond_ulp"] = 2 * promises.ACCURACY_FLOOR * result["magnitude"]


def plant_wrong_tensor_bound(history):
    result = history.list_events("comparison")[0]["tensors"]["membership"]
    result["tensor_error_bound"] = result["error_beyond_ulp"] / 2


def plant_duplicate_survivor(history):
    survivors = get_minority_fault_entry(history)["survivors"]
    survivors.append(survivors[0])


def plant_second_survivor_set(history):
    history.audit.append({**get_audit_record(history, "reveal"), "survivors": "AQ=="})


def plant_missing_survivors(history):
    del get_minority_fault_entry(history)["survivors"][2:]


def plant_unsampled_survivor(history):
    get_minority_fault_entry(history)["survivors"].append("site-9999")


def plant_unaudited_upload(history):
    history.events.append({**history.list_events("committed")[0], "attempt": -1})


def plant_publication_without_majority(history):
    seen_at = history.get_entries()[get_minority_fault_entry(history)["version"]]["seen_at"]
    replicas = list(history.get_replica_names())
    history.faults.append(Fault(seen_at - 10, seen_at + 1, "replicas", replicas, "planted"))


def plant_late_publication(history):
    get_minority_fault_entry(history)["published_at"] += history.get_round_seconds()


def plant_stale_read(history):
    history.events.append({**history.list_events("list")[-1], "versions": [0]})


def plant_abort(history):
    record = get_audit_record(history, "keys")
    history.audit.append({**record, "attempt": record["attempt"] + 1})


def plant_counted_bug(history):
    for version in promises.list_buggy_versions(history):
        history.get_entries()[version]["survivors"].append(f"site-{workload.BUGGY_SITE_INDEX + 1}")


def plant_unnamed_bug(history):
    for status in history.get_statuses():
        status["excluded_sites"].clear()


def plant_stall(history):
    history.list_events("list")[-1]["time"] += 3 * history.get_round_seconds()


def plant_hang(history):
    history.events.append({"event": "hang", "client": "planted"})


PLANTS = (
    (plant_changed_model, promises.check_immutability),
    (plant_changed_manifest, promises.check_immutability),
    (plant_gap, promises.check_immutability),
    (plant_lost_versions, promises.check_durability),
    (plant_wrong_average, promises.check_average),
    (plant_wrong_tensor_bound, promises.check_average),
    (plant_duplicate_survivor, promises.check_average),
    (plant_second_survivor_set, promises.check_share_separation),
    (plant_second_survivor_set, promises.check_thresholds),
    (plant_missing_survivors, promises.check_audit_coverage),
    (plant_missing_survivors, promises.check_thresholds),
    (plant_missing_survivors, promises.check_live_sites_counted),
    (plant_missing_survivors, promises.check_committed_uploads),
    (plant_unsampled_survivor, promises.check_samples),
    (plant_unaudited_upload, promises.check_audit_coverage),
    (plant_publication_without_majority, promises.check_thresholds),
    (plant_late_publication, promises.check_deadlines),
    (plant_stale_read, promises.check_monotonic_reads),
    (plant_abort, promises.check_no_abort),
    (plant_counted_bug, promises.check_buggy_site),
    (plant_unnamed_bug, promises.check_buggy_site),
    (plant_stall, promises.check_progress),
    (plant_hang, promises.check_client_errors),
)


def find_undetected_plants(history):
    """Yield the name of each planted violation for which its check reports nothing new."""
    if not any(promises.iterate_rounds_with_minority_faults(history)):
        yield "--plant needs a round that was published during a minority fault"
        return
    for plant, check in PLANTS:
        changed = copy.deepcopy(history)
        plant(changed)
        if set(check(changed)) <= set(check(history)):
            yield f"{check.__name__} missed {plant.__name__}"
