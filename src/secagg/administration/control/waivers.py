"""`secagg retry allow`: the authority waives the survivor sets that the leader knows now."""

from secagg.administration.authority.record import lock_authority
from secagg.administration.directories import FederationDirectory
from secagg.administration.queries.client import ClusterClient
from secagg.errors import ProtocolError
from secagg.protocol.membership import verify_policy
from secagg.protocol.operations import AbortReason, AllowRetry
from secagg.protocol.privacy.spending import MAX_CHARGED_ABORT_COUNT
from secagg.protocol.rounds.waivers import sign_waiver


async def waive_known_sums(client: ClusterClient, directory: FederationDirectory) -> list[str]:
    """Return the lines to print."""
    with lock_authority(directory) as authority:
        status = await client.get_status()
        if (waiver := status.unsigned_waiver) is None:
            raise ProtocolError(f"the status of {status.leader} has no unsigned_waiver")
        await client.send_command(AllowRetry(sign_waiver(authority.signing_key, waiver)))
    authority_key = client.directory.config.authority_key
    lines = [
        f"The retry rule is waived for the {len(waiver.set_digests)} survivor set(s) known on the "
        f"base of version {waiver.base.version + 1}."
    ]
    if verify_policy(authority_key, status.signed_policy, client.job).is_private:
        lines.append(
            f"The job waits again once {MAX_CHARGED_ABORT_COUNT} further attempts have spent "
            "privacy budget without a version."
        )
    if (record := status.last_attempt) and record.abort_reason is AbortReason.RETRY_RULE:
        lines.append(f"Attempt {record.attempt} had aborted, because {record.abort_message}")
    return lines
