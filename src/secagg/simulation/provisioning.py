"""Creation of a scenario's federation and of its further jobs. Every job starts paused."""

import asyncio
from pathlib import Path
from typing import Any

from numpy.typing import NDArray
from safetensors.numpy import save_file

from secagg.administration.control.jobs import create_job
from secagg.administration.provisioning.federation import Federation, RosterRow, create_federation
from secagg.administration.queries.client import ClusterClient
from secagg.protocol.membership import Policy
from secagg.simulation.workload.frozen_part import create_frozen_tensors
from secagg.simulation.workload.population import Population, format_site_id
from secagg.simulation.workload.scenario import Scenario
from secagg.simulation.workload.update_sources import create_update_source


def provision_federation(scenario: Scenario, work_directory: Path) -> Federation:
    tensors, frozen_names = _create_model(scenario, work_directory)
    rows = [
        RosterRow(format_site_id(index), f"organization-{organization}")
        for index, organization in enumerate(Population(scenario).organizations)
    ]
    return create_federation(
        work_directory / "federation",
        tensors,
        rows,
        frozen_patterns=frozen_names,
        replica_count=scenario.federation.replicas,
        settings=_get_initial_settings(scenario),
    )


async def provision_job(
    client: ClusterClient, federation: Federation, scenario: Scenario
) -> Policy:
    """Create the scenario's selected job in the running cluster, as `secagg job create` does."""
    work_directory = federation.path.parent
    model_path = work_directory / f"{scenario.selected_job}.safetensors"
    tensors, frozen_names = await asyncio.to_thread(_create_model, scenario, work_directory)
    save_file(tensors, model_path)
    created = await create_job(
        client,
        federation,
        scenario.selected_job,
        model_path,
        _get_initial_settings(scenario),
        frozen_patterns=frozen_names,
        accepts_disclosure=True,  # Each job has its own random model.
    )
    model_path.unlink()
    return created.policy


def count_parameters(scenario: Scenario, work_directory: Path) -> int:
    """Count the trained ones. The forecaster only approximates `model.parameters`."""
    if scenario.model.source == "synthetic":
        return scenario.model.parameters
    model = create_update_source(scenario, work_directory).create_initial_model()
    return sum(tensor.size for tensor in model.values())


def _create_model(
    scenario: Scenario, work_directory: Path
) -> tuple[dict[str, NDArray[Any]], list[str]]:
    """Return all tensors, and the names of the frozen ones."""
    trained_tensors = create_update_source(scenario, work_directory).create_initial_model()
    frozen_tensors = create_frozen_tensors(scenario)
    return trained_tensors | frozen_tensors, list(frozen_tensors)


def _get_initial_settings(scenario: Scenario) -> dict[str, Any]:
    return {"max_versions": scenario.versions, **scenario.merge_settings(), "paused": True}
