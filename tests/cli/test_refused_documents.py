"""No document that the cluster refuses, or would refuse, delays a revocation."""

import numpy as np
import pytest
from safetensors.numpy import save_file

from secagg.administration.authority.record import read_authority_state
from tests.cli.steps import INIT
from tests.cli.test_credentials import FEDERATION
from tests.support.commands import read_error_output, run_command

OVERSIZED_SETTING = ("--set", "sample_size=32")
"""With 4,096 float64 tensors, a report exceeds its limit in a sample of 32, but not of 31 or 33."""


@pytest.fixture
def cluster(start_command):
    save_file({f"t{index}": np.zeros(1) for index in range(4096)}, "model.safetensors")
    run_command(*INIT, "--sites", 34, "--replicas", 1, "--set", "sample_size=33")
    start_command("coordinator", "run", FEDERATION.node_directories[0].path)
    run_command("authority", "add-operator", "federation", "alice", "--offline")
    run_command("authority", "sync", "federation", "--timeout", 90)


def test_oversized_policy_is_refused_before_it_is_recorded(cluster):
    state = read_authority_state(FEDERATION.authority_path)

    output = read_error_output("authority", "revoke", "federation", "site-34", *OVERSIZED_SETTING)

    assert "another sample_size. Nothing was changed" in " ".join(output.split())
    assert read_authority_state(FEDERATION.authority_path) == state


def test_recorded_oversized_policy_blocks_no_revocation(cluster):
    run_command("authority", "revoke", "federation", "site-34", *OVERSIZED_SETTING, "--offline")

    output = read_error_output("authority", "revoke", "federation", "--operator", "alice")

    assert "although it has every revocation" in " ".join(output.split())
    assert "revoked" in read_error_output("pause", "federation/operators/alice")
    assert "revoked" in read_error_output("model", "list", "federation/sites/site-34")
    run_command("settings", "set", "federation", "sample_size=31")
    run_command("authority", "sync", "federation")
