"""Selection of the source of a scenario's model and updates."""

from pathlib import Path

from secagg.configuration import get_job_directory
from secagg.simulation.workload.forecaster_updates import ForecasterSource
from secagg.simulation.workload.scenario import Scenario
from secagg.simulation.workload.synthetic_updates import SyntheticSource

UpdateSource = SyntheticSource | ForecasterSource


def create_update_source(scenario: Scenario, work_directory: Path) -> UpdateSource:
    if scenario.model.source == "forecaster":
        directory = get_job_directory(work_directory, scenario.selected_job)
        return ForecasterSource(scenario, directory / "updates")
    return SyntheticSource(scenario)
