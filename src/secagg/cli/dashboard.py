"""`secagg dashboard`."""

from typing import Annotated

import typer

from secagg.cli.options import ClientPath, Job
from secagg.cli.output import print_line
from secagg.protocol.jobs import DEFAULT_JOB

DEFAULT_PORT = 8440


def run_dashboard(
    directory: ClientPath,
    port: Annotated[
        int, typer.Option(min=0, max=65_535, help="On 127.0.0.1. 0 selects a free port.")
    ] = DEFAULT_PORT,
    job: Job = DEFAULT_JOB,
) -> None:
    """Serve a read-only page with the live round, the replicas and the versions."""
    import asyncio

    from secagg.dashboard.server import serve_dashboard

    asyncio.run(
        serve_dashboard(
            directory, port, lambda url: print_line(f"Open {url} (Ctrl-C stops it)."), job
        )
    )
