"""Which events of the sites wake a job's driver at once."""

import pytest

from secagg.coordinator.leader.links import DriverInbox
from secagg.coordinator.link_messages import SiteEvent
from secagg.protocol.messages import LimitsAnswer, Report
from secagg.protocol.rounds.presence import Departure

HEARTBEAT = SiteEvent(0, Report())


@pytest.mark.parametrize(
    ("batches_reports", "event", "should_wake"),
    [
        pytest.param(False, HEARTBEAT, True, id="heartbeat_in_a_short_phase"),
        pytest.param(True, HEARTBEAT, False, id="heartbeat_in_a_long_phase"),
        pytest.param(True, SiteEvent(1, LimitsAnswer(bytes(32))), True, id="answer"),
        pytest.param(True, SiteEvent(1, staged_run=bytes(32)), True, id="verified_upload"),
        pytest.param(True, SiteEvent(1, departure=Departure.CLOSED), True, id="departure"),
        pytest.param(True, SiteEvent(1), True, id="arrival"),
    ],
)
def test_only_heartbeats_wait_for_the_timer(batches_reports, event, should_wake):
    inbox = DriverInbox(batches_reports=batches_reports)
    inbox.record_events([HEARTBEAT, event])

    assert inbox.should_wake.is_set() == should_wake
