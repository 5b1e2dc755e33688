import contextlib
import gc
import os

import pytest

from tests.integration.deployment import Deployment


@pytest.fixture
def create_deployment(tmp_path):
    """Return a factory of running deployments, which are stopped after the test."""
    with contextlib.ExitStack() as stack:
        # Sites run as threads, and a collection of earlier tests' objects would stall them all.
        gc.freeze()
        stack.callback(gc.unfreeze)

        def create(*arguments, **options):
            path = tmp_path / f"deployment-{len(os.listdir(tmp_path))}"
            return stack.enter_context(Deployment(path, *arguments, **options))

        yield create
