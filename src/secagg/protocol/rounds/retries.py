"""What an abort changes in the next attempt of its round, so that it does not fail likewise."""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from secagg.protocol.operations import AbortReason, Exclusion
from secagg.protocol.rounds.floor_margin import list_late_uploads
from secagg.protocol.rounds.known_sums import KnownSums
from secagg.protocol.rounds.retry_rule import RetryRule
from secagg.protocol.rounds.state import Phase, RetryState
from secagg.protocol.rounds.view import RunView
from secagg.protocol.wire import list_positions, pack_indexes

_MAX_FAILED_SET_COUNT = 4
"""With only one, two failing sites could take turns to abort the retries."""
_CORRUPTION_REASONS = (AbortReason.CHECKSUM_MISMATCH, AbortReason.BAD_SHARES)


def derive_retry_state(
    retry: RetryState, run: RunView, reason: AbortReason, exclusions: Mapping[int, Exclusion]
) -> RetryState:
    """`exclusions` are all those of the aborted `run`, by position."""
    sample = run.context.sample
    timed_out_sites = pack_indexes(
        sample[position]
        for position, item in sorted(exclusions.items())
        if item is Exclusion.TRAINING_TIMED_OUT
    )
    retry = replace(retry, timed_out_sites=timed_out_sites, deferred_sample=b"", deferred_sites=b"")
    if run.context.policy.is_private and not run.state.phase.precedes(Phase.UPLOAD):
        retry = replace(retry, charged_abort_count=retry.charged_abort_count + 1)

    # An unknown result may be unchanged, and would then hide no other site's change.
    changed_sites = {
        sample[position]
        for position, item in exclusions.items()
        if item is Exclusion.RESULT_CHANGED
    }
    if run.state.phase is Phase.PUBLISH:
        retry = replace(
            retry,
            accepts_changed_results=False,
            accepts_unknown_results=False,
            opened_limits=run.limits,
        )
    elif RetryRule(run.context, KnownSums()).is_large_enough(changed_sites):
        # An equal set shows only how these sites' results changed together.
        retry = replace(retry, accepts_changed_results=True)

    failures = {sample[item]: cause for item, cause in exclusions.items() if run.reporters[item]}
    if retry.missed_floor_count:  # The extra bits may explain these, and the retry has fewer.
        for position in list_late_uploads(run, exclusions):
            del failures[sample[position]]
    if run.reporters.any():
        failed_sets = (pack_indexes(sorted(failures)), *retry.failed_sets)
        retry = replace(retry, failed_sets=failed_sets[:_MAX_FAILED_SET_COUNT])
    faulty_sites = (key for key, cause in failures.items() if cause is Exclusion.SELF_CHECK_FAILED)
    retry = _omit_sites(retry, faulty_sites, Exclusion.SELF_CHECK_FAILED)
    senders = [index for index, cause in failures.items() if cause is Exclusion.BAD_SHARES]
    if reason is AbortReason.MISSED_FLOOR:
        vanished = (sample[item] for item in list_positions(run.uploaders & ~run.committed))
        return _omit_sites(retry, vanished, Exclusion.MISSED_FLOOR)
    if reason is AbortReason.BAD_SHARES and senders:
        return _omit_sites(retry, senders, Exclusion.BAD_SHARES)
    if reason in _CORRUPTION_REASONS:
        return _isolate_fault(replace(retry, failed_sum_count=retry.failed_sum_count + 1), run)
    return retry


def _omit_sites(retry: RetryState, indexes: Iterable[int], reason: Exclusion) -> RetryState:
    """The newest sites come first, because a sample may be unable to spare all of them."""
    omitted_sites = dict.fromkeys(indexes, reason)
    for index, earlier_reason in retry.omitted_sites.items():
        omitted_sites.setdefault(index, earlier_reason)
    return replace(retry, omitted_sites=omitted_sites)


def _isolate_fault(retry: RetryState, run: RunView) -> RetryState:
    """Nothing names the site that corrupts a sum, so each retry omits the next block of sites.

    The first failure may be an accident, and its retry omits no site.
    """
    if retry.failed_sum_count < 2:
        return retry
    context, exclusions = run.context, run.state.exclusions
    suspects = [
        index
        for position, index in enumerate(context.sample)
        if run.reporters[position] or exclusions.get(position) is Exclusion.FAULT_ISOLATION
    ]
    block_size = max(1, len(suspects) - context.policy.min_survivors)
    start = (retry.failed_sum_count - 2) * block_size
    block = (suspects[item % len(suspects)] for item in range(start, start + block_size))
    others = {
        index: reason
        for index, reason in retry.omitted_sites.items()
        if reason is not Exclusion.FAULT_ISOLATION
    }
    return replace(retry, omitted_sites=dict.fromkeys(block, Exclusion.FAULT_ISOLATION) | others)
