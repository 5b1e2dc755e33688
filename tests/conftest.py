import os
import signal

import pytest

pytest.register_assert_rewrite("tests.integration.base_case", "tests.integration.deployment")

# A shell starts a background job with SIGINT ignored, and the processes under test would inherit
# that. A handler is reset to the default action by exec.
signal.signal(signal.SIGINT, signal.default_int_handler)
# Otherwise each process that imports NumPy starts one spinning thread for each core.
os.environ["OPENBLAS_NUM_THREADS"] = "1"

LONGEST_TESTS = (
    "test_short_soak",
    "test_each_bug_costs_at_most_one_attempt",
    "test_shaped_alliance",
    "test_quickstart_matches_plaintext_with_dropouts_and_a_killed_leader",
    "test_200_rounds_with_random_delays",
    "test_faults_reach_every_phase",
    "test_quorum_loss_with_an_old_disk_keeps_files_and_needs_consent",
    "test_killed_override_has_full_effect_or_none",
)


@pytest.fixture(autouse=True)
def reserve_temporary_path(request):
    """pytest would reuse the name of a deleted `tmp_path`, which is a key of in-process caches."""
    yield
    if path := request.node.funcargs.get("tmp_path"):
        path.mkdir(exist_ok=True)


def pytest_collection_modifyitems(config, items):
    """Start the longest tests early. Each worker begins with one contiguous range of `items`."""
    worker_count = getattr(config, "workerinput", {}).get("workercount", 1)
    range_length, remainder = divmod(len(items), worker_count)
    longest_items = [item for item in items if item.originalname in LONGEST_TESTS]
    items[:] = [item for item in items if item.originalname not in LONGEST_TESTS]
    for index, item in enumerate(longest_items):
        worker_index = index % worker_count
        # The last `remainder` workers each get one more item.
        extra_count = max(0, worker_index - (worker_count - remainder))
        items.insert(worker_index * range_length + extra_count, item)
