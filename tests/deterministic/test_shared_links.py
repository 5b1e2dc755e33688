"""Two jobs transfer large models on one site's link, through real nodes in virtual time."""

from secagg.site.network.link import Direction
from secagg.site.network.link_queue import LinkQueue
from tests.deterministic.federation import Layout
from tests.deterministic.job_world import JobWorld
from tests.deterministic.world import open_world

LAYOUT = Layout(replica_count=1, parameter_count=3 * 2**20, round_seconds=300)
RATE = 4 * LAYOUT.parameter_count / 45


def test_transfers_of_two_jobs_take_turns_and_both_versions_count_the_site(monkeypatch):
    blocked_queues, rates = set(), []
    add_bytes, is_blocked = Direction.add_bytes, LinkQueue.is_blocked

    def record_rate(direction, byte_count, **options):
        add_bytes(direction, byte_count, **options)
        if direction._state.queue in blocked_queues and direction.rate:
            rates.append(direction.rate)

    def record_block(queue, transfer):
        if (result := is_blocked(queue, transfer)) and 0 < queue._get_peak_rate() < 4 * RATE:
            blocked_queues.add(queue)
        return result

    monkeypatch.setattr(Direction, "add_bytes", record_rate)
    monkeypatch.setattr(LinkQueue, "is_blocked", record_block)
    with open_world(0, LAYOUT, world_type=JobWorld) as world:
        world.sites[0].set_link_rate(RATE)
        for checker in world.checkers.values():
            checker.max_error = 1e-3
        world.create_second_job()

        world.wait_for_more_versions(2, 4 * LAYOUT.round_seconds)

        for checker in world.checkers.values():
            assert all(survivors == {0, 1, 2, 3} for survivors in checker.survivor_sets)
    assert len(blocked_queues) == 2, "expected waits on both the uplink and the downlink"
    assert 0.75 * RATE < min(rates) <= max(rates) < 1.5 * RATE
