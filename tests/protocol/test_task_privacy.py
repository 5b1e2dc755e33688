"""A private task's clipping and noise, in memory and with seeded noise."""

import math
import random
import types

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from secagg.errors import ConfigurationError, ProtocolError
from secagg.protocol.evaluation import (
    Ratio,
    compute_metric_deviations,
    compute_metrics,
    encode_metrics,
    join_model_metrics,
)
from secagg.protocol.messages import RevealRequest
from secagg.protocol.privacy.clip_norms import ClipNorm, parse_clip_norms
from secagg.protocol.sharing.keys import MaskSeeds
from secagg.protocol.sharing.shares import COMMITMENT_BYTES
from secagg.protocol.task_values import decode_sums, encode_values
from secagg.protocol.tasks import masking, participant, privacy
from secagg.protocol.tasks.context import TaskContext, derive_task_policy
from secagg.protocol.tasks.messages import PartRequest
from secagg.protocol.tasks.privacy import clip_values, decode_noisy_sums, encode_noisy_values
from secagg.protocol.tasks.records import TaskExclusion
from secagg.protocol.tasks.request import TaskModel
from secagg.protocol.wire import create_blob_ref, unpack_indexes
from tests.protocol.memory_task import (
    MemoryTask,
    create_privacy,
    create_request,
    disable_mask_checks,
)

VALUE_COUNT = 20_000
MODELS = (TaskModel("1", 1, create_blob_ref(1, b"")),) * 2


@pytest.fixture(autouse=True)
def seed_noise(monkeypatch):
    monkeypatch.setattr(privacy, "os", types.SimpleNamespace(urandom=random.Random(0).randbytes))


def add_uploads(request, sample_size, inputs):
    policy = derive_task_policy(request, sample_size)
    uploads = [encode_noisy_values(clip_values(request, item), policy).data for item in inputs]
    total = sum(int.from_bytes(item, "little", signed=True) for item in uploads)
    data = total.to_bytes(len(uploads[0]), "little", signed=True)
    return decode_noisy_sums(request, policy, data, len(inputs))


def test_clip_norms_are_parsed():
    assert parse_clip_norms("wape = 2e4/1e5, by day[7x2]=3") == (
        ClipNorm("by day", (7, 2), (3.0,)),
        ClipNorm("wape", (), (2e4, 1e5)),
    )


@pytest.mark.parametrize(
    "text", ["", "a", "=1", "a=0", "a=-1", "a=nan", "a=inf", "a=1/2/3", "a[0]=1", "a=1,a=2", "\0=1"]
)
def test_invalid_clip_norms_are_refused(text):
    with pytest.raises(ConfigurationError, match="expected items such as days=400"):
        parse_clip_norms(text)


MAGNITUDES = st.floats(1e-50, 1e50) | st.integers(0, 10**49) | st.just(0.0)
NUMBERS = MAGNITUDES | MAGNITUDES.map(lambda value: -value)
ARRAYS = NUMBERS | st.lists(NUMBERS, max_size=4)


@settings(max_examples=300, deadline=None, derandomize=True)
@given(
    st.none() | st.dictionaries(st.sampled_from("abc"), ARRAYS, min_size=1),
    st.floats(1e-30, 1e30),
    st.sampled_from([3, 600, 65_535]),
    st.sampled_from([0.1, 100.0]),
)
def test_every_result_gives_the_signed_layout_within_the_sensitivity(
    result, norm, size, multiplier
):
    request = create_request(privacy=create_privacy(f"a={norm},b[3]=1", multiplier))

    clipped = clip_values(request, result and encode_values(result))
    upload = encode_noisy_values(clipped, derive_task_policy(request, size))

    assert sum(np.square(array).sum() for array in clipped.arrays.values()) <= 1 + 1e-15
    assert upload.layout == encode_values({"a": 0, "b": [0, 0, 0]}).layout
    assert {array.dtype.kind for array in decode_sums(*upload).values()} == {"i"}


@pytest.mark.parametrize(("sample_size", "colluder_count"), [(3, 0), (3, 1), (12, 4), (45, 0)])
def test_fewest_honest_survivors_supply_the_signed_noise(sample_size, colluder_count):
    """Two arrays share the budget, so each has sqrt(2) times the noise multiplier."""
    request = create_request(
        privacy=create_privacy(f"a[{VALUE_COUNT}]=50,b=1", 2.0), max_colluding_sites=colluder_count
    )
    policy = derive_task_policy(request, sample_size)
    honest_count = policy.min_survivors - policy.max_colluding_sites

    noisy = add_uploads(request, sample_size, [None] * honest_count)

    expected = 2.0 * 50 * math.sqrt(2)
    assert expected <= noisy.deviations["a"] < 1.0001 * expected
    assert noisy.sums["a"].std() == pytest.approx(expected, rel=0.02)
    assert noisy.deviations["b"] == pytest.approx(noisy.deviations["a"] / 50)


def test_each_metric_is_clipped_by_itself_and_a_ratio_keeps_its_value():
    request = create_request(privacy=create_privacy("days=10,wape[2]=5/100"), models=MODELS)
    results = [
        encode_metrics({"days": 4, "wape": Ratio([30, 40], 10), "secret": 1}),
        encode_metrics({"days": -1e40, "wape": Ratio([1, 2, 3], 10)}),
    ]

    clipped = clip_values(request, join_model_metrics(results))

    arrays = {
        name: (array * math.sqrt(6)).round(9).tolist() for name, array in clipped.arrays.items()
    }
    assert arrays == {
        "00/sum/days": 0.4,
        "00/numerator/wape": [0.0, 0.0],
        "00/denominator/wape": [0.0, 0.0],
        "01/sum/days": -1.0,
        "01/numerator/wape": [0.0, 0.0],
        "01/denominator/wape": [0.0, 0.0],
    }
    assert [item.name for item in clipped.missing_arrays] == [
        "01/numerator/wape",
        "01/denominator/wape",
    ]
    complete = clip_values(request, join_model_metrics(results[:1] * 2)).arrays
    assert (complete["00/numerator/wape"] * math.sqrt(6)).round(9).tolist() == [0.6, 0.8]
    assert (complete["00/denominator/wape"] * math.sqrt(6)).round(9).tolist() == [0.01, 0.01]


def test_ratio_has_its_stated_deviation_or_is_undefined():
    request = create_request(
        privacy=create_privacy("empty=1/1,wape[2000]=1400/4500", 0.1), models=MODELS[:1]
    )
    result = {"wape": Ratio(np.full(2000, 30), 100), "empty": Ratio(0, 0)}

    noisy = add_uploads(request, 150, [join_model_metrics([encode_metrics(result)])] * 150)

    metrics = compute_metrics(noisy.sums, 0, noisy.deviations)
    deviations = compute_metric_deviations(noisy.sums, 0, noisy.deviations)
    assert metrics["empty"] is deviations["empty"] is None
    assert np.mean(metrics["wape"]) == pytest.approx(0.3, rel=0.03)
    assert np.std(metrics["wape"]) == pytest.approx(np.mean(deviations["wape"]), rel=0.06)


def test_sum_has_its_stated_deviation_after_a_dropout_and_a_failover():
    task = MemoryTask(12, privacy=create_privacy(f"values[{VALUE_COUNT}]=200", 0.1, 1000.0))
    generator = np.random.default_rng(0)
    task.arrays = [{"values": generator.normal(size=VALUE_COUNT) * index} for index in range(12)]
    request_types = set()

    def drop_site(index, request, answer):
        request_types.add(type(request))
        if index == 0 and isinstance(request, PartRequest):
            return task.present_sites.discard(0)
        return None if isinstance(request, RevealRequest) and task.epoch == 1 else answer

    task.intercept_answer = drop_site
    while RevealRequest not in request_types:
        task.run_step()
    task.replace_leader()
    outcome = task.run()

    request, survivors = task.task.request, set(range(12)) - task.find_group(0)
    policy = derive_task_policy(request, outcome.evidence.sample_size)
    noisy = decode_noisy_sums(request, policy, outcome.evidence.total, outcome.site_count)
    inputs = [task.arrays[index]["values"] for index in survivors]
    noise = noisy.sums["values"] - sum(item / max(1, np.linalg.norm(item) / 200) for item in inputs)
    assert (outcome.evidence.sample_size, outcome.site_count) == (12, 9)
    assert noisy.deviations["values"] == pytest.approx(0.1 * 200 * math.sqrt(9 / 8))
    assert noise.std() == pytest.approx(noisy.deviations["values"], rel=0.02)
    assert abs(noise.mean()) < 4 * noise.std() / math.sqrt(VALUE_COUNT)


def create_task_with_large_organization(large_count, **changes):
    task = MemoryTask(
        10,
        privacy=create_privacy(f"values[{VALUE_COUNT}]=1", 2.0),
        max_colluding_sites=2,
        accepts_disclosure=True,
        covers_organizations=True,
        **changes,
    )
    sites = [
        replace(site, organization="Large" if index < large_count else site.site_id)
        for index, site in enumerate(task.roster.sites)
    ]
    task.roster = replace(task.roster, sites=tuple(sites))
    task.arrays = [{"values": np.zeros(VALUE_COUNT)}] * 10
    task.replace_leader()
    return task


@pytest.mark.parametrize("large_count", [2, 6, 8])
def test_noise_and_threshold_allow_for_the_largest_organization_of_the_sample(large_count):
    task = create_task_with_large_organization(large_count)

    evidence = task.run().evidence

    context = TaskContext(evidence.descriptor, task.task, task.roster)
    noisy = decode_noisy_sums(task.task.request, context.policy, evidence.total, 10)
    other_count = context.policy.min_survivors - large_count
    assert noisy.sums["values"].std() * math.sqrt(other_count / 10) > 0.98 * 2.0
    assert 2 * context.parameters.threshold > 10 + large_count


def test_sample_needs_two_sites_outside_its_largest_organization():
    task = create_task_with_large_organization(9, min_organizations=1)

    assert "the organization Large has 9 of the 10" in task.run().failure
    with pytest.raises(ProtocolError, match="expected at least 2 other sites"):
        task.create_context(range(10))


def return_zeros(function):
    return lambda data, seeds: bytes(len(function(data, seeds)))


def add_seed_size(function):
    return lambda count, start, seeds: function(count, start, seeds) + len(seeds)


def omit_subtracted_seeds(function):
    return lambda *arguments: MaskSeeds(function(*arguments).added)


def corrupt_shares(function):
    def create_bundle(*arguments):
        bundle = function(*arguments)
        return bundle[:COMMITMENT_BYTES] + bytes(len(bundle) - COMMITMENT_BYTES)

    return create_bundle


def run_task_with_defect(monkeypatch, owner, name, add_defect, site_count=12):
    task = MemoryTask(site_count, privacy=create_privacy("counts[3]=1"))
    answer_request = participant.TaskParticipant.answer_request

    def answer_as_site(self, request):
        with monkeypatch.context() as patch:
            if self.context.sites[self.position].site_id == f"site-{site_count - 1}":
                patch.setattr(owner, name, add_defect(getattr(owner, name)))
            return answer_request(self, request)

    monkeypatch.setattr(participant.TaskParticipant, "answer_request", answer_as_site)
    return task, task.run()


@pytest.mark.parametrize(
    ("owner", "name", "add_defect", "site_count", "charge_count"),
    [
        (participant, "mask_data", return_zeros, 12, 1),
        (participant, "mask_data", return_zeros, 6, 1),
        (masking, "sum_wide_masks", add_seed_size, 12, 1),
        (participant.TaskParticipant, "_derive_mask_seeds", omit_subtracted_seeds, 12, 1),
        (participant, "create_bundle", corrupt_shares, 12, 2),
    ],
)
def test_site_that_masks_wrongly_does_not_fail_a_private_task(
    monkeypatch, owner, name, add_defect, site_count, charge_count
):
    task, outcome = run_task_with_defect(monkeypatch, owner, name, add_defect, site_count)

    assert (outcome.failure, outcome.site_count) == (None, site_count - 3)
    assert unpack_indexes(outcome.exclusions[TaskExclusion.MASKING_FAILED]) == [site_count - 1]
    assert len(task.spending_records) == charge_count


@pytest.mark.xfail(strict=True, reason="HANG-120: two attempts cannot isolate one of four groups")
def test_wrong_masks_that_pass_the_tests_of_their_site_do_not_fail_a_private_task(monkeypatch):
    disable_mask_checks(monkeypatch)

    _, outcome = run_task_with_defect(monkeypatch, participant, "mask_data", return_zeros)

    assert outcome.failure is None


def test_corrupt_sums_cost_each_site_at_most_two_uploads(monkeypatch):
    task, uploaded_runs = MemoryTask(12, privacy=create_privacy("counts[3]=1")), set()
    monkeypatch.setattr(participant, "mask_data", lambda data, seeds: bytes(len(data) + 28))
    disable_mask_checks(monkeypatch)

    def record_upload(index, request, answer):
        if isinstance(request, PartRequest):
            uploaded_runs.add(request.run)
        return answer

    task.intercept_answer = record_upload

    assert "2 attempts spent privacy budget without a result" in task.run().failure
    assert len(uploaded_runs) == 2
