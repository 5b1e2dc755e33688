"""The link over which one worker relays all of its sessions of one task to the leader."""

from secagg.protocol.wire import Count, Document


def get_task_link_path(task_id_text: str) -> str:
    return f"/v1/tasks/{task_id_text}/link"


class RelayFrame(Document, frozen=True, array_like=True):
    session_id: Count
    """Unique within the link."""
    index: Count
    """The site's roster index, which the worker has authenticated."""
    data: bytes | None
    """One encoded message. From a worker, empty data opens the session. From the leader, None
    closes it."""
