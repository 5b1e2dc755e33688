"""`secagg demo`."""

import logging
from typing import Annotated

import typer

from secagg.cli.output import print_line

DEFAULT_REPLICA_COUNT = 3


def start_demo(
    replica_count: Annotated[
        int | None,
        typer.Option("--replicas", metavar="1|3|5", help="Default: 3, or 1 without etcd."),
    ] = None,
) -> None:
    """Train a demand forecaster on a local cluster while sites and the leader fail."""
    from secagg.cluster.etcd_binary import find_etcd
    from secagg.demo.runner import run_demo

    if replica_count is None:
        replica_count = DEFAULT_REPLICA_COUNT if find_etcd() else 1
        if replica_count == 1:
            print_line(
                "etcd is not on PATH or in SECAGG_ETCD, so the demo runs one replica on the "
                "embedded store."
            )
    if not logging.getLogger().isEnabledFor(logging.DEBUG):
        # Every site would log each scripted fault.
        logging.getLogger("secagg").setLevel(logging.ERROR)
    run_demo(replica_count)
