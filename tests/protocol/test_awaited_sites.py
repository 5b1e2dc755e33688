"""The sites that `status` names as holding the open phase."""

from secagg.protocol.messages import Report
from secagg.protocol.rounds import awaited_sites
from secagg.protocol.rounds.presence import Departure
from tests.faults.test_leader_deadlines import LATE_SITE, Round


def list_awaited(round_):
    """Return the state, the count and each listed site's position and transfer, by group."""
    leader = round_.leader
    positions = leader.view.roster.index_by_site_id
    groups = awaited_sites.group_awaited_sites(leader.collection, leader.presence, round_.now)
    return [
        (
            group.state,
            group.site_count,
            [(positions[site.site_id], site.bytes_left, site.seconds_left) for site in group.sites],
        )
        for group in groups
    ]


def send_report(round_, position, **values):
    report = Report(run=round_.coordinator.run.state.digest, **values)
    round_.leader.receive_message(position, report)


def test_site_is_listed_until_it_answers():
    round_ = Round(round_seconds=600)
    round_.start_keys(range(LATE_SITE))
    assert list_awaited(round_) == [("answering", 1, [(LATE_SITE, None, None)])]

    round_.send_answers([LATE_SITE])
    assert list_awaited(round_) == []


def test_report_phase_lists_each_state_and_omits_a_site_that_has_stopped():
    round_ = Round(round_seconds=600)
    round_.start_reports([0])
    send_report(round_, 1, download_bytes_left=5000, download_rate=100)
    send_report(round_, 2)
    round_.leader.presence.disconnect_site("own", 3, Departure.LOST, round_.now)
    round_.leader.presence.disconnect_site("other", LATE_SITE, Departure.STOPPED, round_.now)

    assert list_awaited(round_) == [
        ("reconnecting", 1, [(3, None, None)]),
        ("downloading", 1, [(1, 5000, 50)]),
        ("training", 1, [(2, None, None)]),
    ]


def test_longest_uploads_are_listed_first_and_the_rest_are_counted(monkeypatch):
    monkeypatch.setattr(awaited_sites, "MAX_LISTED_SITE_COUNT", 2)
    round_ = Round(round_seconds=600)
    round_.start_upload([0])
    for position, rate in ((1, 0), (2, 500), (3, 100)):
        send_report(round_, position, upload_bytes_left=1000, upload_rate=rate)
    round_.leader.collection.set_staged("other", LATE_SITE, True)

    assert list_awaited(round_) == [
        ("uploading", 3, [(3, 1000, 10), (2, 1000, 2)]),
        ("committing", 1, [(LATE_SITE, None, None)]),
    ]
