"""Load the records of one federation's clients and the schedule of faults."""

import base64
import csv
import json
import re
import struct
from dataclasses import dataclass

import workload


@dataclass
class Fault:
    """One fault, in the readers' clock. `replicas` names the nodes that it disables."""

    start: float
    end: float
    kind: str  # "replicas", "sites" or "clock"
    replicas: list
    description: str


@dataclass
class History:
    events: list  # in each client's own order
    audit: list  # the sites' audit records, with `client` added
    faults: list

    def list_events(self, event):
        return [record for record in self.events if record["event"] == event]

    def get_entries(self):
        """Return the first `model list` entry seen for each version, with its time as `seen_at`."""
        entries = {}
        for record in sorted(self.list_events("list"), key=lambda record: record["time"]):
            for entry in record["entries"]:
                entries.setdefault(entry["version"], {**entry, "seen_at": record["time"]})
        return entries

    def get_statuses(self):
        return [
            {**record["status"], "seen_at": record["time"]} for record in self.list_events("status")
        ]

    def get_min_survivors(self):
        return self.get_statuses()[0]["settings"]["min_survivors"]

    def get_round_seconds(self):
        return self.get_statuses()[0]["settings"]["round_seconds"]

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
    commits = [
        {"event": "committed", "client": path.stem, "attempt": int(attempt)}
        for path in find_paths("site-*.log")
        for attempt in re.findall(r"attempt (\d+): upload committed", path.read_text())
    ]
    receipts = [
        {"event": "received", "client": path.stem, "node": node}
        for path in find_paths("site-*.log")
        for node in re.findall(r"(\S+) received the masked upload", path.read_text())
    ]
    return History(read_all("*.jsonl") + commits + receipts, read_all("*.audit"), faults)
