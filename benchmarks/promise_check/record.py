"""Run sites, readers and an operator through the public interfaces, and record each response."""

import argparse
import importlib
import itertools
import json
import multiprocessing
import os
import pkgutil
import random
import runpy
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import workload
from history import FINAL_READER
from safetensors import safe_open
from safetensors.numpy import load_file, save_file
from site_functions import OPTIONS_VARIABLE, append_event

import secagg
from secagg.errors import SecaggError

POLL_INTERVAL_SECONDS = 1.0
RETRY_TIMEOUT_SECONDS = 4
HANG_TIMEOUT_SECONDS = 120
TASK_TIMEOUT_SECONDS = 40
PRELOADED_PACKAGES = ("secagg.cli", "secagg.administration", "secagg.transport")
FORK_CONTEXT = multiprocessing.get_context("fork")


def write_model(arguments):
    model = workload.create_model(
        arguments.job, arguments.parameters, arguments.sites, arguments.seed
    )
    save_file(model, arguments.output)


def supervise_site(arguments):
    """Run one site. With --mean-lifetime, SIGKILL and restart it at seeded random times."""
    site_id = arguments.directory.name
    record_path = arguments.output / f"{site_id}.jsonl"
    generator = random.Random(f"{site_id} {arguments.seed}")
    options = {
        "output": str(arguments.output.absolute()),
        "seed": arguments.seed,
        "training_seconds": arguments.training_seconds,
    }
    command = [
        *("secagg", "site", "run", arguments.directory.absolute()),
        *(f"--job={job}=site_functions:train_{job}" for job in workload.list_jobs(site_id)),
        "--task=totals=site_functions:compute_totals",
        *(f"--evaluator={job}=site_functions:evaluate_{job}" for job in workload.EVALUATED_JOBS),
    ]
    if arguments.window:
        start, end = arguments.window
        append_event(record_path, "window", client=site_id, start=start, end=end)
        hours = (time.strftime("%H:%M", time.localtime(seconds)) for seconds in (start, end))
        command.append(f"--available={'-'.join(hours)}")
    environment = {**os.environ, OPTIONS_VARIABLE: json.dumps(options)}
    while True:
        process = subprocess.Popen(command, cwd=Path(__file__).parent, env=environment)
        try:
            process.wait(
                arguments.mean_lifetime and generator.uniform(0.2, 1.8) * arguments.mean_lifetime
            )
            append_event(record_path, "exit", client=site_id, exit_code=process.returncode)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
            append_event(record_path, "kill", client=site_id)
        time.sleep(generator.uniform(0.1, 5))


def preload_modules():
    """A command is forked from its client, which saves the 0.8 core-seconds of its imports."""
    for name in PRELOADED_PACKAGES:
        for module in pkgutil.walk_packages(importlib.import_module(name).__path__, f"{name}."):
            importlib.import_module(module.name)


def run_main_module(arguments, stdout, stderr):
    os.dup2(stdout.fileno(), 1)
    os.dup2(stderr.fileno(), 2)
    sys.argv = ["secagg", *arguments]
    runpy.run_module("secagg", run_name="__main__")


def shorten_sums(result):
    """Replace the long array by its hash, and measure any noise, to keep the records small."""
    if result and "sums" in result:
        total, number = result["sums"]["signed"], result["config"]["request_number"]
        if result["noise_multiplier"]:
            result["noise"] = workload.measure_task_noise(total, result["site_ids"], number)
        result["sums"]["signed"] = workload.hash_values(total)
    return result


class Client:
    """A sequential `secagg` client. Its records without a `job` concern the whole federation."""

    def __init__(self, arguments, name, directory):
        self.name, self.directory, self.seed = name, directory, arguments.seed
        self.record_path = arguments.output / f"{name}.jsonl"
        self.model_path = arguments.scratch / f"{name}.safetensors"
        self.seen_items = set()

    def record_event(self, event, **fields):
        append_event(self.record_path, event, client=self.name, **fields)

    def run_command(self, command, *options):
        """Return standard output, or None after recording the failure."""
        words = [*command.split(), str(self.directory), *options]
        with tempfile.TemporaryFile("w+") as stdout, tempfile.TemporaryFile("w+") as stderr:
            arguments = [*words, f"--timeout={RETRY_TIMEOUT_SECONDS}"]
            process = FORK_CONTEXT.Process(target=run_main_module, args=(arguments, stdout, stderr))
            process.start()
            process.join(HANG_TIMEOUT_SECONDS)
            stdout.seek(0)
            stderr.seek(0)
            if process.is_alive():
                process.kill()
                self.record_event("hang", command=words)
            elif process.exitcode:
                self.record_event("failure", command=words, stderr=stderr.read()[-1500:])
            else:
                return stdout.read()
        return None

    def run_query(self, command, *options):
        output = self.run_command(command, "--json", *options)
        return None if output is None else json.loads(output)

    def select_new_items(self, items):
        """Return the items that this client has not yet received, which keeps the records small."""
        new_items = [item for item in items if json.dumps(item) not in self.seen_items]
        self.seen_items.update(map(json.dumps, new_items))
        return new_items

    def list_versions(self, job):
        entries = self.run_query("model list", f"--job={job}")
        if entries is None:
            return []
        versions = [entry["version"] for entry in entries]
        self.record_event(
            "list", job=job, versions=versions, entries=self.select_new_items(entries)
        )
        return entries

    def get_model(self, job, requested=None):
        """Download the version or the tag `requested`, or the newest version, and record it."""
        options = [f"--job={job}", f"--output={self.model_path}"]
        if requested is not None:
            options.append(f"--{'tag' if isinstance(requested, str) else 'version'}={requested}")
        if (output := self.run_command("model get", *options)) is None:
            return None
        model = load_file(self.model_path)
        self.record_event(
            "get_tag" if isinstance(requested, str) else "get",
            job=job,
            requested=requested,
            version=int(output.split()[2]),
            model_hash=workload.hash_model(model),
            fingerprint=workload.compute_fingerprint(model),
        )
        return model

    def list_tags(self, job):
        if (tags := self.run_query("model tags", f"--job={job}")) is not None:
            self.record_event("tags", job=job, tags=tags)
        return tags

    def poll_models(self):
        for job in itertools.cycle(workload.JOBS):
            entries = self.list_versions(job)
            self.get_model(job)
            if entries:
                self.get_model(job, random.choice(entries)["version"])
            if self.list_tags(job):
                self.get_model(job, f"{job}-tag")
            time.sleep(POLL_INTERVAL_SECONDS)

    def poll_status(self, job):
        while True:
            if status := self.run_query("status", f"--job={job}"):
                self.record_event("status", job=job, status=status)
            time.sleep(POLL_INTERVAL_SECONDS)

    def record_reports(self):
        for command in ("task list", "evaluations", "audit", "privacy report", "archive status"):
            start = time.time()
            if (report := self.run_query(command)) is not None:
                self.record_event(command.replace(" ", "_"), start=start, report=report)

    def poll_reports(self):
        while True:
            self.record_reports()
            time.sleep(5 * POLL_INTERVAL_SECONDS)

    def load_average(self, job, version):
        """Return `Client.load_average`, and retry while no replica answers."""
        while True:
            try:
                return secagg.Client(self.directory, job=job).load_average(version)
            except SecaggError as error:
                self.record_event("failure", command=["load_average", version], stderr=str(error))
                time.sleep(POLL_INTERVAL_SECONDS)

    def record_comparisons(self, job, entry, previous, base, model):
        """A version with a server step is derived by the product and by this checker."""
        version, averages = entry["version"], [model]
        if job == workload.MOMENTUM_JOB:
            step = entry["server_learning_rate"], entry["server_momentum"]
            derived = workload.derive_average(previous, base, model, *step)
            averages = [self.load_average(job, version), derived]
        with safe_open(self.model_path, "numpy") as file:
            names = [name for name in file.offset_keys() if name != "backbone"]
        for average in averages:
            tensors = workload.compare_with_average(
                job, base, model, average, version - 1, entry["survivors"], self.seed
            )
            for name, bound in zip(names, entry["tensor_error_bounds"] or (), strict=False):
                tensors[name]["tensor_error_bound"] = bound
            self.record_event("comparison", job=job, version=version, tensors=tensors)

    def compare_versions(self, job):
        """Download every version in order and record its distance from the expected values."""
        previous, base, noise, entries = None, None, None, []
        for version in itertools.count():
            while len(entries) <= version or (model := self.get_model(job, version)) is None:
                time.sleep(POLL_INTERVAL_SECONDS)
                entries = self.list_versions(job)
            if base and job == workload.PRIVATE_JOB:
                statistics, noise = workload.measure_noise(
                    base, model, version - 1, entries[version]["survivors"], self.seed, noise
                )
                self.record_event("comparison", job=job, version=version, noise=statistics)
            elif base:
                self.record_comparisons(job, entries[version], previous, base, model)
            previous, base = base, model

    def move_tags(self):
        """Move each job's tag forward only, so that a reader's older state shows as a decrease."""
        versions = dict.fromkeys(workload.JOBS, -1)
        for job in itertools.cycle(workload.JOBS):
            time.sleep(POLL_INTERVAL_SECONDS)
            if (version := len(self.list_versions(job)) - 1) > versions[job]:
                versions[job] = version
                self.record_event("tag_request", job=job, version=version)
                options = [f"{job}-tag", str(version), f"--job={job}"]
                if self.run_command("model tag", *options) is not None:
                    self.record_event("tag_confirmation", job=job, version=version)

    def request_tasks(self):
        """Alternate sums and evaluations. Every third request counts incomplete groups too.

        Every second sum is private, and spends the same budget as the private job.
        """
        for number in itertools.count():
            options = [f"--config=request_number={number}"]
            options += [f"--task-timeout={TASK_TIMEOUT_SECONDS}"]
            accepts_disclosure = number % 3 == 2
            options += ["--accept-disclosure"] * accepts_disclosure
            clip_norm = f"signed[{workload.TASK_VALUE_COUNT}]={workload.TASK_CLIP_NORM}"
            options.append(
                f"--dp-clip-norm={clip_norm}" if workload.is_private_request(number) else "--exact"
            )
            models = []
            if number % 2:
                for job in workload.EVALUATED_JOBS:
                    models.append((job, random.randrange(len(self.list_versions(job)) or 1)))
                options += [f"--version={job}={version}" for job, version in models]
            start = time.time()
            result = self.run_query(
                *(["evaluate"] if models else ["sum", "--task=totals"]), *options
            )
            self.record_event(
                "evaluation" if models else "sum",
                start=start,
                request_number=number,
                accepts_disclosure=accepts_disclosure,
                models=models,
                result=shorten_sums(result),
            )
            if groups := self.run_query("task groups"):
                self.record_event("groups", groups=groups)
            time.sleep(POLL_INTERVAL_SECONDS)

    def reread_versions(self, job):
        for entry in self.list_versions(job):
            self.get_model(job, entry["version"])
        self.list_tags(job)
        report = self.run_query("model verify", f"--job={job}", "--models=1")
        self.record_event("verification", job=job, report=report)

    def reread_results(self):
        self.record_reports()
        for task in self.run_query("task list") or []:
            if task["name"] == "totals" and not task["failure"]:
                result = shorten_sums(self.run_query("task get", task["task_id"]))
                self.record_event(
                    "sum",
                    request_number=task["config"]["request_number"],
                    accepts_disclosure=task["accepts_disclosure"],
                    result=result,
                )


def create_reader(arguments, name, endpoint=None):
    """A reader has a private copy of the operator directory."""
    directory = arguments.scratch / name
    if not directory.exists():
        shutil.copytree(arguments.directory, directory)
    if endpoint:
        path = directory / "client.json"
        path.write_text(json.dumps({**json.loads(path.read_text()), "endpoints": [endpoint]}))
    return Client(arguments, name, directory)


def run_clients(calls):
    preload_modules()
    for function, *arguments in calls:
        FORK_CONTEXT.Process(target=function, args=arguments).start()


def run_readers(arguments):
    endpoints = json.loads((arguments.directory / "client.json").read_text())["endpoints"]
    calls = [
        (create_reader(arguments, "reader-any").poll_models,),
        (create_reader(arguments, "reader-reports").poll_reports,),
    ]
    for endpoint in endpoints:
        calls.append(
            (create_reader(arguments, f"reader-{endpoint['name']}", endpoint).poll_models,)
        )
    for job in workload.JOBS:
        calls.append((create_reader(arguments, f"reader-status-{job}").poll_status, job))
        calls.append((create_reader(arguments, f"reader-comparison-{job}").compare_versions, job))
    run_clients(calls)


def run_operators(arguments):
    arguments.scratch.mkdir(exist_ok=True)
    run_clients(
        [
            (Client(arguments, "operator-tasks", arguments.directory).request_tasks,),
            (Client(arguments, "operator-tags", arguments.directory).move_tags,),
        ]
    )


def run_final_reader(arguments):
    """Read every version and every task's result once more, after the last fault."""
    readers = [
        create_reader(arguments, f"{FINAL_READER}-{name}") for name in ("tasks", *workload.JOBS)
    ]
    for reader in readers:
        reader.name = FINAL_READER
    calls = [
        (reader.reread_versions, job)
        for reader, job in zip(readers[1:], workload.JOBS, strict=True)
    ]
    run_clients([(readers[0].reread_results,), *calls])


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    model = commands.add_parser("model", help="write version 0")
    model.add_argument("--job", choices=workload.JOBS, default=workload.DEFAULT_JOB)
    model.add_argument("--parameters", type=int, default=2_000_000)
    model.add_argument("--sites", type=int, required=True)
    model.set_defaults(function=write_model)
    site = commands.add_parser("site", help="run one site")
    site.add_argument("directory", type=Path, help="a site directory")
    site.add_argument("--mean-lifetime", type=float, help="mean seconds until each SIGKILL")
    site.add_argument("--training-seconds", type=float, default=0, help="added to each call")
    site.add_argument("--window", type=int, nargs=2, help="Unix times, on whole minutes")
    site.set_defaults(function=supervise_site)
    for name, function, description in (
        ("readers", run_readers, "poll every replica; needs the operator directory"),
        ("final-reader", run_final_reader, "read everything once; needs the operator directory"),
        ("operators", run_operators, "move tags and request tasks; needs the federation directory"),
    ):
        client = commands.add_parser(name, help=description)
        client.add_argument("directory", type=Path)
        client.add_argument("--scratch", type=Path, required=True, help="for client state")
        client.set_defaults(function=function)
    for command in commands.choices.values():
        command.add_argument("--output", type=Path, required=True)
        command.add_argument("--seed", type=int, default=0, help="equal for all commands of a run")
    return parser.parse_args()


if __name__ == "__main__":
    parsed = parse_arguments()
    parsed.function(parsed)
