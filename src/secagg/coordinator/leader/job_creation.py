"""What the leader checks and stores before it commits a new job."""

from secagg.coordinator.leader.base_change import replicate_model
from secagg.coordinator.services import NodeServices
from secagg.errors import ConfigurationError
from secagg.protocol.operations import CreateJob
from secagg.protocol.rounds.job_list import verify_job
from secagg.protocol.rounds.report_layout import describe_oversized_reports
from secagg.protocol.rounds.view import StateView


async def prepare_job(services: NodeServices, view: StateView, command: CreateJob) -> None:
    """Validate the uploaded model, and store it on a majority. `view` is of any job."""
    policy, manifest = verify_job(view, command)
    blobs = services.process.get_job(command.job).blobs
    model = await replicate_model(blobs, manifest.model, manifest.frozen)
    if refusal := describe_oversized_reports(policy, model):
        raise ConfigurationError(refusal)
