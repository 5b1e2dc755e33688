"""A site fetches its first roster when it connects, so that the phase `keys` does not wait."""

from secagg.protocol.messages import KeysAnswer, KeysRequest
from secagg.protocol.wire import compute_digest
from tests.protocol.membership_fixtures import Membership
from tests.protocol.memory_run import MemoryCoordinator, store_blob
from tests.support.polling import wait_until


def count_roster_requests(scenario):
    return sum(path.startswith("/v1/rosters/") for path, _ in scenario.client_ports)


def test_only_a_large_roster_is_announced():
    small, large = (Membership(4, 3, site_count=count) for count in (4, 1200))

    assert MemoryCoordinator(small).view.prefetch_roster_digest is None
    digest = MemoryCoordinator(large).view.prefetch_roster_digest
    assert digest == compute_digest(large.signed_roster)


def test_announced_roster_is_stored_before_the_run_and_fetched_once(scenario):
    async def script():
        await wait_until(roster_path.exists)
        assert roster_path.read_bytes() == signed_roster
        await scenario.restart_site()

        assert isinstance(await scenario.exchange(scenario.get_request(KeysRequest)), KeysAnswer)
        assert count_roster_requests(scenario) == 1

    roster_path = scenario.data_directory / "roster.bin"
    signed_roster = scenario.membership.signed_roster
    scenario.status_changes = {"prefetch_roster_digest": compute_digest(signed_roster)}
    scenario.run_script(script)


def test_invalid_announced_roster_does_not_prevent_a_run(scenario):
    async def script():
        await wait_until(lambda: count_roster_requests(scenario))
        await scenario.close_upload()

    blob = store_blob(scenario.rounds.blobs, 0, b"unsigned")
    scenario.status_changes = {"prefetch_roster_digest": blob.digest}
    scenario.run_script(script)


def test_unavailable_roster_blocks_nothing_after_its_announcement_ends(scenario):
    async def script():
        await wait_until(lambda: count_roster_requests(scenario))
        scenario.status_changes = {}
        await scenario.close_upload()

    scenario.status_changes = {"prefetch_roster_digest": bytes(32)}
    scenario.run_script(script)
