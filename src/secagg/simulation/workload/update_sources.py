"""Selection of the source of a scenario's model and updates."""

from pathlib import Path

from secagg.simulation.workload.forecaster_updates import ForecasterSource
from secagg.simulation.workload.scenario import Scenario
from secagg.simulation.workload.synthetic_updates import SyntheticSource

UpdateSource = SyntheticSource | ForecasterSource


def create_update_source(scenario: Scenario, work_directory: Path) -> UpdateSource:
    if scenario.model.source == "forecaster":
        return ForecasterSource(scenario, work_directory / "updates")
    return SyntheticSource(scenario)
