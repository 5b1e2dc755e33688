"""Which of the sums that sites report with their keys the leader believes."""

import pytest

from secagg.protocol.messages import KeysAnswer
from secagg.protocol.rounds.known_sums import KnownSums
from secagg.protocol.rounds.reported_sums import select_reported_sums
from secagg.protocol.rounds.retry_rule import RetryRule
from secagg.protocol.wire import pack_indexes
from tests.protocol.membership_fixtures import get_membership

SURVIVORS = pack_indexes([0, 1, 2])


def select_sums(reports, *, includes_forks=False, revealed_sets=(), trailer_sets=()):
    answers = {
        position: KeysAnswer(b"", b"", b"", b"", *report) for position, report in enumerate(reports)
    }
    context = get_membership(4, 3).create_context()
    sums = select_reported_sums(
        context, answers, KnownSums(revealed_sets, trailer_sets), includes_forks=includes_forks
    )
    return KnownSums().merge_sums(sums)


@pytest.mark.parametrize(
    ("reporter_count", "answer_count", "is_believed"), [(1, 4, False), (2, 4, True), (1, 3, True)]
)
def test_one_site_is_believed_only_if_the_run_needs_it(reporter_count, answer_count, is_believed):
    reports = [[KnownSums((SURVIVORS,))]] * reporter_count + [[]] * (answer_count - reporter_count)

    assert select_sums(reports) == KnownSums((SURVIVORS,) * is_believed)


def test_one_site_cannot_turn_a_trailer_into_a_vector():
    trailer = KnownSums((), (SURVIVORS,))

    assert select_sums([[KnownSums((SURVIVORS,))], [trailer], [trailer], []]) == trailer


@pytest.mark.parametrize("item", [b"", b"abc", pack_indexes([1, 1, 2]), pack_indexes([0, 2, 1])])
def test_malformed_set_is_ignored(item):
    assert not select_sums([[KnownSums((item,))]] * 4)


def test_set_with_an_index_beyond_the_roster_is_adopted():
    sums = KnownSums((pack_indexes([0, 1, 4, 2**32 - 1]),))
    assert select_sums([[sums]] * 4) == sums


@pytest.mark.parametrize("includes_forks", [False, True])
def test_sums_on_a_lost_version_count_only_if_the_head_repeats_it(includes_forks):
    reports = [[KnownSums(), KnownSums((SURVIVORS,))]] * 4

    assert bool(select_sums(reports, includes_forks=includes_forks)) == includes_forks


def test_sums_on_a_similar_model_always_count():
    reports = [[KnownSums(), KnownSums(), KnownSums((SURVIVORS,))]] * 4

    assert select_sums(reports) == KnownSums((SURVIVORS,))


@pytest.mark.parametrize("field_index", [1, 2], ids=["forked_sums", "similar_sums"])
def test_set_from_another_model_does_not_permit_an_exposing_sum(field_index):
    reports = [[*[KnownSums()] * field_index, KnownSums((SURVIVORS,))]] * 4
    revealed_sets = (pack_indexes(range(4)),)

    sums = select_sums(reports, includes_forks=True, revealed_sets=revealed_sets)

    context = get_membership(4, 3).create_context()
    rule = RetryRule(context, KnownSums(revealed_sets).merge_sums(sums))
    assert rule.is_permitted({0, 1, 2, 3}) and not rule.is_permitted({0, 1, 2})


@pytest.mark.parametrize("order", [1, -1])
def test_neither_of_two_close_sets_from_other_models_may_be_opened(order):
    sets = (SURVIVORS, pack_indexes(range(4)))[::order]

    sums = select_sums([[KnownSums(), KnownSums(sets)]] * 4, includes_forks=True)

    rule = RetryRule(get_membership(4, 3).create_context(), sums)
    assert not rule.is_permitted({0, 1, 2, 3}) and not rule.is_permitted({0, 1, 2})


def test_set_from_another_model_does_not_expose_a_site_of_a_trailer():
    reports = [[KnownSums(), KnownSums(), KnownSums((SURVIVORS,))]] * 4
    trailer_sets = (pack_indexes(range(4)),)

    sums = KnownSums((), trailer_sets).merge_sums(select_sums(reports, trailer_sets=trailer_sets))

    assert not RetryRule(get_membership(4, 3).create_context(), sums).is_permitted({0, 1, 2})
