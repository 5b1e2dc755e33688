"""`secagg evaluate` and `secagg evaluations`."""

import dataclasses
import json
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from secagg.cli.options import (
    DEFAULT_TIMEOUT_SECONDS,
    AsJson,
    ClientPath,
    FederationPath,
    Job,
    Timeout,
)
from secagg.cli.output import format_time, print_line, print_notes, print_table
from secagg.cli.session import run_with_client
from secagg.cli.tasks import (
    DEFAULT_TASK_TIMEOUT_SECONDS,
    PRIVACY_NOTE,
    ClipNorms,
    CountEverySite,
    Delta,
    Exact,
    MaxColludingSites,
    MaxEpsilon,
    MinSites,
    NoiseMultiplier,
    SampleSize,
    TaskTimeout,
    create_status_printer,
)
from secagg.errors import ConfigurationError
from secagg.protocol.jobs import DEFAULT_JOB

if TYPE_CHECKING:
    from secagg.administration.queries.evaluations import Evaluation, ModelMetrics

_MAX_PRINTED_VALUE_COUNT = 8


def _format_metric(value: object, digit_count: int = 6) -> str:
    if isinstance(value, list):
        texts = [_format_metric(item, digit_count) for item in value[:_MAX_PRINTED_VALUE_COUNT]]
        return f"[{' '.join(texts + ['...'] * (len(value) > len(texts)))}]"
    if isinstance(value, float):
        return f"{value:.{digit_count}g}"
    return "undefined" if value is None else str(value)


def _format_cell(model: "ModelMetrics", name: str) -> str:
    if name not in model.metrics:
        return "-"
    text, deviation = _format_metric(model.metrics[name]), (model.noise_deviations or {}).get(name)
    return text if deviation is None else f"{text} +/- {_format_metric(deviation, 2)}"


def _list_metric_names(evaluations: Sequence["Evaluation"]) -> list[str]:
    return sorted({name for item in evaluations for model in item.models for name in model.metrics})


def _format_model(model: "ModelMetrics", names: Sequence[str]) -> list[str]:
    cells = [_format_cell(model, name) for name in names]
    return [model.label, "-" if model.version is None else str(model.version), *cells]


def _describe_evaluation(evaluation: "Evaluation") -> dict[str, Any]:
    return dataclasses.asdict(evaluation) | {"ended_at": evaluation.ended_at.timestamp()}


def _print_exact_json(value: object) -> None:
    """Unlike `print_json`, this keeps integers of any size."""
    print(json.dumps(value, indent=2), flush=True)


def evaluate_models(
    directory: FederationPath,
    versions: Annotated[
        list[str] | None,
        typer.Option(
            "--version",
            "--tag",
            metavar="[JOB=]VERSION",
            help="A version's number or tag. Repeatable. Default: the newest version.",
        ),
    ] = None,
    paths: Annotated[
        list[Path] | None,
        typer.Option("--file", metavar="FILE", help="A model that is not published. Repeatable."),
    ] = None,
    job: Annotated[
        str | None,
        typer.Option(
            metavar="NAME",
            help="The job of each --version without one (default: default), and of each --file.",
        ),
    ] = None,
    config: Annotated[
        list[str] | None,
        typer.Option(metavar="KEY=VALUE", help="Overrides `context.config`. Repeatable."),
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
    as_json: AsJson = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Score models with the sites' evaluators. All models are compared on the same sites."""
    from secagg.administration.authority.trainer_config import parse_config_value
    from secagg.administration.control.evaluation import run_evaluation, split_selection
    from secagg.administration.control.tasks import TaskOptions
    from secagg.administration.directories import FederationDirectory
    from secagg.administration.queries.evaluations import describe_evaluation
    from secagg.administration.queries.tasks import format_task_id
    from secagg.administration.settings import split_assignments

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
    )
    if job is None and versions and paths:
        jobs = {split_selection(item)[0] for item in versions}
        if len(jobs) > 1 and None not in jobs:
            raise ConfigurationError("the versions are of several jobs; pass --job for the files")
        job = None if None in jobs else jobs.pop()
    result = run_with_client(
        directory,
        timeout,
        lambda client: run_evaluation(
            client,
            FederationDirectory(directory),
            versions or (),
            paths or (),
            values,
            options,
            create_status_printer(),
        ),
        DEFAULT_JOB if job is None else job,
    )
    evaluation = describe_evaluation(result.record, result)
    if as_json:
        return _print_exact_json(_describe_evaluation(evaluation))
    names = _list_metric_names([evaluation])
    print_line(
        f"Evaluation {format_task_id(result.request.task_id)} counted the same "
        f"{len(evaluation.site_ids)} sites for every model."
    )
    print_table(
        ("MODEL", "VERSION", *names), (_format_model(item, names) for item in evaluation.models)
    )
    if result.noise_deviations is not None:
        print_notes([f"After +/- is the standard deviation of the noise. {PRIVACY_NOTE}"])
    print_notes(f"Omitted {line}" for line in result.describe_exclusions())


def show_evaluations(
    directory: ClientPath,
    job: Job = DEFAULT_JOB,
    as_json: AsJson = False,
    timeout: Timeout = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """List a job's evaluations, oldest first, including those of `evaluate_every`."""
    from secagg.administration.queries.evaluations import list_evaluations
    from secagg.administration.queries.tasks import SHORT_ID_LENGTH

    evaluations = run_with_client(directory, timeout, list_evaluations, job)
    if as_json:
        return _print_exact_json([_describe_evaluation(item) for item in evaluations])
    names = _list_metric_names(evaluations)
    print_table(
        ("ID", "ENDED", "SITES", "MODEL", "VERSION", *names),
        (
            (
                item.task_id[-SHORT_ID_LENGTH:],
                format_time(item.ended_at.timestamp()),
                "failed" if item.failure else len(item.site_ids),
                *_format_model(model, names),
            )
            for item in evaluations
            for model in item.models
        ),
    )
    if evaluations and (failure := evaluations[-1].failure):
        first_line, *other_lines = failure.splitlines()
        print_notes([f"The newest evaluation failed: {first_line}"])
        for line in other_lines:
            print_line(line)
