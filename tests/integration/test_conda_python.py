"""conda-forge builds Python against an old glibc, so its `os` module lacks newer system calls."""

import os
import sys
import sysconfig

import pytest

from tests.integration.base_case import ALL_SITES, assert_version
from tests.integration.deployment import REPOSITORY_PATH

PYTHON_PATH = REPOSITORY_PATH / ".tools/conda-python/bin/python"


@pytest.mark.skipif(not PYTHON_PATH.exists(), reason=".ci/run installs it, if micromamba exists")
def test_replicas_publish_a_version(create_deployment, monkeypatch):
    paths = (REPOSITORY_PATH / "src", sysconfig.get_path("purelib"))
    with monkeypatch.context() as patch:
        patch.setattr(sys, "executable", str(PYTHON_PATH))
        patch.setenv("PYTHONPATH", os.pathsep.join(map(str, paths)))
        deployment = create_deployment(replica_count=3)

    deployment.start_training()

    assert_version(deployment, 1, ALL_SITES)
