"""What the task routes of the workers and of the leader share."""

from aiohttp import web

from secagg.protocol.rounds.state import FederationState
from secagg.protocol.tasks.request import TASK_ID_BYTES, OpenTask
from secagg.transport.errors import ErrorCode, RequestError


def parse_task_id(request: web.Request) -> bytes:
    try:
        task_id = bytes.fromhex(request.match_info["task_id"])
    except ValueError:
        task_id = b""
    if len(task_id) != TASK_ID_BYTES:
        raise RequestError(ErrorCode.BAD_REQUEST, f"task_id must be {TASK_ID_BYTES} bytes in hex")
    return task_id


def find_open_task(federation: FederationState | None, task_id: bytes) -> OpenTask | None:
    open_tasks = federation.open_tasks if federation else ()
    return next((item for item in open_tasks if item.task_id == task_id), None)
