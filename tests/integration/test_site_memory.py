"""A site releases each round's model, update and keys at once, without the cyclic collector."""

import gc
import weakref

import numpy as np
import psutil
import pytest

from secagg.protocol.participant import Participant
from secagg.protocol.vector.model import Model
from secagg.site.training import TrainedUpdate
from tests.integration.base_case import ALL_SITES, SITE_D, assert_version
from tests.support.replica_group import wait_until

MODEL = {"weight": np.zeros(100_000, np.float32)}


@pytest.fixture
def disabled_collector():
    gc.disable()
    yield
    gc.enable()


def test_agent_retains_nothing_of_ended_runs(create_deployment, monkeypatch, disabled_collector):
    instances = {cls: weakref.WeakSet() for cls in (Participant, TrainedUpdate, Model)}
    deployment = create_deployment(model=MODEL, max_versions=6)
    for cls in instances:

        def initialize(self, *arguments, cls=cls, initialize=cls.__init__):
            initialize(self, *arguments)
            instances[cls].add(self)

        monkeypatch.setattr(cls, "__init__", initialize)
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
