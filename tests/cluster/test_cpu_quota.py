"""`worker_count=auto` and the thread pools obey the CPU quota of any control group."""

import asyncio
from types import SimpleNamespace

import pytest

from secagg.cluster import cpu_quota
from secagg.cluster.cpu_quota import get_usable_core_count, get_usable_memory_size
from secagg.concurrency import Notifier, run_until_first_returns
from secagg.coordinator import worker_count
from secagg.coordinator.services import ProcessServices
from secagg.coordinator.supervisor import main
from tests.deterministic.federation import Layout, write_federation
from tests.support.federations import create_small_federation


def write_groups(root, membership, files):
    files = {f"sys/fs/cgroup/{name}": text for name, text in files.items()}
    for name, text in {"proc/self/cgroup": membership, **files}.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(f"{text}\n")


@pytest.fixture(autouse=True)
def set_affinity(monkeypatch):
    monkeypatch.setattr(cpu_quota, "get_core_count", lambda: 32)


@pytest.mark.parametrize(
    ("membership", "files", "expected_count"),
    [
        pytest.param("0::/", {}, 32, id="no_controller"),
        pytest.param("0::/", {"cpu.max": "max 100000"}, 32, id="unlimited"),
        pytest.param("0::/", {"cpu.max": "250000 100000"}, 3, id="container"),
        pytest.param("0::/", {"cpu.max": "10000 100000"}, 1, id="fraction"),
        pytest.param("0::/", {"cpu.max": "6400000 100000"}, 32, id="above_the_affinity"),
        pytest.param(
            "0::/slice/service",
            {"slice/cpu.max": "200000 100000", "slice/service/cpu.max": "800000 100000"},
            2,
            id="ancestor",
        ),
        pytest.param(
            "3:cpuset:/\n2:cpu,cpuacct:/docker/1234",
            {"cpu/cpu.cfs_quota_us": "400000", "cpu/cpu.cfs_period_us": "100000"},
            4,
            id="version_1_container",
        ),
        pytest.param(
            "1:cpu:/",
            {"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100000"},
            32,
            id="version_1_unlimited",
        ),
        pytest.param("malformed", {"cpu.max": ""}, 32, id="malformed"),
    ],
)
def test_core_count_is_the_smallest_limit(tmp_path, membership, files, expected_count):
    write_groups(tmp_path, membership, files)

    assert get_usable_core_count(tmp_path) == expected_count


@pytest.mark.parametrize(
    ("sample_size", "model_size", "max_file_count", "expected_count"),
    [
        pytest.param(20, 80e6, 2**19, 1, id="small_sample"),
        pytest.param(600, 80e6, 2**19, 3, id="main_job"),
        pytest.param(600, 800e6, 2**19, 9, id="large_model"),
        pytest.param(2000, 1e3, 2**19, 10, id="large_sample"),
        pytest.param(600, 80e6, 1024, 10, id="few_descriptors"),
    ],
)
def test_worker_count_follows_the_load(sample_size, model_size, max_file_count, expected_count):
    count = worker_count.get_needed_worker_count(
        sample_size, sample_size * model_size, max_file_count
    )

    assert count == expected_count


def test_restarted_node_has_workers_for_jobs_that_were_added(tmp_path, monkeypatch):
    (node,) = create_small_federation(tmp_path / "federation").node_directories
    node.data_directory.mkdir(exist_ok=True)
    monkeypatch.setattr(main, "get_usable_core_count", lambda: 8)
    links = SimpleNamespace(views={}, changed=Notifier())
    manifest = SimpleNamespace(model=SimpleNamespace(size=80 * 10**6))
    main_job = SimpleNamespace(
        policy=SimpleNamespace(sample_size=600),
        state=SimpleNamespace(base_manifest=manifest, is_archived=False),
    )
    assert main.select_worker_count(node) == 1

    async def add_jobs():
        links.views.update(dict.fromkeys("abcd", main_job))
        links.changed.notify()
        async with asyncio.timeout(60):
            while not worker_count.read_recorded_worker_count(node):
                await asyncio.sleep(0.01)

    asyncio.run(
        run_until_first_returns(worker_count.record_needed_worker_count(node, links, 1), add_jobs())
    )

    assert main.select_worker_count(node) == 6
    monkeypatch.setattr(main, "get_usable_core_count", lambda: 4)
    assert main.select_worker_count(node) == 4
    (node.data_directory / "needed-workers").write_bytes(b"damaged")
    assert main.select_worker_count(node) == 1


def test_automatic_worker_count_stays_within_the_quota(tmp_path, monkeypatch):
    (node,) = create_small_federation(tmp_path / "federation").node_directories
    node.genesis_path.unlink()  # The size of the federation would be the lower limit.
    monkeypatch.setattr(main, "get_usable_core_count", lambda: get_usable_core_count(tmp_path))
    assert main.select_worker_count(node) == 16

    write_groups(tmp_path, "0::/", {"cpu.max": "200000 100000"})

    assert main.select_worker_count(node) == 2


@pytest.mark.parametrize(
    ("membership", "files"),
    [
        ("0::/a/b", {"a/b/memory.max": "max", "a/memory.max": 2**20}),
        ("4:memory:/a", {"memory/a/memory.limit_in_bytes": 2**20}),
    ],
)
def test_memory_size_obeys_the_smallest_limit(tmp_path, membership, files):
    assert get_usable_memory_size(tmp_path) > 2**20
    write_groups(tmp_path, membership, files)

    assert get_usable_memory_size(tmp_path) == 2**20


def test_compute_pool_has_one_thread_for_each_usable_core(tmp_path, monkeypatch):
    monkeypatch.setattr(cpu_quota, "_iterate_group_directories", lambda *_: [tmp_path])
    (tmp_path / "cpu.max").write_text("50000 100000")
    node = write_federation(Layout(), tmp_path / "federation")[0].node_directories[0]

    async def count_threads():
        services = ProcessServices(node, is_worker=False)
        await services.peers.client.close()
        return services.compute_pool._max_workers

    assert asyncio.run(count_threads()) == 1
