import contextlib
import os

import pytest

from tests.integration.deployment import Deployment


@pytest.fixture
def create_deployment(tmp_path):
    """Return a factory of running deployments, which are stopped after the test."""
    with contextlib.ExitStack() as stack:

        def create(*arguments, **options):
            path = tmp_path / f"deployment-{len(os.listdir(tmp_path))}"
            return stack.enter_context(Deployment(path, *arguments, **options))

        yield create
