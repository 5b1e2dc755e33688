"""Compares versions and candidate files in one sum, so that all are scored on the same sites."""

from collections.abc import Callable, Sequence
from pathlib import Path

from msgspec.structs import replace

from secagg.administration.control.model_comparison import (
    CurrentModel,
    compare_models,
    get_current_model,
)
from secagg.administration.control.tasks import TaskOptions, run_task
from secagg.administration.directories import FederationDirectory
from secagg.administration.queries.client import ClusterClient
from secagg.administration.queries.evaluations import qualify_label
from secagg.administration.queries.tasks import TaskResult
from secagg.errors import ConfigurationError
from secagg.model_files import load_model
from secagg.model_parts import read_frozen_names, split_model
from secagg.protocol.archive import is_version_archived
from secagg.protocol.membership import Policy, TrainerConfig, verify_policy
from secagg.protocol.storage_status import StorageStatus
from secagg.protocol.tasks.records import TaskStatus
from secagg.protocol.tasks.request import (
    EVALUATION_NAME,
    MAX_MODEL_COUNT,
    TaskModel,
    create_file_ref,
)
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import BlobRef, BytesLike, decode

_MAX_LISTED_CHANGE_COUNT = 5
_MAX_LABEL_LENGTH = 200


def split_selection(selection: str) -> tuple[str | None, int | str]:
    """Return the job, if `[JOB=]VERSION` names one, and the version's number or tag."""
    job, separator, name = selection.rpartition("=")
    is_number = name.isascii() and name.removeprefix("-").isdecimal() and len(name) < 20
    return job if separator else None, int(name) if is_number else name


async def run_evaluation(
    client: ClusterClient,
    directory: FederationDirectory,
    selections: Sequence[str],
    paths: Sequence[Path],
    config: TrainerConfig,
    options: TaskOptions,
    report_status: Callable[[TaskStatus], None] = lambda status: None,
) -> TaskResult:
    """Without `selections` and `paths`, evaluate the newest version.

    Files, and versions without a job, are of the client's job. Each job's evaluators get its
    trainers' configuration, overridden by `config`.
    """
    selections, paths = list(dict.fromkeys(selections)), list(dict.fromkeys(paths))
    if (model_count := len(selections) + len(paths)) > MAX_MODEL_COUNT:
        raise ConfigurationError(f"{model_count} models, expected at most {MAX_MODEL_COUNT}")
    if model_count == 0:
        selections = [str((await client.get_manifest()).version)]
    models = [await _resolve_version(client, selection) for selection in selections]
    files: dict[BlobRef, BytesLike] = {}
    if paths:
        references = [CurrentModel(await client.get_manifest(), is_pending=False)]
        if (await client.get_status()).signed_base:
            references.append(await get_current_model(client))
        models += await _load_candidates(client, references, paths, files)
    jobs = dict.fromkeys(item.job or client.job for item in models)
    policies = {job: await _fetch_policy(client.select_job(job)) for job in jobs}
    # One sum has one set of privacy parameters, so it takes those with the most noise.
    noise = {
        job: item.dp_noise_multiplier or 0 for job, item in policies.items() if item.is_private
    }
    job = max(jobs, key=lambda job: (noise.get(job, -1), job == client.job))
    configs = {name: policy.trainer_config | config for name, policy in policies.items()}
    request_config = configs.pop(job)
    return await run_task(
        client.select_job(job),
        directory,
        EVALUATION_NAME,
        models=[_qualify_model(item, client.job, job, configs) for item in models],
        files=files,
        config=request_config,
        options=options,
        report_status=report_status,
    )


async def _fetch_policy(client: ClusterClient) -> Policy:
    status = await client.get_status()
    return verify_policy(client.directory.config.authority_key, status.signed_policy, client.job)


def _qualify_model(
    model: TaskModel, client_job: str, request_job: str, configs: dict[str, TrainerConfig]
) -> TaskModel:
    """Make `model` relative to `request_job`. A job's first model pops its `configs` entry."""
    if (job := model.job or client_job) == request_job:
        return replace(model, job=None)
    label = qualify_label(model.label, job)
    return replace(model, label=label, job=job, config=configs.pop(job, None))


async def _resolve_version(client: ClusterClient, selection: str) -> TaskModel:
    job, version = split_selection(selection)
    job_client = client if job is None else client.select_job(job)
    manifest = await job_client.get_manifest(version)
    if 0 < manifest.version < (await job_client.get_manifest()).version:
        await _verify_archived_model(job_client, manifest.version, manifest.model)
    return TaskModel(selection, manifest.version, manifest.model, manifest.frozen, job)


async def _verify_archived_model(client: ClusterClient, version: int, blob: BlobRef) -> None:
    """Raise if `version` is archived and unreadable. Sites would only report a timeout."""
    storage = await client.get_document("/v1/storage", lambda data: decode(data, StorageStatus))
    archive = storage.repair.archive
    if archive is not None and is_version_archived(archive.archived_groups, version):
        await client.download_blob(version, "model", blob, None)


async def _load_candidates(
    client: ClusterClient,
    references: Sequence[CurrentModel],
    paths: Sequence[Path],
    files: dict[BlobRef, BytesLike],
) -> list[TaskModel]:
    """Each file must have the tensors of one of `references`."""
    trained_parts = [await reference.load_trained_part(client) for reference in references]
    models = []
    for path in paths:
        errors = []
        for reference, trained in zip(references, trained_parts, strict=True):
            try:
                models.append(await _load_candidate(client, reference, trained, path, files))
                break
            except ConfigurationError as error:
                errors.append(str(error))
        else:
            raise ConfigurationError("\n".join(dict.fromkeys(errors)))
    return models


async def _load_candidate(
    client: ClusterClient,
    reference: CurrentModel,
    trained: Model,
    path: Path,
    files: dict[BlobRef, BytesLike],
) -> TaskModel:
    """Split the file like `reference`, whose trained part is `trained`. Add to `files`."""
    data, head = load_model(path), reference.manifest
    frozen_names = (read_frozen_names(trained) or set()) if head.frozen else set()
    names = {tensor.name for tensor in Model(data).tensors}
    if missing_names := sorted(frozen_names - names):
        raise _create_layout_error(
            path, reference, [f"{name} is removed" for name in missing_names]
        )
    parts = split_model(data, sorted(frozen_names))
    changes = compare_models(trained, Model(parts.trained)).layout_changes
    frozen = parts.create_frozen_ref()
    if head.frozen and parts.frozen and frozen != head.frozen:
        head_frozen = await client.load_part(reference.version, "frozen", head.frozen)
        changes += compare_models(head_frozen, Model(parts.frozen)).layout_changes
    if changes:
        raise _create_layout_error(path, reference, changes)
    # A later command can displace a pending frozen part, so the task gets its own copy.
    if parts.frozen and (frozen != head.frozen or reference.is_pending):
        files[frozen := create_file_ref(parts.frozen)] = parts.frozen
    files[model := create_file_ref(parts.trained)] = parts.trained
    label = str(path).encode(errors="backslashreplace").decode()[-_MAX_LABEL_LENGTH:]
    return TaskModel(label, None, model, frozen)


def _create_layout_error(
    path: Path, reference: CurrentModel, changes: list[str]
) -> ConfigurationError:
    return ConfigurationError(
        f"{path} does not have the tensors of {reference.description}, which the evaluators "
        f"expect: {'; '.join(changes[:_MAX_LISTED_CHANGE_COUNT])}"
    )
