"""`secagg sum`, `secagg task` and `secagg authority regroup`."""

import sys
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from secagg.cli.options import (
    DEFAULT_TIMEOUT_SECONDS,
    AsJson,
    ClientPath,
    FederationPath,
    Offline,
    Timeout,
    create_group,
)
from secagg.cli.output import format_time, print_json, print_line, print_notes, print_table
from secagg.cli.session import run_with_client
from secagg.errors import ConfigurationError
from secagg.logs import escape_control_characters
from secagg.protocol.jobs import DEFAULT_JOB, validate_job_name

if TYPE_CHECKING:
    from secagg.administration.queries.client import ClusterClient
    from secagg.administration.queries.tasks import TaskResult
    from secagg.protocol.tasks.records import TaskRecord, TaskStatus

app = create_group("List the sums and evaluations, get their results, or cancel one.")

DEFAULT_TASK_TIMEOUT_SECONDS = 300.0
_OUTPUT_SUFFIXES = (".json", ".npz")
_MAX_PRINTED_VALUE_COUNT = 8
PRIVACY_NOTE = (
    "Each site clipped its values and added noise. A site whose function failed, or lacks a name "
    "or its shape, added zeros instead, and its own log says so. These sites now refuse "
    "tasks without noise, unless they have --exact or evaluation_is_exact=true."
)

CountEverySite = Annotated[
    bool,
    typer.Option(
        "--accept-disclosure",
        help="Count every site that answers, not only complete fixed groups. Two sums that differ "
        "by one site then give its values.",
    ),
]
SampleSize = Annotated[
    int | None, typer.Option(metavar="N", help="Use about N random sites. Default: all.")
]
MinSites = Annotated[
    int, typer.Option("--min-sites", metavar="N", help="Fail instead of counting fewer sites.")
]
MaxColludingSites = Annotated[
    int | None, typer.Option(metavar="N", help="Default: that of the job's policy.")
]
TaskTimeout = Annotated[
    float, typer.Option("--task-timeout", metavar="SECONDS", help="The time for each site.")
]
ClipNorms = Annotated[
    list[str] | None,
    typer.Option(
        "--dp-clip-norm",
        metavar="NAME=NORM",
        help="Add noise for differential privacy, and sum only these names. An array also needs "
        "its shape, and a ratio two norms: by_weekday[7]=5e4, wape=2e4/1e5. Repeatable.",
    ),
]
NoiseMultiplier = Annotated[float | None, typer.Option(help="Default: that of a private job.")]
MaxEpsilon = Annotated[
    float | None,
    typer.Option(help="Each site's budget for all jobs and tasks. Default: that of a private job."),
]
Delta = Annotated[float | None, typer.Option(help="Default: that of a private job, or 1e-6.")]
Exact = Annotated[
    bool,
    typer.Option(
        "--exact", help="Add no noise although sites have a privacy budget. No epsilon covers this."
    ),
]
Output = Annotated[
    Path | None,
    typer.Option(
        "--output",
        metavar="FILE",
        help="A .json file gets the sums and the sites, and a .npz file only the sums.",
    ),
]


def create_status_printer() -> Callable[["TaskStatus"], None]:
    """Return a callback that names the awaited sites on standard error whenever they change."""
    last_line = ""

    def print_status(status: "TaskStatus") -> None:
        nonlocal last_line
        if status.awaited_site_count and (line := status.describe_wait()) != last_line:
            print(escape_control_characters(last_line := line), file=sys.stderr, flush=True)

    return print_status


def _validate_output(path: Path | None) -> None:
    if path and (path.suffix not in _OUTPUT_SUFFIXES or path.is_dir() or not path.parent.is_dir()):
        raise ConfigurationError(
            f"output={path} is invalid: expected a {' or '.join(_OUTPUT_SUFFIXES)} file in an "
            "existing directory"
        )


def _describe_record(record: "TaskRecord") -> dict[str, Any]:
    request = record.request
    return {
        "task_id": request.task_id.hex(),
        "name": request.name,
        "job": request.job,
        "models": [item.label for item in request.models],
        "config": request.config,
        "accepts_disclosure": request.accepts_disclosure,
        "noise_multiplier": request.privacy.noise_multiplier if request.privacy else None,
        "opened_at": record.opened_at,
        "ended_at": record.ended_at,
        "site_count": record.site_count,
        "failure": record.failure,
    }


def _encode_arrays(arrays: dict[str, Any]) -> bytes:
    """`numpy.savez` would take an array named `file` for its own parameter."""
    import io
    import zipfile

    from numpy.lib.format import write_array

    if names := [name for name, array in arrays.items() if array.dtype == object]:
        raise ConfigurationError(
            f"the sum {names[0]!r} exceeds int64; get it with `secagg task get` and a .json output"
        )
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as archive:
        for name, array in arrays.items():
            with archive.open(f"{name}.npy", "w") as file:
                write_array(file, array, allow_pickle=False)
    return buffer.getvalue()


def _report_result(result: "TaskResult", output: Path | None, as_json: bool) -> None:
    import json

    from secagg.administration.queries.tasks import format_task_id
    from secagg.storage.output_files import open_replacement

    arrays, deviations = result.sums, result.noise_deviations
    document = _describe_record(result.record) | {
        "sums": {name: _list_values(array) for name, array in arrays.items()},
        "noise_deviations": deviations,
        "site_ids": result.site_ids,
        "excluded_site_ids": result.list_excluded_sites(),
    }
    text = json.dumps(document, indent=2)  # Unlike `print_json`, it keeps integers of any size.
    if output is not None:
        data = _encode_arrays(arrays) if output.suffix == ".npz" else f"{text}\n".encode()
        with open_replacement(output) as file:
            file.write(data)
    if as_json:
        print(text, flush=True)
        return
    request = result.request
    print_line(
        f"Task {request.name} ({format_task_id(request.task_id)}) summed "
        f"{len(result.site_ids)} sites." + (f" Wrote {output}." if output else "")
    )
    if deviations is not None:
        print_table(
            ("NAME", "SHAPE", "SUM", "NOISE DEVIATION"),
            (
                (*_format_row(name, arrays[name], ".6g"), f"{deviations[name]:.3g}")
                for name in arrays
            ),
        )
        print_notes([PRIVACY_NOTE])
    elif output is None:
        print_table(("NAME", "SHAPE", "SUM"), (_format_row(*item) for item in arrays.items()))
    print_notes(f"Omitted {line}" for line in result.describe_exclusions())


def _list_values(array: Any) -> Any:
    """JSON has no NaN, which is a ratio whose denominator is 0."""
    values = array.astype(object)
    values[array != array] = None
    return values.tolist()


def _format_row(name: str, array: Any, number_format: str = "") -> tuple[str, str, str]:
    values = [
        format(item, number_format)
        for item in array.reshape(-1)[:_MAX_PRINTED_VALUE_COUNT].tolist()
    ]
    values += ["..."] * (array.size > len(values))
    return name, "x".join(map(str, array.shape)) or "-", " ".join(values)


def sum_task(
    directory: FederationPath,
    task: Annotated[
        str, typer.Option(metavar="NAME", help="As the sites named it in `site run --task`.")
    ],
    output: Output = None,
    config: Annotated[
        list[str] | None,
        typer.Option(metavar="KEY=VALUE", help="For the functions' `context.config`. Repeatable."),
    ] = None,
    accepts_disclosure: CountEverySite = False,
    sample_size: SampleSize = None,
    min_site_count: MinSites = 3,
    max_colluding_sites: MaxColludingSites = None,
    task_timeout: TaskTimeout = DEFAULT_TASK_TIMEOUT_SECONDS,
    dp_clip_norms: ClipNorms = None,
    dp_noise_multiplier: NoiseMultiplier = None,
    dp_max_epsilon: MaxEpsilon = None,
    dp_delta: Delta = None,
    is_exact: Exact = False,
    job: Annotated[
        str | None,
        typer.Option(
            "--job",
            metavar="NAME",
            help="The job whose saved state the function reads. Default: default, or the first "
            "job of a site that lacks it.",
        ),
    ] = None,
    as_json: AsJson = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Add up the arrays that a function returns at each site, without showing any site's."""
    from secagg.administration.authority.trainer_config import parse_config_value
    from secagg.administration.control.tasks import TaskOptions, run_task
    from secagg.administration.directories import FederationDirectory
    from secagg.administration.settings import split_assignments

    _validate_output(output)
    values = {
        key: parse_config_value(key, text) for key, text in split_assignments(config or ()).items()
    }
    options = TaskOptions(
        accepts_disclosure=accepts_disclosure,
        sample_size=sample_size,
        min_site_count=min_site_count,
        max_colluding_sites=max_colluding_sites,
        timeout_seconds=task_timeout,
        dp_clip_norms=",".join(dp_clip_norms) if dp_clip_norms else None,
        dp_noise_multiplier=dp_noise_multiplier,
        dp_max_epsilon=dp_max_epsilon,
        dp_delta=dp_delta,
        is_exact=is_exact,
        requires_job=job is not None,
    )
    result = run_with_client(
        directory,
        timeout,
        lambda client: run_task(
            client,
            FederationDirectory(directory),
            task,
            config=values,
            options=options,
            report_status=create_status_printer(),
        ),
        DEFAULT_JOB if job is None else validate_job_name(job),
    )
    _report_result(result, output, as_json)


@app.command("list")
def list_tasks(
    directory: ClientPath, as_json: AsJson = False, timeout: Timeout = DEFAULT_TIMEOUT_SECONDS
) -> None:
    """List the ended tasks of all jobs, oldest first. `secagg status` shows the open ones."""
    from secagg.administration.queries.tasks import format_task_id, list_task_records

    records = run_with_client(directory, timeout, list_task_records)
    if as_json:
        return print_json([_describe_record(record) for record in records])
    print_table(
        ("ID", "ENDED", "NAME", "JOB", "MODELS", "RESULT"),
        (
            (
                format_task_id(record.request.task_id),
                format_time(record.ended_at),
                record.request.name,
                record.request.job,
                ",".join(item.label for item in record.request.models) or "-",
                f"failed: {record.failure.splitlines()[0]}"
                if record.failure
                else f"{record.site_count} sites",
            )
            for record in records
        ),
    )


@app.command("get")
def get_task(
    directory: ClientPath,
    task: Annotated[
        str, typer.Argument(metavar="TASK", help="An ID, or a name for its newest result.")
    ],
    output: Output = None,
    as_json: AsJson = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Get a stored result, and verify the certificate of its site set."""
    from secagg.administration.queries.tasks import find_task_record, load_task_result

    async def load_result(client: "ClusterClient") -> "TaskResult":
        return await load_task_result(client, await find_task_record(client, task))

    _validate_output(output)
    _report_result(run_with_client(directory, timeout, load_result), output, as_json)


@app.command("cancel")
def cancel_open_task(
    directory: ClientPath,
    task: Annotated[str, typer.Argument(metavar="TASK", help="The name or ID of an open task.")],
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """End an open task without a result. Sites stop its functions within 30 s."""
    from secagg.administration.control.tasks import cancel_task
    from secagg.administration.queries.tasks import format_task_id

    record = run_with_client(directory, timeout, lambda client: cancel_task(client, task))
    outcome = f"without a result: {record.failure}" if record.failure else "with a result already"
    request = record.request
    print_line(f"Task {request.name} ({format_task_id(request.task_id)}) has ended {outcome}.")


@app.command("groups")
def list_groups(
    directory: ClientPath, as_json: AsJson = False, timeout: Timeout = DEFAULT_TIMEOUT_SECONDS
) -> None:
    """List the fixed groups. The first task forms them. Each counts as a whole or not at all."""
    from secagg.protocol.membership import Roster
    from secagg.protocol.tasks.groups import list_enrolled_sites, list_usable_groups

    async def load_roster(client: "ClusterClient") -> Roster:
        return await client.get_roster((await client.get_status()).roster_digest)

    roster = run_with_client(directory, timeout, load_roster)
    usable = set(list_usable_groups(roster))
    groups = [
        ("usable" if item in usable else "retired" if len(item) > 1 else "excluded", item)
        for item in roster.groups
    ]
    groups += (("ungrouped", (index,)) for index in list_enrolled_sites(roster, roster.groups))
    rows = [(state, [roster.sites[index].site_id for index in item]) for state, item in groups]
    if as_json:
        print_json([{"state": state, "site_ids": site_ids} for state, site_ids in rows])
    else:
        print_table(("STATE", "SITES"), ((state, " ".join(site_ids)) for state, site_ids in rows))


def regroup_sites(
    directory: FederationPath,
    excluded_site_ids: Annotated[
        list[str] | None,
        typer.Option(
            "--without",
            metavar="SITE_ID",
            help="Take a site that runs no tasks out of its group. Repeatable.",
        ),
    ] = None,
    included_site_ids: Annotated[
        list[str] | None,
        typer.Option("--with", metavar="SITE_ID", help="Undo an earlier --without. Repeatable."),
    ] = None,
    accepts_disclosure: Annotated[
        bool,
        typer.Option(
            "--accept-disclosure",
            help="Sign that sums from before and after may give the values of a site that moves.",
        ),
    ] = False,
    offline: Offline = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Assign the sites that tasks cannot count, because their group is broken or they have none."""
    from secagg.administration.authority.groups import change_groups
    from secagg.cli.authority import commit_and_report

    commit_and_report(
        directory,
        lambda authority, state: change_groups(
            authority,
            state,
            excluded_site_ids or (),
            included_site_ids=included_site_ids or (),
            accepts_disclosure=accepts_disclosure,
        ),
        timeout,
        is_offline=offline,
    )
