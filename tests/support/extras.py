"""The optional packages. `.ci/adapters` installs them and turns a skip into a failure."""

import importlib
import os

import pytest


def import_extra(module_name):
    if os.environ.get("SECAGG_REQUIRE_EXTRAS"):
        return importlib.import_module(module_name)
    return pytest.importorskip(module_name)
