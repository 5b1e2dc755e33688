"""A node without links to a majority refuses sites, so their time to reconnect must not run."""

from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from secagg.coordinator.leader import driver as driver_module
from secagg.coordinator.leader.links import LinkHub
from secagg.coordinator.link_messages import Hints
from secagg.protocol.rounds.presence import Departure, Presence
from secagg.protocol.settings import Settings

STATE = SimpleNamespace(current_settings=Settings(round_seconds=120), attempt=None, attempt_count=1)
LIVENESS_TIMEOUT_SECONDS = STATE.current_settings.liveness_timeout_seconds
LIVE_SITE, STOPPED_SITE, UNKNOWN_SITE = range(3)


@pytest.mark.parametrize(
    ("reaches_majority", "expected_sites"), [(True, []), (False, [LIVE_SITE, UNKNOWN_SITE])]
)
def test_sites_stay_awaited_while_the_node_refuses_them(
    monkeypatch, reaches_majority, expected_sites
):
    presence = Presence(STATE, 0.0)
    for index, departure in ((LIVE_SITE, Departure.LOST), (STOPPED_SITE, Departure.STOPPED)):
        presence.connect_site("link", index, 0.0)
        presence.disconnect_site("link", index, departure, 0.0)
    leader = SimpleNamespace(presence=presence, view=SimpleNamespace(run=None))
    monkeypatch.setattr(driver_module, "Leader", lambda *_: leader)
    services = MagicMock(**{"links.reaches_majority": reaches_majority})
    clock = services.follower.clock
    driver = driver_module.Driver(
        services, MagicMock(), LinkHub(services.links), MagicMock(), Hints()
    )

    for now in range(11):
        clock.get_time.return_value = now
        driver._process_link_events()

    def list_awaited_sites(now):
        return [index for index in range(3) if presence.is_awaited(index, now)]

    assert list_awaited_sites(10 + LIVENESS_TIMEOUT_SECONDS) == expected_sites
    assert list_awaited_sites(10 + 2 * LIVENESS_TIMEOUT_SECONDS) == []
