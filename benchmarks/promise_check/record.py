"""Run sites and readers through the public interfaces, and record each request and response."""

import argparse
import itertools
import json
import logging
import multiprocessing
import random
import shutil
import subprocess
import threading
import time
from pathlib import Path

import workload
from safetensors import safe_open
from safetensors.numpy import load_file, save_file

from secagg import Site, TrainResult

POLL_INTERVAL_SECONDS = 1.5
RETRY_TIMEOUT_SECONDS = 4
HANG_TIMEOUT_SECONDS = 120


def append_event(path, event, **fields):
    with path.open("a") as file:
        file.write(json.dumps({"event": event, "time": time.time(), **fields}) + "\n")


def write_model(arguments):
    model = workload.create_model(arguments.parameters, arguments.sites, arguments.seed)
    save_file(model, arguments.output)


def run_site(directory, record_path, seed, training_seconds):
    def train(model, context):
        trained, sample_count = workload.train_model(model, context.site_id, context.version, seed)
        append_event(
            record_path,
            "train",
            client=context.site_id,
            version=context.version,
            model_hash=workload.hash_model(model),
            sample_count=sample_count,
        )
        time.sleep(training_seconds)
        bug = workload.get_bug(workload.get_site_index(context.site_id), context.version)
        trained, sample_count = workload.apply_bug(bug, trained, sample_count)
        return TrainResult(model=trained, sample_count=sample_count)

    logging.basicConfig(level="INFO", format="%(asctime)s %(levelname)s %(message)s")
    Site(directory).run(train)


def supervise_site(arguments):
    """Run one site. With --mean-lifetime, SIGKILL and restart it at seeded random times."""
    site_id = arguments.directory.name
    record_path = arguments.output / f"{site_id}.jsonl"
    generator = random.Random(f"{site_id} {arguments.seed}")
    while True:
        process = multiprocessing.Process(
            target=run_site,
            args=(arguments.directory, record_path, arguments.seed, arguments.training_seconds),
        )
        process.start()
        process.join(
            arguments.mean_lifetime and generator.uniform(0.2, 1.8) * arguments.mean_lifetime
        )
        if process.is_alive():
            process.kill()
            process.join()
            append_event(record_path, "kill", client=site_id)
        else:
            append_event(record_path, "exit", client=site_id, exit_code=process.exitcode)
        time.sleep(generator.uniform(0.1, 5))


class Reader:
    """A sequential `secagg` client with a private copy of the operator directory."""

    def __init__(self, arguments, name, endpoint=None):
        self.name = name
        self.seed = arguments.seed
        self.directory = arguments.scratch / name
        self.record_path = arguments.output / f"{name}.jsonl"
        self.model_path = arguments.scratch / f"{name}.safetensors"
        self.seen_entries = set()
        if not self.directory.exists():
            shutil.copytree(arguments.directory, self.directory)
        if endpoint:
            path = self.directory / "client.json"
            path.write_text(json.dumps({**json.loads(path.read_text()), "endpoints": [endpoint]}))

    def record_event(self, event, **fields):
        append_event(self.record_path, event, client=self.name, **fields)

    def run_command(self, *words):
        """Return standard output, or None after recording the failure."""
        command = ["secagg", *words, str(self.directory), f"--timeout={RETRY_TIMEOUT_SECONDS}"]
        try:
            result = subprocess.run(
                command, capture_output=True, text=True, timeout=HANG_TIMEOUT_SECONDS, check=False
            )
        except subprocess.TimeoutExpired:
            self.record_event("hang", command=words)
            return None
        if result.returncode:
            self.record_event("failure", command=words, stderr=result.stderr[-1500:])
            return None
        return result.stdout

    def list_versions(self):
        """Record the version numbers, and each entry that this client has not yet received."""
        output = self.run_command("model", "list", "--json")
        if output is None:
            return []
        entries = json.loads(output)
        new_entries = [entry for entry in entries if json.dumps(entry) not in self.seen_entries]
        self.seen_entries.update(map(json.dumps, new_entries))
        self.record_event(
            "list", versions=[entry["version"] for entry in entries], entries=new_entries
        )
        return entries

    def get_model(self, version=None):
        """Download `version`, or the newest one, and record what arrived."""
        options = [] if version is None else [f"--version={version}"]
        output = self.run_command("model", "get", f"--output={self.model_path}", *options)
        if output is None:
            return None
        model = load_file(self.model_path)
        self.record_event(
            "get",
            requested=version,
            version=int(output.split()[2]),
            model_hash=workload.hash_model(model),
        )
        return model

    def poll_models(self):
        while True:
            entries = self.list_versions()
            self.get_model()
            if entries:
                self.get_model(random.choice(entries)["version"])
            time.sleep(POLL_INTERVAL_SECONDS)

    def poll_status(self):
        while True:
            if output := self.run_command("status", "--json"):
                self.record_event("status", status=json.loads(output))
            time.sleep(POLL_INTERVAL_SECONDS)

    def compare_versions(self):
        """Download every version in order and record its distance from the float64 average."""
        base, entries = None, []
        for version in itertools.count():
            while len(entries) <= version or (model := self.get_model(version)) is None:
                time.sleep(POLL_INTERVAL_SECONDS)
                entries = self.list_versions()
            if base is not None:
                survivors = entries[version]["survivors"]
                tensors = workload.compare_with_average(
                    base, model, version - 1, survivors, self.seed
                )
                bounds = entries[version]["tensor_error_bounds"]
                with safe_open(self.model_path, "numpy") as file:
                    names = [name for name in file.offset_keys() if name != "backbone"]
                    for index, name in enumerate(names if bounds else ()):
                        tensors[name]["tensor_error_bound"] = bounds[index]
                self.record_event("comparison", version=version, tensors=tensors)
            base = model


def run_readers(arguments):
    endpoints = json.loads((arguments.directory / "client.json").read_text())["endpoints"]
    loops = [
        Reader(arguments, "reader-status").poll_status,
        Reader(arguments, "reader-comparison").compare_versions,
        Reader(arguments, "reader-any").poll_models,
        *(Reader(arguments, f"reader-{item['name']}", item).poll_models for item in endpoints),
    ]
    for loop in loops:
        threading.Thread(target=loop).start()


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    model = commands.add_parser("model", help="write version 0")
    model.add_argument("--parameters", type=int, default=2_000_000)
    model.add_argument("--sites", type=int, required=True)
    model.set_defaults(function=write_model)
    site = commands.add_parser("site", help="run one site")
    site.add_argument("directory", type=Path, help="a site directory")
    site.add_argument("--mean-lifetime", type=float, help="mean seconds until each SIGKILL")
    site.add_argument("--training-seconds", type=float, default=0, help="added to each call")
    site.set_defaults(function=supervise_site)
    readers = commands.add_parser("readers", help="poll every replica")
    readers.add_argument("directory", type=Path, help="the operator directory")
    readers.add_argument("--scratch", type=Path, required=True, help="directory for client state")
    readers.set_defaults(function=run_readers)
    for command in (model, site, readers):
        command.add_argument("--output", type=Path, required=True)
        command.add_argument("--seed", type=int, default=0, help="equal for all commands of a run")
    return parser.parse_args()


if __name__ == "__main__":
    parsed = parse_arguments()
    parsed.function(parsed)
