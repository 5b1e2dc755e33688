import signal

import pytest

pytest.register_assert_rewrite("tests.integration.base_case", "tests.integration.deployment")

# A shell starts a background job with SIGINT ignored, and the processes under test would inherit
# that. A handler is reset to the default action by exec.
signal.signal(signal.SIGINT, signal.default_int_handler)


def pytest_collection_modifyitems(items):
    """Start the longest test first, so that it overlaps the others."""
    items.sort(key=lambda item: item.name != "test_short_soak")
