"""Which of the sums that sites report with their keys the leader believes."""

import pytest

from secagg.protocol.rounds.known_sums import KnownSums
from secagg.protocol.rounds.reported_sums import select_credible_sums
from secagg.protocol.wire import pack_indexes
from tests.protocol.membership_fixtures import get_membership

SURVIVORS = pack_indexes([0, 1, 2])


def select_sums(reports):
    return select_credible_sums(get_membership(4, 3).create_context(), dict(enumerate(reports)))


@pytest.mark.parametrize(
    ("reporter_count", "answer_count", "is_believed"), [(1, 4, False), (2, 4, True), (1, 3, True)]
)
def test_one_site_is_believed_only_if_the_run_needs_it(reporter_count, answer_count, is_believed):
    reports = [KnownSums((SURVIVORS,))] * reporter_count
    reports += [KnownSums()] * (answer_count - reporter_count)

    assert select_sums(reports) == KnownSums((SURVIVORS,) * is_believed)


@pytest.mark.parametrize("item", [b"", b"abc", pack_indexes([1, 1, 2]), pack_indexes([0, 2, 1])])
def test_malformed_set_is_ignored(item):
    assert not select_sums([KnownSums((item,))] * 4)


def test_set_beyond_the_largest_sample_is_ignored():
    assert not select_sums([KnownSums((pack_indexes(range(300_000)),))] * 4)


def test_set_with_an_index_beyond_the_roster_is_adopted():
    sums = KnownSums((pack_indexes([0, 1, 4, 2**32 - 1]),))
    assert select_sums([sums] * 4) == sums
