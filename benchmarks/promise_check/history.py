"""Load the records of one federation's clients and the schedule of faults."""

import base64
import csv
import json
import re
import struct
from dataclasses import dataclass

import workload

FINAL_READER = "reader-final"
SHARED_EVENTS = {"task_list", "evaluations", "audit", "archive_status", "sum", "evaluation"}


@dataclass
class Fault:
    """One fault, in the readers' clock. `replicas` names the nodes that it disables."""

    start: float
    end: float
    kind: str  # "replicas", "sites", "bucket" or "clock"
    replicas: list
    description: str


@dataclass
class History:
    events: list  # in each client's own order
    audit: list  # the sites' audit records, with `client` added
    faults: list
    job: str | None = None

    def select_job(self, job):
        """Return the history of one job, with the events that concern the whole federation."""
        events = [
            r for r in self.events if r.get("job", job) == job and r["event"] not in SHARED_EVENTS
        ]
        audit = [r for r in self.audit if r["job"] == job and "task_id" not in r]
        if job == workload.PRIVATE_JOB:
            audit += self.list_private_task_uploads()
        return History(events, audit, self.faults, job)

    def list_private_task_uploads(self):
        tasks = (task for record in self.list_events("task_list") for task in record["report"])
        task_ids = {task["task_id"] for task in tasks if task["noise_multiplier"]}
        return [r for r in self.audit if r["event"] == "task_upload" and r["task_id"] in task_ids]

    def list_events(self, event):
        return [record for record in self.events if record["event"] == event]

    def get_entries(self):
        """Return each version's first `model list` entry. A reader or site had it at `seen_at`."""
        entries = {}
        for record in sorted(self.list_events("list"), key=lambda record: record["time"]):
            for entry in record["entries"]:
                entries.setdefault(entry["version"], {**entry, "seen_at": record["time"]})
        for record in self.list_events("train"):
            if entry := entries.get(record["version"]):
                entry["seen_at"] = min(entry["seen_at"], record["time"])
        return entries

    def get_statuses(self):
        return [
            {**record["status"], "seen_at": record["time"]} for record in self.list_events("status")
        ]

    def get_settings(self):
        return self.get_statuses()[0]["settings"]

    def get_final_report(self, event):
        """Return what the reader after the last fault received."""
        records = [r for r in self.list_events(event) if r["client"] == FINAL_READER]
        return records[-1]["report"] if records else None

    def get_last_fault_end(self):
        return max(fault.end for fault in self.faults)

    def list_unavailable_sites(self, start, end):
        """Return the sites that the recorder kills, or that may be closed in this interval."""
        margin_seconds = self.get_round_seconds()
        return {record["client"] for record in self.list_events("kill")} | {
            record["client"]
            for record in self.list_events("window")
            if not record["start"] <= start <= end <= record["end"] - margin_seconds
        }

    def get_min_survivors(self):
        return self.get_settings()["min_survivors"]

    def get_round_seconds(self):
        return self.get_settings()["round_seconds"]

    def get_replica_names(self):
        nodes = self.get_statuses()[0]["nodes"]
        return {node["name"] for node in nodes if node["role"] == "replica"}

    def get_final_samples(self):
        """Return {version: roster indexes sampled by the last attempt on its base version}."""
        records = [record for record in self.audit if record["event"] == "keys"]
        return {
            record["base_version"] + 1: decode_sample(record["sample"])
            for record in sorted(records, key=lambda record: record["attempt"])
        }

    def get_final_attempts(self):
        """Return {version: number of the last attempt on its base version}."""
        runs = {(r["attempt"], r["base_version"] + 1) for r in self.audit if r["event"] == "keys"}
        return {version: attempt for attempt, version in sorted(runs)}

    def get_early_runs(self):
        """Return the runs with an early plan: a site uploaded before it answered the size sum."""
        uploads, runs = set(), set()
        for record in self.audit:
            if record["event"] == "upload":
                uploads.add((record["client"], record["run"]))
            elif record["event"] == "size_sum" and (record["client"], record["run"]) in uploads:
                runs.add(record["run"])
        return runs

    def is_majority_fault(self, fault):
        replicas = self.get_replica_names()
        return 2 * len(replicas.intersection(fault.replicas)) > len(replicas)

    def get_overlapping_faults(self, start, end):
        return [fault for fault in self.faults if fault.start <= end and start <= fault.end]


def decode_sample(sample):
    return [index for (index,) in struct.iter_unpack("<I", base64.b64decode(sample))]


def decode_site_indexes(bitmap, sample):
    """Return the roster indexes that an audit record's bitmap selects from its run's sample."""
    bits = int.from_bytes(base64.b64decode(bitmap), "little")
    return {index for position, index in enumerate(decode_sample(sample)) if bits >> position & 1}


def get_survivor_indexes(entry):
    return set(map(workload.get_site_index, entry["survivors"]))


def read_json_lines(path):
    """A line that a power loss or a full disk truncated becomes an event named `unreadable`."""
    for line in path.read_bytes().splitlines():
        try:
            yield {"client": path.stem, **json.loads(line)}
        except ValueError:
            yield {"client": path.stem, "event": "unreadable"}


def load_history(directories, faults_path):
    def find_paths(pattern):
        return sorted(path for directory in directories for path in directory.rglob(pattern))

    def read_all(pattern):
        return [record for path in find_paths(pattern) for record in read_json_lines(path)]

    with faults_path.open() as file:
        faults = [
            Fault(
                float(row["start"]),
                float(row["end"]),
                row["kind"],
                row["replicas"].split(),
                row["description"],
            )
            for row in csv.DictReader(file)
        ]
    log_events = [
        {"event": event, "client": path.stem, "job": job or workload.DEFAULT_JOB, "attempt": int(n)}
        for path in find_paths("site-*.log")
        for event, text in (("committed", "upload committed"), ("received", r"\S+ received the"))
        for job, n in re.findall(rf"(?:job (\S+): )?attempt (\d+): {text}", path.read_text())
    ]
    audit = read_all("*.audit")
    for record in audit:
        record["client"], record["job"] = record["client"].split(".")
    return History(read_all("*.jsonl") + log_events, audit, faults)
