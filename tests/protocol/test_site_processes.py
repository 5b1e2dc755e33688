import random

import pytest

from secagg.protocol.messages import MAX_PROCESS_COUNT
from secagg.protocol.rounds.site_processes import ProcessConflict, SiteProcess, SiteProcesses

SITE = 7


@pytest.mark.parametrize(
    ("first_echo", "second_echo", "is_duplicated"),
    [((), (), False), ((), (1, 2), False), ((1, 3), (1, 2), False), ((1, 2), (1, 2), True)],
    ids=["no_echo", "restart", "echo_of_another_process", "copy"],
)
def test_site_is_duplicated_once_both_processes_echo_each_other(
    first_echo, second_echo, is_duplicated
):
    processes = SiteProcesses()
    processes.set_processes("a", SITE, [SiteProcess(1, "0.2.0", first_echo)])
    processes.set_processes("b", SITE, [SiteProcess(2, "0.3.0", second_echo)])

    assert processes.conflicts == {SITE: ProcessConflict((1, 2), is_duplicated)}
    assert processes.list_duplicated_sites() == [SITE] * is_duplicated
    processes.disconnect_link("a")
    assert processes.conflicts == {}
    processes.set_processes("b", SITE, ())
    assert processes.software_versions == {SITE: "0.3.0"}


def test_two_sessions_of_one_process_are_no_conflict():
    processes = SiteProcesses()
    for link in "ab":
        processes.set_processes(link, SITE, [SiteProcess(1, "", (1,))])

    assert processes.conflicts == {}


@pytest.mark.parametrize("seed", range(20))
def test_consecutive_processes_are_never_duplicates_whatever_the_links_delay(seed):
    generator, processes = random.Random(seed), SiteProcesses()
    process_id, delayed_events, conflict_count = 1, [], 0
    for _ in range(300):
        process_id += generator.random() < 0.2
        echoed_ids = processes.conflicts.get(SITE, ProcessConflict()).process_ids
        link = f"link {generator.randrange(8)}"
        delayed_events.append((link, SITE, [SiteProcess(process_id, "", echoed_ids)]))
        while delayed_events and generator.random() < 0.5:
            processes.set_processes(*delayed_events.pop(generator.randrange(len(delayed_events))))

        conflict_count += bool(echoed_ids)
        assert len(echoed_ids) <= MAX_PROCESS_COUNT
        assert processes.list_duplicated_sites() == []
    assert conflict_count > 100
