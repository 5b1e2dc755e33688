"""Seeded properties of the packed shares, and of the bundles and the table that carry them."""

import random
from unittest import mock

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from secagg.errors import ProtocolError
from secagg.protocol.parameters import compute_parameters, get_max_feasible_colluders
from secagg.protocol.sharing import packed, reports
from secagg.protocol.sharing.field import FIELD_PRIME
from secagg.protocol.sharing.reports import ReportLayout, SumKind, SumStatement
from secagg.protocol.wire import compute_digest, pack_positions
from tests.protocol.membership_fixtures import get_membership, seed_urandom

RUN = bytes(range(32))
SEEDS = st.integers(0, 2**32 - 1)
seeded = settings(derandomize=True, deadline=None, max_examples=60)


@st.composite
def draw_parameters(draw, max_sample_size=200):
    sample_size = draw(st.integers(3, max_sample_size))
    min_survivors = draw(st.integers(max(3, sample_size // 2 + 1), sample_size))
    colluder_count = draw(st.integers(0, get_max_feasible_colluders(sample_size, min_survivors)))
    return compute_parameters(sample_size, min_survivors, colluder_count, "malicious")


def share_sum(parameters, element_count, seed):
    """Return the sum of three random reports, and its shares in a random member order."""
    generator = np.random.default_rng(seed)
    vectors = generator.integers(FIELD_PRIME, size=(3, element_count))
    with seed_urandom(seed):
        rows = sum(packed.split_elements(item, parameters, RUN) for item in vectors) % FIELD_PRIME
    members = generator.permutation(parameters.committee_size).tolist()
    return vectors.sum(axis=0) % FIELD_PRIME, [(member, rows[member]) for member in members]


def corrupt_share(share, generator):
    column = generator.randrange(len(share))
    share[column] = (share[column] + generator.randrange(1, FIELD_PRIME)) % FIELD_PRIME


def compute_rank(matrix):
    rows, rank = matrix.tolist(), 0
    while rows:
        pivot_row = rows.pop()
        if (column := next((i for i, value in enumerate(pivot_row) if value), None)) is not None:
            rank += 1
            inverse = pow(pivot_row[column], -1, FIELD_PRIME)
            rows = [
                [
                    (value - row[column] * inverse * pivot) % FIELD_PRIME
                    for value, pivot in zip(row, pivot_row, strict=True)
                ]
                for row in rows
            ]
    return rank


@seeded
@given(parameters=draw_parameters(), element_count=st.integers(0, 400), seed=SEEDS)
def test_any_threshold_subset_restores_the_sum(parameters, element_count, seed):
    expected, shares = share_sum(parameters, element_count, seed)
    threshold = parameters.threshold

    for count in (threshold, threshold + 1, parameters.committee_size):
        actual = packed.combine_elements(dict(shares[:count]), parameters, RUN, element_count)
        assert np.array_equal(actual, expected)
    too_few = dict(shares[: threshold - 1])
    assert packed.combine_elements(too_few, parameters, RUN, element_count) is None


@seeded
@given(parameters=draw_parameters(), element_count=st.integers(1, 400), seed=SEEDS)
def test_one_incorrect_share_is_corrected_and_two_are_detected(parameters, element_count, seed):
    expected, shares = share_sum(parameters, element_count, seed)
    threshold, generator = parameters.threshold, random.Random(seed)
    first, second = generator.sample(range(threshold), 2)

    def combine_first(count):
        return packed.combine_elements(dict(shares[:count]), parameters, RUN, element_count)

    corrupt_share(shares[first][1], generator)
    assert combine_first(threshold) is None
    if parameters.committee_size > threshold:
        assert np.array_equal(combine_first(threshold + 1), expected)
    corrupt_share(shares[second][1], generator)
    assert combine_first(threshold + 1) is None


@seeded
@given(parameters=draw_parameters(60), seed=SEEDS)
def test_shares_of_the_tolerated_colluders_are_uniform(parameters, seed):
    """They are the report's shares plus an invertible function of the random rows."""
    threshold, packing_factor = parameters.threshold, packed.get_packing_factor(parameters)
    private_count = threshold - packing_factor
    columns = []
    for unit_vector in np.eye(threshold, dtype="<u4")[packing_factor:]:
        with mock.patch("os.urandom", return_value=unit_vector.tobytes()):
            columns.append(packed.split_elements(np.zeros(0, np.int64), parameters, RUN)[:, 0])
    members = random.Random(seed).sample(range(parameters.committee_size), private_count + 1)
    matrix = np.array(columns).T

    assert private_count >= max(1, parameters.max_colluding_sites)
    assert compute_rank(matrix[members[:-1]]) == private_count
    assert compute_rank(matrix[members]) < len(members)


def test_each_column_and_each_call_has_its_own_random_rows():
    parameters = compute_parameters(10, 7, 1, "malicious")
    with seed_urandom(0):
        shares = [packed.split_elements(np.zeros(99, np.int64), parameters, RUN) for _ in range(2)]

    assert len(np.unique(shares)) == np.size(shares)


@pytest.mark.parametrize("sample_size", [3, 4, 255, 256, 600, 65_535])
def test_sum_of_maximal_limbs_does_not_wrap(sample_size):
    assert sample_size * (2 ** packed.get_limb_bits(sample_size) - 1) < FIELD_PRIME


@pytest.mark.parametrize("report", [[-1], [FIELD_PRIME], [[1]]])
def test_report_outside_the_field_is_refused(report):
    with pytest.raises(ProtocolError, match="expected a flat array"):
        packed.split_elements(np.array(report), compute_parameters(4, 3, 1, "malicious"), RUN)


class ReportedRun:
    """Random reports of every site, in one table. Each pair of sites has a fixed secret."""

    def __init__(self, sample_size, element_counts=(9, 30), seed=0):
        self.context = get_membership(
            sample_size, max(3, 2 * sample_size // 3 + 1)
        ).create_context()
        self.layout = ReportLayout(self.context.parameters, *element_counts)
        generator = np.random.default_rng(seed)
        self.reports = {
            kind: generator.integers(2**20, size=(sample_size, count))
            for kind, count in zip(SumKind, element_counts, strict=True)
        }
        with seed_urandom(seed):
            self.bundles = [
                reports.create_report_bundle(self.context, sender, *pair, self.get_secrets(sender))
                for sender, pair in enumerate(zip(*self.reports.values(), strict=True))
            ]

    def get_secrets(self, position):
        return {
            other: compute_digest(bytes(sorted((position, other))))
            for other in range(self.context.size)
        }

    def create_statement(self, kind, positions):
        return SumStatement(self.context.digest, kind, pack_positions(positions, self.context.size))

    def create_table(self, senders):
        data = reports.encode_report_table(self.layout, [self.bundles[item] for item in senders])
        return reports.ReportTable(self.layout, [(bytes(data), senders)])

    def add_shares(self, statement, member_index, ciphertexts):
        position = self.context.committee[member_index]
        secrets = self.get_secrets(position)
        return reports.add_report_shares(self.context, statement, position, ciphertexts, secrets)


@settings(seeded, max_examples=20)
@given(
    sample_size=st.integers(3, 45),
    element_counts=st.tuples(st.integers(1, 80), st.integers(1, 80)),
    seed=SEEDS,
)
def test_table_gives_the_sum_of_any_subset_of_its_senders(sample_size, element_counts, seed):
    run, generator = ReportedRun(sample_size, element_counts, seed), random.Random(seed)
    senders = sorted(generator.sample(range(sample_size), generator.randint(1, sample_size)))
    table, parameters = run.create_table(senders), run.context.parameters

    for kind in SumKind:
        positions = sorted(generator.sample(senders, generator.randint(1, len(senders))))
        statement = run.create_statement(kind, positions)
        answers = {
            index: run.add_shares(statement, index, table.get_ciphertexts(kind, index, positions))
            for index in generator.sample(range(parameters.committee_size), parameters.threshold)
        }
        total = reports.restore_report_sum(run.layout, run.context.digest, kind, answers)
        assert np.array_equal(total, run.reports[kind][positions].sum(axis=0))


def test_every_flipped_bit_and_another_sender_or_size_fail_the_bundle_digest():
    run = ReportedRun(4, (1, 1))
    digest, bundle = run.context.digest, run.bundles[1]
    reports.verify_report_bundle(run.layout, digest, 1, bundle)

    for bit in range(8 * len(bundle)):
        damaged = (int.from_bytes(bundle) ^ 1 << bit).to_bytes(len(bundle))
        with pytest.raises(ProtocolError, match="does not match its digest"):
            reports.verify_report_bundle(run.layout, digest, 1, damaged)
    with pytest.raises(ProtocolError, match="position=2 does not match"):
        reports.verify_report_bundle(run.layout, digest, 2, bundle)
    with pytest.raises(ProtocolError, match=f"expected {len(bundle)}"):
        reports.verify_report_bundle(run.layout, digest, 1, bundle[:-1])


def test_ciphertexts_of_the_other_kind_are_undecryptable():
    """Equal reports under one key and nonce would also have related ciphertexts."""
    run, positions = ReportedRun(4, (5, 5)), [0, 1, 2, 3]
    ciphertexts = run.create_table(positions).get_ciphertexts(SumKind.SIZE, 0, positions)
    statement = replace(run.create_statement(SumKind.SIZE, positions), kind=SumKind.BOUND)

    with pytest.raises(reports.UndecryptableShareError) as error:
        run.add_shares(statement, 0, ciphertexts)
    assert error.value.senders == pack_positions(positions, 4)


@seeded
@given(ciphertexts=st.binary(max_size=200))
def test_arbitrary_share_list_is_refused(ciphertexts):
    run = ReportedRun(4)

    with pytest.raises(ProtocolError):
        run.add_shares(run.create_statement(SumKind.SIZE, [0, 1, 2]), 0, ciphertexts)


def test_answer_of_another_size_counts_as_missing():
    run, positions = ReportedRun(4), [0, 1, 2, 3]
    statement, table = run.create_statement(SumKind.SIZE, positions), run.create_table(positions)
    answers = {0: b"\x01"} | {
        index: run.add_shares(
            statement, index, table.get_ciphertexts(SumKind.SIZE, index, positions)
        )
        for index in (1, 2, 3)
    }

    total = reports.restore_report_sum(run.layout, run.context.digest, SumKind.SIZE, answers)

    assert np.array_equal(total, run.reports[SumKind.SIZE].sum(axis=0))
