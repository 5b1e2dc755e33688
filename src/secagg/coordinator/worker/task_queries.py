"""The site port's routes for tasks: their submission, their records and their models."""

from collections.abc import Callable

from aiohttp import web

from secagg.coordinator.http import parse_digest, read_body
from secagg.coordinator.job_routes import add_job_paths
from secagg.coordinator.services import ProcessServices
from secagg.coordinator.tasks.routing import parse_task_id
from secagg.coordinator.worker.queries import QueryHandlers, pace_queries
from secagg.errors import UnavailableError
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.tasks.records import TASK_KEYS_END, get_result_part_key, get_task_key
from secagg.protocol.tasks.request import FILE_ATTEMPT, MAX_REQUEST_BYTES
from secagg.transport.errors import ErrorCode, RequestError

_PAGE_SIZE = 100


class TaskQueryHandlers:
    def __init__(self, services: ProcessServices, get_queries: Callable[[str], QueryHandlers]):
        """`get_queries` returns the handlers of a job, which hold its rebuilt models."""
        self._services = services
        self._catalog = services.default_job.catalog
        self._get_queries = get_queries

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/tasks", self.forward_submission),
            web.post("/v1/tasks/{task_id}/cancel", self.forward_cancellation),
            web.get("/v1/tasks", pace_queries(self.send_records)),
            web.get("/v1/tasks/parts/{digest}", pace_queries(self.send_result_part)),
            web.put("/v1/tasks/files/{digest}", self.receive_file),
            *add_job_paths([web.get("/v1/tasks/files/{digest}", self.send_file)]),
            web.get("/v1/tasks/{task_id}/outcome", pace_queries(self.send_outcome)),
        ]

    async def forward_submission(self, request: web.Request) -> web.Response:
        body = await read_body(request, 2 * MAX_REQUEST_BYTES)
        return await self._get_queries(DEFAULT_JOB).forward_operator_request(
            request, "/v1/tasks", body
        )

    async def forward_cancellation(self, request: web.Request) -> web.Response:
        path = f"/v1/tasks/{parse_task_id(request).hex()}/cancel"
        return await self._get_queries(DEFAULT_JOB).forward_operator_request(request, path, b"")

    async def send_outcome(self, request: web.Request) -> web.Response:
        path = f"/v1/tasks/{parse_task_id(request).hex()}/outcome"
        return await self._get_queries(DEFAULT_JOB).forward_query(path)

    async def send_records(self, request: web.Request) -> web.Response:
        """Send a page of the records whose IDs are at least `start`, which may be a prefix."""
        try:
            start = bytes.fromhex(request.query.get("start", ""))
        except ValueError:
            raise RequestError(ErrorCode.BAD_REQUEST, "start must be hexadecimal") from None
        queries = self._get_queries(DEFAULT_JOB)
        return await queries.send_records(request, get_task_key(start), TASK_KEYS_END, _PAGE_SIZE)

    async def send_result_part(self, request: web.Request) -> web.Response:
        key = get_result_part_key(parse_digest(request, "digest"))
        if not (records := await self._catalog.list_records(key, key + "0", 1)):
            raise RequestError(ErrorCode.NOT_FOUND, "no task's result has this part")
        return web.Response(body=records[0])

    async def receive_file(self, request: web.Request) -> web.Response:
        digest = parse_digest(request, "digest")
        await self._services.blobs.receive_blob(FILE_ATTEMPT, digest, request.content)
        return web.Response()

    async def send_file(self, request: web.Request) -> web.StreamResponse:
        """Send a model or a frozen part that an open task names."""
        if (federation := self._services.links.federation) is None:
            raise UnavailableError("this node has no state yet")
        digest = parse_digest(request, "digest")
        for task_request in (item.task.request for item in federation.open_tasks):
            for item in task_request.models:
                for blob in filter(None, (item.model, item.frozen)):
                    if blob.digest == digest:
                        is_uploaded = blob.attempt == FILE_ATTEMPT
                        job = DEFAULT_JOB if is_uploaded else item.job or task_request.job
                        version = item.version if blob is item.model else None
                        return await self._get_queries(job).send_task_file(request, blob, version)
        raise RequestError(ErrorCode.NOT_FOUND, "no open task names this file")
