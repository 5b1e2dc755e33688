"""Creates a scenario's federation for named hosts, as one archive that every machine unpacks."""

import argparse
import tarfile
import tempfile
from pathlib import Path

from secagg.administration.authority.nodes import add_aggregator
from secagg.administration.provisioning.federation import RosterRow, create_federation
from secagg.configuration import Genesis
from secagg.protocol.manifest import Manifest
from secagg.protocol.wire import decode
from secagg.simulation.workload.population import Population, format_site_id
from secagg.simulation.workload.scenario import read_scenario
from secagg.simulation.workload.synthetic_updates import SyntheticSource
from secagg.storage.blobs import BlobStore


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("archive", type=Path)
    parser.add_argument("hosts", nargs="+", help="HOST:PORT of the replicas, then the aggregators")
    options = parser.parse_args()
    scenario = read_scenario(options.scenario)
    replica_count = scenario.federation.replicas
    rows = [
        RosterRow(format_site_id(index), f"organization-{organization}")
        for index, organization in enumerate(Population(scenario).organizations)
    ]
    with tempfile.TemporaryDirectory() as directory:
        federation = create_federation(
            Path(directory),
            SyntheticSource(scenario).create_initial_model(),
            rows,
            replica_count=replica_count,
            settings={**scenario.merge_settings(), "paused": True},
            hosts=options.hosts[:replica_count],
        )
        # Each replica generates version 0 again from the scenario, which keeps the archive small.
        for node in federation.node_directories:
            genesis = decode(node.genesis_path.read_bytes(), Genesis)
            BlobStore(node.blob_directory).delete_blob(decode(genesis.manifest, Manifest).model)
        for host in options.hosts[replica_count:]:
            add_aggregator(federation.path, host=host)
        with tarfile.open(
            options.archive, "w:gz", compresslevel=1, format=tarfile.GNU_FORMAT
        ) as tar:
            tar.add(directory, "federation")


if __name__ == "__main__":
    main()
