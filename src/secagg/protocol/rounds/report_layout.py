"""The sizes of an attempt's reports, and whether the messages that carry them are small enough."""

from secagg.protocol.membership import Policy
from secagg.protocol.messages import MAX_NODE_MESSAGE_BYTES, MAX_SITE_MESSAGE_BYTES
from secagg.protocol.sharing.reports import ReportLayout
from secagg.protocol.vector.bound_report import get_bound_report_length
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.size_report import get_size_report_length


def create_report_layout(policy: Policy, model: Model) -> ReportLayout:
    if policy.is_private:
        return ReportLayout(policy.parameters, 0, 0)
    return ReportLayout(
        policy.parameters,
        get_size_report_length(policy.sample_size),
        get_bound_report_length(model, policy.sample_size),
    )


def describe_oversized_reports(policy: Policy, model: Model) -> str | None:
    """Return why no attempt can run with this policy and model, or None."""
    layout = create_report_layout(policy, model)
    for message, byte_count, max_bytes in (
        ("a site's report", layout.max_answer_bytes, MAX_SITE_MESSAGE_BYTES),
        ("a request to a committee member", layout.max_request_bytes, MAX_NODE_MESSAGE_BYTES),
    ):
        if byte_count > max_bytes:
            return (
                f"with sample_size={policy.sample_size} and tensor_count={len(model.tensors)}, "
                f"{message} has {byte_count} bytes, expected at most {max_bytes}. Use fewer "
                "tensors, float32 instead of float64, or another sample_size"
            )
    return None
