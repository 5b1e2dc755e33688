"""Reverts and replacements on a running federation. The checker computes each mean itself."""

import functools

import numpy as np
import pytest
from safetensors.numpy import save_file

from secagg.administration.authority.membership import change_policy
from secagg.administration.control.base_change import change_base
from secagg.administration.control.synchronization import commit_decision
from secagg.administration.queries.client import ClusterClient
from secagg.administration.queries.verification import verify_chain
from secagg.protocol.manifest import Manifest
from secagg.protocol.operations import AbortReason
from secagg.protocol.rounds.state import Phase
from secagg.protocol.wire import decode
from secagg.storage.history import RECENT_VERSION_COUNT
from tests.deterministic import faults
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

LAYOUT = Layout(round_seconds=20, back_to_back=False)


def call_client(world, operation):
    results = []

    async def run_program():
        async with ClusterClient(world.federation.path, timeout_seconds=60) as client:
            results.append(await operation(client))

    world.reader.start_program(f"command {next(world.scheduler.serial_numbers)}", run_program)
    assert world.run_for(200, lambda: results)
    return results[0]


def set_base(world, source):
    world.checker.is_abort_allowed = True
    return call_client(
        world, lambda client: change_base(client, world.federation, source, accepts_disclosure=True)
    )


def set_policy(world, **changes):
    decide = functools.partial(change_policy, policy_changes=changes)
    call_client(world, lambda _: commit_decision(world.federation, decide, 60))


def write_model(world, size):
    path = world.federation.path / "replacement.safetensors"
    save_file({"weight": np.linspace(-3, 3, size, dtype=np.float32)}, path)
    return path


def get_manifest(world, version):
    return decode(world.checker.manifests[version], Manifest)


def list_abort_reasons(world):
    return [record.abort_reason for record in world.checker.attempts if record.abort_reason]


@pytest.mark.parametrize("phase", ["idle", *Phase])
@pytest.mark.parametrize("is_revert", [True, False])
def test_base_survives_the_loss_of_the_leader(phase, is_revert):
    with open_world(len(phase), LAYOUT) as world:
        if phase == Phase.LIMITS:  # Only a run with an outlier has that phase.
            world.workload.sample_counts_by_site[0], world.checker.faulty_sites = 10**8, {0}
        world.wait_for_version(2, 100)
        assert world.run_for(30, lambda: world.phase == phase)

        version = set_base(world, 1 if is_revert else write_model(world, 9))
        faults.replace_disk(world, world.leader, 1000)
        world.wait_for_version(version + 1, 100)

        manifest = get_manifest(world, version)
        assert manifest.delta is None
        assert manifest.signed_base.source_version == (1 if is_revert else None)
        assert set(list_abort_reasons(world)) <= {AbortReason.BASE_CHANGED}
        assert call_client(world, verify_chain).signed_base_count == 1


@pytest.mark.parametrize("seed", range(6))
def test_base_is_set_once_if_the_leader_crashes_during_the_command(seed):
    with open_world(seed, LAYOUT) as world:
        world.wait_for_version(2, 100)
        world.scheduler.call_later(0.04 * seed, faults.crash, world, world.leader, 30)

        version = set_base(world, write_model(world, 9))
        world.wait_for_version(version + 1, 100)

        assert get_manifest(world, version).signed_base
        assert call_client(world, verify_chain).signed_base_count == 1


def test_open_attempt_is_aborted_and_its_updates_are_discarded():
    with open_world(0, LAYOUT) as world:
        world.wait_for_version(2, 100)
        world.workload.max_training_seconds = 8.0
        assert world.run_for(30, lambda: world.phase == "report")

        assert set_base(world, write_model(world, 9)) == 3
        world.wait_for_version(3, 100)

        assert list_abort_reasons(world) == [AbortReason.BASE_CHANGED]


def test_revert_to_the_head_cancels_a_replacement():
    with open_world(0, Layout(back_to_back=False)) as world:
        world.wait_for_version(1, 100)

        assert set_base(world, write_model(world, 9)) == set_base(world, 1) == 2
        world.wait_for_version(2, 100)

        assert get_manifest(world, 2).model.size == get_manifest(world, 1).model.size
        assert get_manifest(world, 2).signed_base is None
        assert get_manifest(world, 2).delta is not None  # The next version's momentum needs it.


def test_sizes_of_the_previous_model_do_not_carry_over():
    with open_world(0, LAYOUT) as world:
        world.workload.scales_by_version.update({0: 1e-6, 1: 1e-6})
        world.wait_for_version(2, 100)

        set_base(world, 0)
        world.wait_for_version(4, 100)

        assert list_abort_reasons(world) == []


def test_absent_machines_catch_up_across_a_replacement_in_a_compacted_history():
    with open_world(0, Layout(parameter_count=2**16, round_seconds=20)) as world:
        world.checker.faulty_sites = {0}
        world.wait_for_version(2, 100)
        world.sites[0].crash()
        follower = next(node for node in world.nodes if node is not world.leader)
        follower.pause(3.0)
        world.workload.max_training_seconds = 2.0

        version = set_base(world, write_model(world, 2**16 + 5))
        world.wait_for_version(version + 1, 100)
        world.sites[0].boot()
        world.wait_for_version(version + RECENT_VERSION_COUNT + 3, 400)
        assert 0 in world.checker.survivor_sets[-1]

        version = set_base(world, 1)
        world.wait_for_version(version + 1, 100)
        assert call_client(world, verify_chain).signed_base_count == 2


def test_slow_site_is_counted_across_a_replacement():
    layout = Layout(parameter_count=2**19, round_seconds=120)
    with open_world(0, layout) as world:
        world.checker.max_error = 2e-4
        world.sites[0].set_link_rate(4 * layout.parameter_count / 30)
        world.wait_for_version(2, 600)

        version = set_base(world, write_model(world, layout.parameter_count + 1000))
        world.wait_for_version(version + 2, 600)

        assert all(0 in survivors for survivors in world.checker.survivor_sets)
