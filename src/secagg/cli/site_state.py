"""`secagg site state`."""

import dataclasses
from typing import TYPE_CHECKING, Annotated

import typer

from secagg.cli.options import AsJson, Job, SitePath, create_group
from secagg.cli.output import format_time, print_json, print_line, print_table
from secagg.errors import ConfigurationError
from secagg.protocol.jobs import DEFAULT_JOB

if TYPE_CHECKING:
    from secagg.adapters.state_summary import StateSummary

app = create_group("List and restore the generations of a trainer's saved state.")


def _describe_values(summary: "StateSummary") -> str:
    if not summary.is_intact:
        return "corrupt"
    if not (counts := summary.non_finite_counts):
        return "-" if counts is None else "none"
    descriptions = [f"{count} in {name}" for name, count in counts.items()]
    return ", ".join(descriptions[:3] + ["..."] * (len(descriptions) > 3))


@app.command("list")
def list_generations(directory: SitePath, as_json: AsJson = False, job: Job = DEFAULT_JOB) -> None:
    """List the retained generations, the oldest first, and then the current state."""
    from secagg.adapters.state_summary import UNREADABLE_SUMMARY, summarize_state
    from secagg.administration.directories import require_site_directory
    from secagg.site.trainers.state_generations import StateGenerations

    generations = StateGenerations(require_site_directory(directory).get_job_directory(job))
    sources = [
        (generation.number, generation.read_base_version(), generation.path)
        for generation in generations.list_generations()
    ]
    rows = []
    for number, base_version, path in [*sources, (None, None, generations.trainer_directory)]:
        try:
            if summary := summarize_state(path):
                rows.append((number, base_version, summary))
        except FileNotFoundError:  # The running site has just deleted this generation.
            continue
        except OSError:
            rows.append((number, base_version, UNREADABLE_SUMMARY))
    if as_json:
        print_json(
            [
                {"generation": number, "base_version": base_version} | dataclasses.asdict(summary)
                for number, base_version, summary in rows
            ]
        )
    elif not rows:
        print_line("This site's trainer has saved no state.")
    else:
        print_table(
            ["GENERATION", "SAVED", "USED ON VERSION", "BYTES", "LARGEST VALUE", "NAN OR INFINITY"],
            [
                [
                    "current" if number is None else number,
                    "-" if summary.saved_at is None else format_time(summary.saved_at),
                    "-" if base_version is None else base_version,
                    "-" if summary.size_bytes is None else f"{summary.size_bytes:,}",
                    "-" if summary.max_magnitude is None else f"{summary.max_magnitude:.3g}",
                    _describe_values(summary),
                ]
                for number, base_version, summary in rows
            ],
        )


@app.command("restore")
def restore_generation(
    directory: SitePath,
    number: Annotated[
        int,
        typer.Argument(
            metavar="GENERATION", help="From `site state list`; 0 is the trainer's initial state."
        ),
    ],
    job: Job = DEFAULT_JOB,
) -> None:
    """Make a generation the current state of a stopped site. The replaced state is retained."""
    from secagg.administration.directories import require_site_directory
    from secagg.site.rounds.guard import open_guard
    from secagg.site.trainer_state import StateFile
    from secagg.site.trainers.state_generations import list_state_files
    from secagg.site.trainers.state_store import StateStore
    from secagg.storage.ownership import preserve_owner

    site = require_site_directory(directory)
    store = StateStore(site.get_job_directory(job))
    generations = store.generations
    with preserve_owner(site.data_directory), open_guard(site.data_directory, job):
        store.recover_state()
        by_number = {item.number: item for item in generations.list_generations()}
        if (generation := by_number.get(number)) is not None and list_state_files(generation.path):
            for path in list_state_files(generation.path):
                StateFile(path.name).read_state(generation.path)  # It verifies the checksum.
        elif number != 0:
            raise ConfigurationError(
                f"generation={number} does not exist, expected one of {[0, *by_number]}"
            )
        replaced_generation = generations.restore_generation(generation)
    print_line(f"Restored generation {number}. The site's next call starts from it.")
    if replaced_generation is not None:
        print_line(f"The replaced state is generation {replaced_generation.number}.")
