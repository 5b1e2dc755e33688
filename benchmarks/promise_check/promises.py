"""One generator for each promise of a job. It yields each violation in that job's History."""

import math
from collections import Counter, defaultdict
from itertools import pairwise, product

import numpy as np
import workload
from history import FINAL_READER, decode_sample, decode_site_indexes, get_survivor_indexes

ACCURACY_FLOOR = 1e-5  # relative to the weighted mean of max|update|
SLOW_LINK_ACCURACY_FLOOR = 1e-4
SLOW_LINK_FRACTION = 1 / 3  # of round_seconds, that a slow link's transfers exceed
LARGE_TENSOR_NAME = "weight"  # No transfer narrows the other trained tensors, which are small.
RECOVERY_SECONDS = 5  # a restarted replica is still down for this long
OBSERVATION_SECONDS = 5  # readers see a version at most this long after its publication
MAX_DEVIATIONS = 6  # standard deviations that a statistic of the noise may be off
MAX_EXCESS_VARIANCE = 1.25  # allows for rounding
BUG_REASONS = {"outlier", "training_failed", "trainer_crashed"}


def check_immutability(history):
    """P1: a version has one manifest and one model, and versions have no gaps."""
    values = defaultdict(set)
    for record in history.list_events("list"):
        if record["versions"] != list(range(len(record["versions"]))):
            yield f"{record['client']} received a list with a gap: {record['versions']}"
        for entry in record["entries"]:
            values[entry["version"], "list entries"].add(repr(sorted(entry.items())))
    for record in (r for r in history.events if r["event"] in ("get", "get_tag", "train")):
        values[record["version"], "models"].add(record["model_hash"])
        if record["event"] == "get" and record["requested"] not in (None, record["version"]):
            yield f"{record['client']} requested {record['requested']}, got {record['version']}"
    for record in history.audit:
        if record["event"] == "keys":
            values[record["base_version"], "digests"].add(record["base_digest"])
    for version, entry in history.get_entries().items():
        values[version, "digests"].add(entry["manifest_digest"])
    for (version, name), distinct in values.items():
        if len(distinct) > 1:
            yield f"version {version} has {len(distinct)} different {name}"


def check_durability(history):
    """P1: after the last fault, each reader lists every version that was seen before its end."""
    end = history.get_last_fault_end()
    expected = max(v for v, entry in history.get_entries().items() if entry["seen_at"] <= end)
    final_lists = {record["client"]: record for record in history.list_events("list")}
    for client, record in final_lists.items():
        if record["time"] < end or expected not in record["versions"]:
            yield f"{client} did not list version {expected} after the last fault"
    if not history.get_final_report("verification"):
        yield "`model verify` failed after the last fault"
    reread = {r["version"] for r in history.list_events("get") if r["client"] == FINAL_READER}
    if missing := set(range(expected + 1)) - reread:
        yield f"versions {sorted(missing)} were not downloaded after the last fault"


def list_slow_sites(history):
    """Return the sites whose limited uplink, shared by their jobs, is slow for this model."""
    model_megabits = 8 * history.get_entries()[0]["size_bytes"] / 1e6
    return {
        record["client"]
        for record in history.list_events("slow_link")
        if model_megabits * len(workload.list_jobs(record["client"])) / record["megabits"]
        > SLOW_LINK_FRACTION * history.get_round_seconds()
    }


def list_slow_link_versions(history):
    """Return the versions for which a slow site posted keys, or for the attempt after theirs.

    That next attempt has the sample that was announced when the version was rounded.
    """
    slow_sites = list_slow_sites(history)
    slow_attempts = {
        r["attempt"] for r in history.audit if r["event"] == "keys" and r["client"] in slow_sites
    }
    return {
        version
        for version, attempt in history.get_final_attempts().items()
        if {attempt, attempt + 1} & slow_attempts
    }


def check_average(history):
    """P2: a version is the weighted average of its survivors, within the documented bounds."""
    entries = history.get_entries()
    trained = {(record["client"], record["version"]) for record in history.list_events("train")}
    comparisons = {record["version"] for record in history.list_events("comparison")}
    end = history.get_last_fault_end()
    for version, entry in entries.items():
        if len(set(entry["survivors"])) != len(entry["survivors"]):
            yield f"version {version} lists a survivor twice"
        for site_id in entry["survivors"]:
            if (site_id, version - 1) not in trained:
                yield f"survivor {site_id} of version {version} never trained on its base"
        if version and version not in comparisons and entry["seen_at"] <= end:
            yield f"version {version} was never downloaded and compared"
    slow_link_versions = list_slow_link_versions(history)
    for record in history.list_events("comparison"):
        version = record["version"]
        for name, result in record.get("tensors", {}).items():
            may_be_narrow = name == LARGE_TENSOR_NAME and version in slow_link_versions
            floor = SLOW_LINK_ACCURACY_FLOOR if may_be_narrow else ACCURACY_FLOOR
            magnitude = result["magnitude"]
            limit = entries[version]["error_bound"] if result["magnitude"] else 0
            tensor_limit = min(floor * magnitude, result.get("tensor_error_bound", limit))
            bounds = {"error": limit, "error_beyond_ulp": tensor_limit}
            for key, bound in (bounds | {"drifted_count": 0, "wrong_sign_count": 0}).items():
                if not result[key] <= bound:
                    yield f"version {version}, tensor {name}: {key} {result[key]} > {bound}"


def get_revealed_sets(history):
    """Return {(run, kind, base version): survivor sets that any site confirmed or revealed for}."""
    samples = {record["run"]: record["sample"] for record in history.audit if "sample" in record}
    sets = defaultdict(set)
    for record in history.audit:
        if record["event"] in ("confirm", "reveal") and record["run"] in samples:
            indexes = decode_site_indexes(record["survivors"], samples[record["run"]])
            sets[record["run"], record["kind"], record["base_version"]].add(frozenset(indexes))
    return sets


def check_share_separation(history):
    """P3: the kind of a revealed share follows from the survivor set, so a run must have one."""
    for (run, _, _), sets in get_revealed_sets(history).items():
        if len(sets) > 1:
            yield f"run {run} has {len(sets)} survivor sets"
    runs = defaultdict(set)
    for record in history.audit:
        if record["event"] == "keys":
            runs[record["attempt"], record["kind"]].add(record["run"])
    for (attempt, kind), digests in runs.items():
        if len(digests) > 1:
            yield f"attempt {attempt} has {len(digests)} {kind} descriptors"
    key_counts = Counter((r["client"], r["run"]) for r in history.audit if r["event"] == "keys")
    for (client, run), count in key_counts.items():
        if count > 1:
            yield f"{client} created keys {count} times for run {run}"


def check_report_sums(history):
    """P3: a run opens each report sum for one set of min_survivors or more, and has one plan.

    Uploads are masked with the bound sum's set. The only permitted superset is the report's
    participants, in a run whose audit lines show an early plan.
    """
    minimum = history.get_min_survivors()
    early_runs = history.get_early_runs()
    samples = {record["run"]: record["sample"] for record in history.audit if "sample" in record}
    early_masking_sets = {
        (record["client"], record["run"]): record["participants"]
        for record in history.audit
        if record["event"] == "report" and record["run"] in early_runs
    }
    values = defaultdict(set)
    for record in history.audit:
        if record["event"] in ("size_sum", "bound_sum"):
            values[record["run"], record["event"]].add(record["reporters"])
            count = len(decode_site_indexes(record["reporters"], samples[record["run"]]))
            if count < minimum:
                yield f"attempt {record['attempt']} has a {record['event']} of {count} sites"
        elif record["event"] == "upload":
            values[record["run"], "participants"].add(record["participants"])
            if record["participants"] != early_masking_sets.get((record["client"], record["run"])):
                values[record["run"], "bound_sum"].add(record["participants"])
            values[record["run"], "encoding_digest"].add(record["encoding_digest"])
    for (run, name), distinct in values.items():
        if len(distinct) > 1:
            yield f"run {run} has {len(distinct)} values of {name}"
    for (run, _, _), survivor_sets in get_revealed_sets(history).items():
        for name in ("size_sum", "participants"):
            for bitmaps in product(values[run, "bound_sum"], values[run, name]):
                bound_set, superset = (decode_site_indexes(item, samples[run]) for item in bitmaps)
                if not all(survivors <= bound_set <= superset for survivors in survivor_sets):
                    yield f"run {run} violates survivors <= bound_sum <= {name}"


def check_audit_coverage(history):
    """The audit logs hold each published survivor set, and each committed upload with its keys."""
    if count := sum(record["event"] == "unreadable" for record in history.audit):
        yield f"{count} audit lines are not JSON"
    revealed = get_revealed_sets(history)
    uploads = {(r["client"], r["run"]) for r in history.audit if r["event"] == "upload"}
    audited = {(r["client"], r.get("attempt"), r["event"]) for r in history.audit}
    for record, event in product(history.list_events("committed"), ("keys", "report", "upload")):
        if (record["client"], record["attempt"], event) not in audited:
            yield f"{record['client']} has no {event} line for attempt {record['attempt']}"
    end = history.get_last_fault_end()
    for version, entry in history.get_entries().items():
        if version == 0 or entry["seen_at"] > end:
            continue
        runs = [
            run
            for (run, kind, base), sets in revealed.items()
            if (kind, base) == ("main", version - 1) and get_survivor_indexes(entry) in sets
        ]
        if not any(all((site, run) in uploads for site in entry["survivors"]) for run in runs):
            yield f"no audited run has the survivor set and the uploads of version {version}"


def check_samples(history):
    """A sample has sample_size distinct sites, and contains the survivors of its version."""
    sample_size = history.get_settings()["sample_size"]
    entries = history.get_entries()
    for version, sample in history.get_final_samples().items():
        if not len(sample) == len(set(sample)) == sample_size:
            yield f"version {version} has the sample {sample}, expected {sample_size} sites"
        if version in entries and not get_survivor_indexes(entries[version]) <= set(sample):
            yield f"version {version} has a survivor outside its sample"


def check_thresholds(history):
    """P4: nothing is revealed or published below min_survivors, or published without a majority."""
    minimum = history.get_min_survivors()
    entries = history.get_entries()
    for version, entry in entries.items():
        if version and len(entry["survivors"]) < minimum:
            yield f"version {version} has {len(entry['survivors'])} survivors"
    for (run, _, _), sets in get_revealed_sets(history).items():
        if min(map(len, sets)) < minimum:
            yield f"run {run} confirmed fewer than {minimum} survivors"
    for fault in filter(history.is_majority_fault, history.faults):
        for version, entry in entries.items():
            if fault.start + OBSERVATION_SECONDS < entry["seen_at"] < fault.end:
                yield f"version {version} appeared during: {fault.description}"


def check_deadlines(history):
    """P4: an attempt is never finished after its deadline. Clock faults are exempt.

    The status polls miss short attempts. An attempt opens before its first `keys` line, so that
    line's time plus round_seconds is an upper bound of every attempt's deadline.
    """
    round_seconds = history.get_round_seconds()
    deadlines = defaultdict(list)
    for status in history.get_statuses():
        if status["attempt"]:
            deadlines[status["attempt"]["attempt"]].append(status["attempt"]["deadline"])
    attempts = defaultdict(int)
    for record in history.audit:
        if record["event"] == "keys":
            deadlines[record["attempt"]].append(record["time"] + round_seconds)
        elif record["event"] == "reveal":
            version = record["base_version"] + 1
            attempts[version] = max(attempts[version], record["attempt"])
    for version, entry in history.get_entries().items():
        start = entry["seen_at"] - round_seconds
        if any(f.kind == "clock" for f in history.get_overlapping_faults(start, entry["seen_at"])):
            continue
        deadline = min(deadlines[attempts[version]], default=None)
        if deadline is None:
            if version:
                yield f"the record has no deadline for version {version}"
        elif entry["published_at"] > deadline:
            yield f"version {version} was published {entry['published_at'] - deadline:.1f} s late"


def check_monotonic_reads(history):
    """P5: the newest version that one client receives never decreases."""
    highest = defaultdict(int)
    for record in history.events:
        match record:
            case {"event": "list", "versions": versions}:
                version = max(versions, default=-1)
            case {"event": "status", "status": {"head_version": version}}:
                pass
            case {"event": "train", "version": version} | {"requested": None, "version": version}:
                pass
            case _:
                continue
        if version < highest[record["client"]]:
            yield f"{record['client']} saw version {version} after {highest[record['client']]}"
        highest[record["client"]] = max(highest[record["client"]], version)


def iterate_rounds_with_minority_faults(history):
    """Yield (entry, description of the faults) where all sites and a majority stayed available."""
    entries = history.get_entries()
    end = history.get_last_fault_end()
    for version in range(2, len(entries)):
        entry = entries[version]
        start = entries[version - 1]["seen_at"] - OBSERVATION_SECONDS
        faults = history.get_overlapping_faults(start - RECOVERY_SECONDS, entry["seen_at"])
        if start < end and not any(
            f.kind == "sites" or history.is_majority_fault(f) for f in faults
        ):
            yield entry, [fault.description for fault in faults]


def list_absent_indexes(history, entry):
    """Return the sites that were killed, closed or without budget in the round of `entry`."""
    start = history.get_entries()[entry["version"] - 1]["published_at"] - OBSERVATION_SECONDS
    absent = history.list_unavailable_sites(start, entry["published_at"])
    absent |= list_spent_sites(history, entry["published_at"])
    return set(map(workload.get_site_index, absent))


def check_no_abort(history):
    """P6: a round that overlaps only minority faults has one attempt.

    A task can spend the last budget of sites that are already in the sample. That excuses an abort
    only if it leaves fewer than min_survivors of that attempt's sample.
    """
    attempts, samples = defaultdict(set), {}
    for record in history.audit:
        if record["event"] == "keys":
            attempts[record["base_version"] + 1].add(record["attempt"])
            samples[record["attempt"]] = record["sample"]
    for entry, descriptions in iterate_rounds_with_minority_faults(history):
        version = entry["version"]
        if not (attempts[version] and attempts[version - 1]):
            continue
        spent = set(map(workload.get_site_index, list_spent_sites(history, entry["published_at"])))
        for attempt in range(max(attempts[version - 1]) + 1, max(attempts[version])):
            sample = set(decode_sample(samples[attempt])) if attempt in samples else set()
            live_count = len(sample - list_absent_indexes(history, entry))
            if not (sample & spent and live_count < history.get_min_survivors()):
                yield f"attempt {attempt} of version {version} aborted during {descriptions}"


def check_live_sites_counted(history):
    """P6: such a round counts each sampled site that has no bug and is never killed."""
    samples = history.get_final_samples()
    for entry, descriptions in iterate_rounds_with_minority_faults(history):
        sample = samples.get(entry["version"], ())
        expected = {i for i in sample if history.job in workload.list_jobs(workload.get_site_id(i))}
        expected -= list_absent_indexes(history, entry)
        has_bug = workload.get_bug(workload.BUGGY_SITE_INDEX, entry["version"] - 1)
        if has_bug and history.job != workload.PRIVATE_JOB:
            expected.discard(workload.BUGGY_SITE_INDEX)
        if missing := expected - get_survivor_indexes(entry):
            numbers = sorted(index + 1 for index in missing)
            yield f"version {entry['version']} lacks sites {numbers} during {descriptions}"


def check_committed_uploads(history):
    """P6: a site that was told "committed" is a survivor if that attempt published."""
    last_attempts = history.get_final_attempts()
    survivors = {
        last_attempts.get(version): entry["survivors"]
        for version, entry in history.get_entries().items()
    }
    for record in history.list_events("committed"):
        if record["client"] not in survivors.get(record["attempt"], [record["client"]]):
            yield f"attempt {record['attempt']} lost the committed upload of {record['client']}"


def list_buggy_versions(history):
    """Return the published versions whose sample held a site with a bug."""
    samples = history.get_final_samples()
    return [
        version
        for version in history.get_entries()
        if workload.BUGGY_SITE_INDEX in samples.get(version, ())
        and workload.get_bug(workload.BUGGY_SITE_INDEX, version - 1)
    ]


def check_buggy_site(history):
    """P7: a result with a bug enters no version, and `status` blames that site and no other.

    A private job names no site. `check_noise` checks that the result is clipped or replaced.
    """
    entries = history.get_entries()
    is_private = history.job == workload.PRIVATE_JOB
    versions = [] if is_private else list_buggy_versions(history)
    for version in versions:
        if workload.BUGGY_SITE_INDEX in get_survivor_indexes(entries[version]):
            yield f"version {version} counts the site with a bug"
    blamed = {
        workload.get_site_index(site["site_id"])
        for status in history.get_statuses()
        for site in status["excluded_sites"]
        if BUG_REASONS.intersection(site["reasons"])
    }
    expected = {workload.BUGGY_SITE_INDEX} if versions else set()
    if not expected <= blamed <= (set() if is_private else {workload.BUGGY_SITE_INDEX}):
        yield f"status blames the site indexes {blamed}, expected {expected}"


def check_progress(history):
    """With the sites and a majority available, a version appears within two round_seconds."""
    times = sorted(entry["seen_at"] for entry in history.get_entries().values())
    if not has_spent_budget(history):
        times.append(max(record["time"] for record in history.list_events("list")))
    outages = [f for f in history.faults if f.kind == "sites" or history.is_majority_fault(f)]
    for previous, current in pairwise(times):
        boundaries = [(f.start, f.end) for f in outages if f.end > previous and f.start < current]
        available_since = previous
        for start, end in [*sorted(boundaries), (current, current)]:
            if start - available_since > 2 * history.get_round_seconds():
                yield f"no version from {available_since:.0f} to {start:.0f}"
            available_since = max(available_since, end)


def check_isolation(history):
    """A job gets only its own configuration and tags, and only the sites that name it."""
    for record in history.list_events("train"):
        if record["config"] != {"job": history.job}:
            yield f"{record['client']} trained with config={record['config']}"
    records = history.list_events("train") + history.audit
    site_ids = {record["client"] for record in records if "task_id" not in record}
    site_ids.update(*(entry["survivors"] for entry in history.get_entries().values()))
    for site_id in site_ids:
        if history.job not in workload.list_jobs(site_id):
            yield f"{site_id} took part, although it does not name the job"
    for record in history.list_events("tags"):
        if record["tags"].keys() - {f"{history.job}-tag"}:
            yield f"{record['client']} received the tags {record['tags']}"


def check_tags(history):
    """A tag names a requested version, never returns to an older state, and is durable."""
    requested_at = {r["version"]: r["time"] for r in history.list_events("tag_request")}
    highest = defaultdict(lambda: -1)
    for record in history.events:
        if record["event"] not in ("tags", "get_tag"):
            continue
        client = record["client"]
        version = record.get("version", record.get("tags", {}).get(f"{history.job}-tag", -1))
        if version >= 0 and requested_at.get(version, math.inf) > record["time"]:
            yield f"{client} saw the tag on version {version}, which nobody had requested"
        if version < highest[client]:
            yield f"{client} saw the tag on version {version} after {highest[client]}"
        highest[client] = max(highest[client], version)
    end = history.get_last_fault_end()
    confirmed = [r["version"] for r in history.list_events("tag_confirmation") if r["time"] < end]
    if highest[FINAL_READER] < max(confirmed, default=0):
        yield f"the tag ended on version {highest[FINAL_READER]}, expected one of {confirmed[-1:]}"


def check_site_hours(history):
    """A site joins an attempt only in its window, and only if round_seconds remain."""
    for window in history.list_events("window"):
        client, start, end = window["client"], window["start"], window["end"]
        latest_opening = end - history.get_round_seconds() + OBSERVATION_SECONDS
        for record in history.list_events("train") + history.audit:
            limit = latest_opening if record["event"] == "keys" else end
            if record["client"] == client and not start <= record["time"] <= limit:
                yield f"{client} has a {record['event']} record at {record['time'] - start:.0f} s"


def check_server_step(history):
    """A version states the signed step. `check_average` checks the average derived from it."""
    settings = history.get_settings()
    for version, entry in history.get_entries().items():
        step = entry["server_learning_rate"], entry["server_momentum"]
        expected = settings["server_learning_rate"], settings["server_momentum"] * (version > 1)
        if version and step != expected:
            yield f"version {version} has the server step {step}, expected {expected}"


def iterate_noise_errors(noise, variance):
    """`noise` holds measured statistics, and `variance` is the expected one in clip norms."""
    error = MAX_DEVIATIONS / math.sqrt(noise["value_count"])
    max_projection = MAX_DEVIATIONS * math.sqrt(variance)
    ranges = {
        "variance": (variance * (1 - math.sqrt(2) * error), variance * MAX_EXCESS_VARIANCE),
        "mean": (-error * math.sqrt(variance), error * math.sqrt(variance)),
        "kurtosis": (3 - math.sqrt(24) * error, 3 + math.sqrt(24) * error),
        "correlation": (-error, error),
        **dict.fromkeys(noise["projections"], (-max_projection, max_projection)),
    }
    for name, (low, high) in ranges.items():
        if not low <= (value := (noise | noise["projections"])[name]) <= high:
            yield f"{name}={value}, expected {low} to {high}"


def check_noise(history):
    """A private version is the mean of its survivors' clipped updates, with fresh Gaussian noise.

    Any min_survivors - max_colluding_sites sites together add dp_noise_multiplier clip norms.
    """
    settings, entries = history.get_settings(), history.get_entries()
    honest_count = settings["min_survivors"] - settings["max_colluding_sites"]
    deviations = []
    for record in history.list_events("comparison"):
        if not (noise := record.get("noise")):
            continue
        entry = entries[record["version"]]
        variance = settings["dp_noise_multiplier"] ** 2 * len(entry["survivors"]) / honest_count
        for message in iterate_noise_errors(noise, variance):
            yield f"version {record['version']} has {message}"
        if entry["metrics"] or not noise["is_backbone_unchanged"]:
            yield f"version {record['version']} publishes metrics or changes a frozen tensor"
        deviations += [
            noise["projections"][site] / math.sqrt(variance) for site in entry["survivors"]
        ]
    if abs(sum(deviations)) > MAX_DEVIATIONS * math.sqrt(len(deviations)):
        yield f"the clipped updates have a bias of {np.mean(deviations):.2f} standard deviations"


def compute_epsilon(upload_count, settings):
    """Convert zero-concentrated differential privacy (Canonne, Kamath and Steinke, 2020)."""
    rho = upload_count / (2 * settings["dp_noise_multiplier"] ** 2)
    orders = 1 + np.logspace(-3, 3, 2000)
    logarithm = np.log(settings["dp_delta"] or 1e-6) + np.log(orders)
    return max(0.0, (rho * orders + np.log1p(-1 / orders) - logarithm / (orders - 1)).min())


def count_uploads(history, is_counted=lambda record: True):
    """Count by site. Of tasks, the private job's history has only the private uploads."""
    records = (r for r in history.audit if r["event"] in ("upload", "task_upload"))
    uploads = {(record["client"], record["run"]) for record in filter(is_counted, records)}
    return Counter(client for client, _ in uploads)


def list_spent_sites(history, time):
    """Return the sites whose uploads before `time` leave no budget for another."""
    settings = history.get_settings()
    if not settings["dp_max_epsilon"]:
        return set()
    counts = count_uploads(history, lambda record: record["time"] <= time)
    limit = settings["dp_max_epsilon"]
    return {site for site, count in counts.items() if compute_epsilon(count + 1, settings) > limit}


def has_spent_budget(history):
    """Return whether too few sites that always run have budget left for a sample."""
    if not (spent := list_spent_sites(history, math.inf)):
        return False
    remaining = count_uploads(history).keys() - spent - history.list_unavailable_sites(0, math.inf)
    return len(remaining) < history.get_settings()["sample_size"]


def check_privacy_budget(history):
    """No site exceeds dp_max_epsilon or sends a size, and `privacy report` omits no upload."""
    settings = history.get_settings()
    if not settings["dp_max_epsilon"]:
        return
    for site_id, count in count_uploads(history).items():
        if (epsilon := compute_epsilon(count, settings)) > settings["dp_max_epsilon"]:
            yield f"{site_id} has spent epsilon={epsilon:.1f} in {count} uploads"
    if any(record["event"] in ("size_sum", "bound_sum") for record in history.audit):
        yield "a committee member released its share of a size sum"
    records = history.list_events("privacy_report")
    for record in records:
        start = record["start"] - settings["round_seconds"]
        for site_id, count in count_uploads(history, lambda r, t=start: r["time"] < t).items():
            reported = record["report"]["site_epsilons"][site_id]
            if reported < 0.999 * compute_epsilon(count, settings):
                yield f"the report gives {site_id} epsilon={reported:.1f} after {count} uploads"
    if not any(record["client"] == FINAL_READER for record in records):
        yield "`privacy report` failed after the last fault"


def check_client_errors(history):
    """No command hangs or prints a traceback, and no site exits by itself."""
    for record in history.events:
        if record["event"] in ("hang", "exit") or "Traceback" in record.get("stderr", ""):
            yield str(record)


CHECKS = (
    check_immutability,
    check_durability,
    check_average,
    check_share_separation,
    check_report_sums,
    check_audit_coverage,
    check_samples,
    check_thresholds,
    check_deadlines,
    check_monotonic_reads,
    check_no_abort,
    check_live_sites_counted,
    check_committed_uploads,
    check_buggy_site,
    check_progress,
    check_isolation,
    check_tags,
    check_site_hours,
    check_server_step,
    check_noise,
    check_privacy_budget,
    check_client_errors,
)
