"""Private Linux namespaces, in which a command runs as it does in a container."""

import shutil
import subprocess

import pytest


def require_namespace(*options):
    """Return the prefix of such a command. Skip the test where this user may not create one."""
    prefix = ["unshare", *options]
    if not shutil.which("unshare") or subprocess.run([*prefix, "true"]).returncode != 0:
        pytest.skip(f"`{' '.join(prefix)}` is not permitted")
    return prefix
