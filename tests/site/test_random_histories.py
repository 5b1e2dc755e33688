"""The sites' records alone keep the retry rule, over random reverts, recoveries and dropouts.

Training is deterministic up to rounding noise. The leader keeps no history, as after a restore.
"""

import itertools
import random

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import save

from secagg.protocol.messages import KeysAnswer
from secagg.protocol.rounds.known_sums import BaseId, KnownSums
from secagg.protocol.rounds.reported_sums import select_reported_sums
from secagg.protocol.rounds.retry_rule import RetryRule
from secagg.protocol.signed_base import SignedBase
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import compute_digest, pack_indexes
from secagg.site import base_records, related_sums
from tests.protocol.membership_fixtures import get_membership

PARAMETER_COUNT = 400
NOISE = 1e-6
MAX_EQUAL_DISTANCE = 1e-3


class History:
    def __init__(self, seed, site_count, min_survivors):
        self.generator, self._numbers = random.Random(seed), np.random.default_rng(seed)
        self._membership = get_membership(site_count, min_survivors)
        self.sites, self._min_survivors = set(range(site_count)), min_survivors
        self._records = dict.fromkeys(self.sites, ())
        self._phases = self._numbers.uniform(0, 2 * np.pi, (site_count, PARAMETER_COUNT))
        self.versions = [self._numbers.normal(size=PARAMETER_COUNT)]
        self.signed_values, self.is_head_repeated = None, False
        self.opened_sums = []

    def add_noise(self, values):
        return values + NOISE * self._numbers.normal(size=len(values))

    def _store_sketches(self, live, base, model):
        for index in live:
            records = self._records[index]
            record = related_sums.create_compared_record(
                records, base, model, self._context.descriptor.signed_base
            )
            self._records[index] = base_records.insert_record(records, record)

    def _collect_sums(self, live, base, is_signed):
        answers = {}
        for index in live:
            records = self._records[index]
            similar, forked, _ = related_sums.find_related_sums(records, self._context, base)
            known = base_records.get_record(records, base).sums
            answers[index] = KeysAnswer(b"", b"", b"", b"", known, forked, similar)
        return select_reported_sums(
            self._context, answers, KnownSums(), includes_forks=is_signed or self.is_head_repeated
        )

    def run_round(self, live, rate):
        """Return the survivors, or None if the rule permits no set."""
        is_signed = self.signed_values is not None
        values = self.signed_values if is_signed else self.versions[-1]
        model = Model(save({"weight": values}))
        head_digest = compute_digest(self.versions[-1].tobytes())
        base = BaseId(len(self.versions) - 1, head_digest, compute_digest(model.data))
        source_version = 0 if any(values is item for item in self.versions) else None
        signed_base = SignedBase(head_digest, base.model_digest, 0, source_version, b"")
        self._context = self._membership.create_context(
            signed_base=signed_base if is_signed else None
        )
        if is_signed or self.is_head_repeated:  # The calibration.
            self._store_sketches(live, base, model)
        sums = self._collect_sums(live, base, is_signed)
        self._store_sketches(live, base, model)
        sizes = range(len(live), self._min_survivors - 1, -1)
        candidates = (set(item) for size in sizes for item in itertools.combinations(live, size))
        survivors = next(filter(RetryRule(self._context, sums).is_permitted, candidates), None)
        if survivors is None:
            return None
        packed = pack_indexes(sorted(survivors))
        for index in live:
            record = base_records.get_record(self._records[index], base)
            record = replace(record, sums=record.sums.merge_sums(KnownSums((packed,))))
            self._records[index] = base_records.insert_record(self._records[index], record)
        self.opened_sums.append((values, survivors))
        # Each site's update depends on the model, and the steps have no common direction.
        shift = 3 * np.roll(values, 1)
        updates = np.sin(shift + self._phases[sorted(survivors)]) * rate
        self.versions.append(self.add_noise(values + 0.3 * updates.mean(axis=0)))
        self.signed_values = None
        self.is_head_repeated = bool(sums.revealed_sets)
        return survivors

    def return_to_earlier_model(self):
        version = self.generator.randrange(len(self.versions))
        match self.generator.choice(["revert", "replace", "recover"]):
            case "revert":
                self.signed_values = self.versions[version]
            case "replace":
                self.signed_values = self.add_noise(self.versions[version])
            case "recover":
                # A recovered head calibrates and counts `forked_sums`, like a repeated one.
                del self.versions[version + 1 :]
                self.signed_values, self.is_head_repeated = None, True

    def list_earlier_sets(self, values):
        return [
            survivors
            for other, survivors in self.opened_sums
            if np.abs(other - values).max() < MAX_EQUAL_DISTANCE
        ]


@pytest.mark.parametrize(("site_count", "min_survivors"), [(5, 4), (9, 6)])
@pytest.mark.parametrize("seed", range(12))
def test_sums_on_equal_models_expose_no_site_and_complete_federations_publish(
    seed, site_count, min_survivors
):
    history = History(seed, site_count, min_survivors)
    generator = history.generator
    for _ in range(30):
        if generator.random() < 0.3:
            history.return_to_earlier_model()
        absent = generator.sample(range(site_count), generator.random() < 0.3)
        rate = 100 if generator.random() < 0.1 else 1

        survivors = history.run_round(sorted(history.sites - set(absent)), rate)

        assert survivors or absent
        if survivors:
            earlier_sets = history.list_earlier_sets(history.opened_sums[-1][0])
            assert not any(0 < len(item ^ survivors) < 3 for item in earlier_sets)
