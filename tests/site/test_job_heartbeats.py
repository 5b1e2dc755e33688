"""The heartbeats of a connection with several jobs, in virtual time."""

import asyncio
import contextlib
from collections import Counter
from unittest import mock

import pytest
from msgspec.structs import replace

from secagg.concurrency import get_monotonic_time
from secagg.protocol.messages import Endpoint, Report, SiteFrame, Status, unwrap_message
from secagg.protocol.wire import decode
from secagg.site.network.connection import Connection
from secagg.site.observer import SiteObserver
from tests.coordinator.test_probe_schedule import VirtualTimeLoop

STATUS = Status(head_version=0, head_digest=bytes(32), round_seconds=600, heartbeat_seconds=3)


def count_reports(intervals, build_report=Report, connection_count=1):
    """Return the reports of each job. Each connection lasts for 599 s."""
    counts = Counter()

    async def run_site():
        connection = Connection("site-1", mock.Mock(endpoints=(Endpoint("a", "node.invalid", 1),)))

        async def send_frame(data):
            counts[unwrap_message(decode(data, SiteFrame))[0]] += 1
            connection._is_reply_due = False
            return True

        connection.send_frame = send_frame
        for index, seconds in enumerate(intervals):
            job = connection.add_job(f"job{index}", mock.Mock(), SiteObserver(), build_report)
            job.status = replace(STATUS, quiet_seconds=seconds)
        for _ in range(connection_count):
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(connection._send_heartbeats(), 599)

    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        runner.run(run_site())
    return list(counts.values())


@pytest.mark.parametrize(
    ("intervals", "expected_counts"),
    [((15,), [40]), ((3, 3), [200, 200]), ((15, 46, 46), [40, 4, 4])],
)
def test_only_the_most_frequent_jobs_repeat_an_unchanged_report(intervals, expected_counts):
    assert count_reports(intervals) == expected_counts


def test_changed_report_keeps_its_jobs_interval():
    def build_report():
        return Report(download_bytes_left=int(get_monotonic_time()))

    assert count_reports((15, 46), build_report) == [40, 14]


def test_new_connection_gets_every_jobs_report():
    assert count_reports((15, 1000), connection_count=2) == [80, 2]
