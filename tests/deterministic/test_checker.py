"""Each invariant of `Checker` that no bug of `test_injected_bugs.py` violates can fail.

The cluster runs correctly. Each test changes what the checker sees of it.
"""

import shutil

import pytest
from msgspec.structs import replace

from secagg.protocol.messages import SumAnswer
from secagg.protocol.operations import AbortReason
from secagg.protocol.rounds.state import ClusterState, Phase
from secagg.protocol.sharing.reports import SumKind
from secagg.protocol.signed_base import SignedBase
from secagg.protocol.wire import decode, encode
from tests.deterministic.checker import SumChecker, ViolationError
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

ABSENT_BASE = SignedBase(bytes(32), bytes(32), model_size=1, source_version=None, signature=b"")
THREE_SITES = b"\x07"


def change_run(phase, get_changes):
    def change_state(state, puts, checker):
        if state.attempt and state.attempt.run.phase is phase:
            run = replace(state.attempt.run, **get_changes(state.attempt.run))
            return replace(state, attempt=replace(state.attempt, run=run))
        return state

    return change_state


def change_publication(change):
    """`change` may modify `puts` and `checker`, and may return another state."""

    def change_state(state, puts, checker):
        return (state.head_manifest.version == 1 and change(state, puts, checker)) or state

    return change_state


def omit_records(prefix):
    def delete_records(state, puts, checker):
        for key in [key for key in puts if key.startswith(prefix)]:
            del puts[key]

    return change_publication(delete_records)


def change_record(**fields):
    return change_publication(
        lambda state, *_: replace(state, last_attempt=replace(state.last_attempt, **fields))
    )


def change_manifest(**fields):
    def change_head(state, puts, checker):
        head = encode(replace(state.head_manifest, **fields))
        puts.update({key: head for key, value in puts.items() if value == state.head})
        return replace(state, head=head)

    return change_publication(change_head)


def end_attempt_early(state, puts, checker):
    checker.state = replace(checker.state, attempt=None)


def drop_last_survivor(run):
    checkpoint = replace(run.checkpoints[0], members=THREE_SITES)
    return {
        "checkpoints": (checkpoint,),
        "statement": replace(run.statement, survivors=THREE_SITES),
    }


def grow_frozen_set(state, puts, checker):
    """The checker sees three survivors until the confirm phase has ended, and then all four."""
    state = change_run(Phase.UPLOAD, lambda run: {"checkpoints": ()})(state, puts, checker)
    return change_run(Phase.CONFIRM, drop_last_survivor)(state, puts, checker)


def forget_opened_sums(state, puts, checker):
    checker.sums.opened_sums.clear()
    return state


def shrink_opened_size_sum(state, puts, checker):
    if state.attempt and state.attempt.run.phase is Phase.UPLOAD:
        checker.sums.get_sites(state.attempt.run.digest, "size").discard(0)
    return state


CHANGES = {
    "P1: a version was published without its record": omit_records("secagg/versions/"),
    "P1: a version was published before its base": change_manifest(signed_base=ABSENT_BASE),
    "P1: version 1 does not link": change_manifest(previous_digest=bytes(32)),
    "P2: version 1 differs from the average": change_manifest(error_bound=1e-30),
    "P2: survivors differ from the committed uploads": change_run(
        Phase.CONFIRM, lambda run: {"statement": replace(run.statement, survivors=THREE_SITES)}
    ),
    "P2: a frozen survivor set changed": grow_frozen_set,
    "P3: no revealed share was recognized": change_publication(
        lambda state, puts, checker: checker.shares.revealed_shares.clear()
    ),
    "P4: an attempt ended without a record": omit_records("secagg/attempts/"),
    "P4: a version was published after its attempt ended": change_publication(end_attempt_early),
    "P4: a version was published, but its attempt stays open": change_publication(
        lambda state, puts, checker: replace(state, attempt=checker.state.attempt)
    ),
    "P4: the attempt's record does not name its version": change_record(version=None),
    "P4: attempt 1 ended after": change_record(ended_at=1e12),
    "P6: a base is not stored": change_publication(
        lambda state, *_: replace(state, signed_base=ABSENT_BASE)
    ),
    "P6: an upload is committed before its site's report": change_run(
        Phase.CONFIRM, lambda run: {"report_tables": ()}
    ),
    "small sums: a sample is repeated": change_record(abort_reason=AbortReason.UPLOADS_DEFERRED),
    "small sums: a plan was committed before both sums": forget_opened_sums,
    "small sums: a site is in a later sum": shrink_opened_size_sum,
}


@pytest.mark.parametrize("expected_message", CHANGES)
def test_changed_commit_is_a_violation(expected_message):
    with pytest.raises(ViolationError, match=expected_message), open_world(0, Layout()) as world:
        checker, check_commit = world.checker, world.checker.check_commit

        def check_changed_commit(encoded_state, puts):
            state, puts = decode(encoded_state, ClusterState), dict(puts)
            check_commit(encode(CHANGES[expected_message](state, puts, checker)), puts)

        checker.check_commit = check_changed_commit
        world.wait_for_version(1, 60)


def delete_blobs(world):
    for node in world.nodes[1:]:
        shutil.rmtree(node.directory.blob_directory / "1")


def corrupt_blobs(world):
    for node in world.nodes:
        for path in node.directory.blob_directory.glob("1/*"):
            path.write_bytes(path.read_bytes()[::-1])


def read_unknown_version(world):
    world.checker.check_read("a reader", bytes(32))


def read_earlier_version(world):
    world.checker.check_read("a reader", world.checker.state.head_digest)
    world.checker.check_read("a reader", world.checker.state.head_manifest.previous_digest)


@pytest.mark.parametrize(
    ("change_world", "expected_message"),
    [
        (delete_blobs, "P1: version 1 disappeared"),
        (corrupt_blobs, "P1: no replica holds an intact copy"),
        (read_unknown_version, "P1: a reader read an uncommitted version"),
        (read_earlier_version, "P5: site a reader read version 0 after version 1"),
    ],
)
def test_violation_after_the_last_commit_is_reported(change_world, expected_message):
    with pytest.raises(ViolationError, match=expected_message), open_world(0, Layout()) as world:
        world.wait_for_version(1, 60)
        change_world(world)


def test_third_report_of_a_site_is_a_violation():
    checker = SumChecker(min_survivors=3)

    with pytest.raises(ViolationError, match="shared its reports twice"):
        for _ in range(3):
            checker.record_shares(0, b"run", None)


def test_share_of_an_uncommitted_sum_is_a_violation():
    answer = SumAnswer(run=bytes(32), kind=SumKind.SIZE, share=b"")

    with pytest.raises(ViolationError, match="opened an uncommitted sum"):
        SumChecker(min_survivors=3).check_message("site-1", answer)
