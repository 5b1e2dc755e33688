"""A real one-replica cluster, and sites that train through it."""

import asyncio
import contextlib

import uvloop

from secagg import Site
from secagg.simulation.nodes.local_cluster import LocalCluster
from tests.support.federations import create_small_federation


@contextlib.contextmanager
def run_small_cluster(path, model, *, site_count=3, **settings):
    settings = {"round_seconds": 120, "back_to_back": True, "max_versions": 1, **settings}
    federation = create_small_federation(path, site_count, model=model, settings=settings)
    with LocalCluster(federation.path) as cluster:
        cluster.start_all_nodes()
        asyncio.run(cluster.get_leader_name())
        yield federation


def list_site_paths(federation):
    return [federation.get_site_directory(site_id).path for site_id in federation.site_ids]


def run_sites(federation, trainers, until_version=1, **options):
    async def run_all():
        async with asyncio.timeout(240), asyncio.TaskGroup() as group:
            for path, trainer in zip(list_site_paths(federation), trainers, strict=True):
                group.create_task(Site(path, **options).run_async(trainer, until_version))

    uvloop.run(run_all())
