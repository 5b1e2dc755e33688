"""A site releases each round's model, update and keys at once, without the cyclic collector."""

import gc
import tracemalloc
import weakref

import numpy as np
import psutil
import pytest

from secagg.protocol.participant import Participant
from secagg.protocol.vector.delta import Delta, DeltaBlock, parse_delta
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import encode
from secagg.site.training import TrainedUpdate
from tests.integration.base_case import ALL_SITES, SITE_D, assert_version
from tests.integration.test_dropouts import drop_sites_before_upload
from tests.protocol.membership_fixtures import create_model
from tests.support.replica_group import wait_until

MODEL = {"weight": np.zeros(100_000, np.float32)}


@pytest.fixture
def disabled_collector():
    gc.disable()
    yield
    gc.enable()


def track_instances(monkeypatch, *classes):
    instances = {cls: weakref.WeakSet() for cls in classes}
    for cls in instances:

        def initialize(self, *arguments, cls=cls, initialize=cls.__init__):
            initialize(self, *arguments)
            instances[cls].add(self)

        monkeypatch.setattr(cls, "__init__", initialize)
    return instances


def test_agent_releases_the_keys_of_an_aborted_attempt(
    create_deployment, monkeypatch, disabled_collector
):
    deployment = create_deployment()
    participants = track_instances(monkeypatch, Participant)[Participant]
    drop_sites_before_upload(deployment, deployment.site_ids[2:])
    deployment.wait_for_abort()

    gc.collect()  # Of the stopped sites.
    wait_until(lambda: not participants, "no site holds the keys of a run")
    assert deployment.get_status().head_version == 0


def test_agent_retains_nothing_of_ended_runs(create_deployment, monkeypatch, disabled_collector):
    deployment = create_deployment(model=MODEL, max_versions=6)
    instances = track_instances(monkeypatch, Participant, TrainedUpdate, Model)
    deployment.start_training()
    assert_version(deployment, 6, ALL_SITES)

    wait_until(
        lambda: [len(items) for items in instances.values()] == [0, 0, len(ALL_SITES)],
        "each site holds only its newest model",
    )


def test_processes_retain_no_shared_memory(create_deployment):
    deployment = create_deployment(model=MODEL, max_versions=6)
    agent = psutil.Process(deployment.start_site_process(SITE_D).pid)
    deployment.start_training()
    assert_version(deployment, 6, ALL_SITES)
    [trainer] = agent.children()

    def list_mapped_files():
        mappings = [*agent.memory_maps(), *trainer.memory_maps()]
        return [item for item in mappings if "memfd:" in item.path or ".safetensors" in item.path]

    wait_until(lambda: not list_mapped_files(), "no model is mapped")


def test_parsed_delta_is_no_second_copy():
    """A site applies a delta while a hung call holds three copies of the model."""
    model = create_model({"weight": np.zeros(1, np.float32)})
    encoded_delta = encode(Delta(((),), (DeltaBlock((bytes(2**22),), (bytes(2**22),)),)))
    tracemalloc.start()
    try:
        parse_delta(model, encoded_delta)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()

    assert peak_bytes < len(encoded_delta) / 8
