"""The `timeline` of the report, from a history whose times are known."""

import os
import subprocess
import sys
from types import SimpleNamespace

import pytest

from secagg.simulation.nodes.activity import ActivitySampler
from secagg.simulation.records import history as events
from secagg.simulation.records.timeline import TimelineReporter, attribute_time
from secagg.simulation.workload.scenario import read_scenario

OPENED_AT, RUN, SITE_COUNT = 1000.0, b"run", 10
SCENARIO = """
versions = 1
federation = {sites = 10, sample_size = 10, replicas = 1}
model = {parameters = 1000}
timing = {train_seconds = [5, 5]}
links = [{fraction = 1.0, down_mbps = 8, up_mbps = 8}]
"""


def list_site_events(site):
    """The site waits 2 s, downloads 3, trains 5, reports 1, waits 1, and uploads `site + 8` s."""

    def create_request(route, start, stop, body_seconds=None, is_complete=True):
        return events.RequestEnded(
            site, "replica-1", route, stop - start, body_seconds, is_complete, time=OPENED_AT + stop
        )

    return [
        events.StepStarted(1, site, "report", time=OPENED_AT + 1),
        create_request("GET /v1/versions/*/delta", 0, 1, is_complete=False),
        create_request("GET /v1/versions/*/delta", 1, 5, body_seconds=3),
        events.StepStarted(1, site, "training", time=OPENED_AT + 5),
        events.StepFinished(1, site, "training", time=OPENED_AT + 10),
        events.StepFinished(1, site, "report", time=OPENED_AT + 11),
        events.StepStarted(1, site, "upload", time=OPENED_AT + 12),
        create_request("PUT /v1/uploads/*", 12, 20 + site),
        events.UploadReceived(RUN, site, b"", time=OPENED_AT + 20 + site),
        events.UploadCommitted(RUN, site, time=OPENED_AT + 30),
    ]


@pytest.fixture
def timeline(tmp_path):
    (path := tmp_path / "scenario.toml").write_text(SCENARIO)
    survivors = tuple(range(SITE_COUNT))
    history = events.History(
        [
            *(event for site in survivors for event in list_site_events(site)),
            events.VersionAudited(1, 1, RUN, survivors),
            events.ActivitySampled(None, {"sites": 14.0}, 0, 7, seconds=1.0, time=OPENED_AT + 1),
            events.ActivitySampled("replica-1", {"worker": 7.0}, 1, 1, time=OPENED_AT + 1),
            events.ActivitySampled("replica-1", {"worker": 7.0}, 0, 1, time=OPENED_AT + 3),
            events.ActivitySampled("replica-1", {}, 0, 0, time=OPENED_AT + 7),
            events.ActivitySampled("replica-1", {}, 0, 0, time=OPENED_AT + 15),
            events.ActivitySampled("replica-1", {"worker": 99.0}, 1, 0, time=OPENED_AT + 29),
        ]
    )
    record = SimpleNamespace(
        attempt=1,
        base_version=0,
        opened_at=OPENED_AT,
        sampled_count=SITE_COUNT,
        upload_bytes=9_000_000,
        narrow_upload_bytes=7_000_000,
    )
    reporter = TimelineReporter(read_scenario(path), history)
    return reporter.describe_attempt(record, survivors, OPENED_AT + 31)


def test_phases_have_percentiles_in_the_order_of_their_ends(timeline):
    assert list(timeline["phases"]) == ["download", "training", "report", "upload", "commit"]
    assert timeline["phases"]["upload"] == {"site_count": 10, "p50": 24, "p90": 28, "last": 29}
    assert timeline["mark_seconds"] == 28
    assert timeline["link_limit_seconds"] == pytest.approx(5 + 7)


def test_requests_separate_the_queue_from_the_body_and_omit_refusals(timeline):
    assert timeline["requests"] == {
        "GET /v1/versions/*/delta body": {"count": 10, "p50": 3, "p99": 3},
        "GET /v1/versions/*/delta headers": {"count": 10, "p50": 1, "p99": 1},
        "PUT /v1/uploads/*": {"count": 10, "p50": 12, "p99": 17},
        "answer report": {"count": 10, "p50": 1, "p99": 1},
    }


def test_site_time_is_divided_up_to_the_mark(timeline):
    seconds = {state: 28 * value for state, value in timeline["site_fractions"].items() if value}

    assert seconds == pytest.approx(
        {
            "waiting_for_download_slot": 2,
            "downloading": 3,
            "training": 5,
            "answering": 1,
            "waiting_for_other_reports": 1,
            "uploading": 12.4,
            "waiting_for_checkpoint": 3.6,
        }
    )
    assert (timeline["site_cpu_fraction"], timeline["site_disk_fraction"]) == (0.05, 0.025)


def test_each_sample_of_a_replica_before_the_mark_has_one_state(timeline):
    replica = timeline["replicas"]["replica-1"]

    assert replica["fractions"] == dict.fromkeys(
        ("computing", "on_disk", "waiting_for_links", "waiting_for_sites"), 0.25
    )
    assert replica["cores_by_role"] == {"worker": 0.5}


def test_last_sites_account_for_their_time_until_the_upload_ends(timeline):
    assert timeline["tail_by_link"] == [1]
    assert [item["site"] for item in timeline["last_sites"]] == [9, 8, 7]
    assert sum(timeline["last_sites"][0]["seconds"].values()) == 29
    assert timeline["last_sites"][0]["seconds"]["uploading"] == 17
    assert timeline["last_sites"][0]["interrupted_transfer_count"] == 0


def test_overlapping_time_counts_for_the_first_state():
    seconds = attribute_time({"first": [(-5, 2)], "second": [(1, 4), (9, 20)]}, (0, 10))

    assert seconds == {"first": 2, "second": 3, "other": 5}


def test_sampler_reports_the_cpu_time_since_its_previous_sample():
    program = "import time\nwhile time.process_time() < 0.3: pass\nprint(flush=True)\ninput()"
    with subprocess.Popen(
        [sys.executable, "-c", program],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        process_group=0,
    ) as process:
        process.stdout.readline()
        sampler = ActivitySampler()
        first, second = (
            sampler.sample_groups([os.getpgid(process.pid)], replica=None) for _ in range(2)
        )
        process.communicate(b"\n")

    assert first.cpu_seconds_by_role["sites"] > 0.25
    assert second.cpu_seconds_by_role["sites"] < 0.25
