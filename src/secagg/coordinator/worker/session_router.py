"""Accepts a site's control connection, and passes each message to the hub of its job."""

import logging
import re
from collections.abc import Callable

from aiohttp import WSCloseCode, WSMsgType, web

from secagg.cluster.receipts import HeadReceipts
from secagg.coordinator.http import parse_integer
from secagg.coordinator.replica_links import ReplicaLinks
from secagg.coordinator.worker.admission import Admission, get_connection
from secagg.coordinator.worker.sessions import Session, SessionHub
from secagg.errors import ProtocolError, SecaggError, UnavailableError
from secagg.protocol.jobs import DEFAULT_JOB, MAX_TOTAL_JOB_COUNT, validate_job_name
from secagg.protocol.messages import (
    MAX_SITE_MESSAGE_BYTES,
    NODE_BEHIND_CLOSE_CODE,
    Report,
    SiteFrame,
    UnknownJob,
    unwrap_message,
    wrap_message,
)
from secagg.protocol.rounds.presence import Departure
from secagg.protocol.rounds.site_processes import SiteProcess
from secagg.protocol.wire import decode_message, encode
from secagg.transport.errors import ErrorCode, RequestError

logger = logging.getLogger(__name__)

_SOFTWARE_VERSION_PATTERN = re.compile(r"[0-9A-Za-z.!+_-]{0,32}")
_DEPARTURE_BY_CLOSE_CODE = {
    WSCloseCode.GOING_AWAY: Departure.STOPPED,
    NODE_BEHIND_CLOSE_CODE: Departure.AHEAD,
}
_UNSUBSCRIBED_TIMEOUT_SECONDS = 60.0
"""For a silent site none of whose jobs exist. No hub watches its connection."""


def _parse_process(request: web.Request) -> SiteProcess:
    software_version = request.query.get("software_version", "")
    if not _SOFTWARE_VERSION_PATTERN.fullmatch(software_version):
        raise RequestError(
            ErrorCode.BAD_REQUEST,
            f"software_version must match {_SOFTWARE_VERSION_PATTERN.pattern}",
        )
    process_id = parse_integer(request, "process_id", default=0, maximum=2**62)
    return SiteProcess(process_id, software_version)


def _parse_jobs(request: web.Request) -> list[str]:
    jobs = list(dict.fromkeys(map(validate_job_name, request.query.getall("job", [DEFAULT_JOB]))))
    if len(jobs) > MAX_TOTAL_JOB_COUNT:
        raise ProtocolError(f"job_count={len(jobs)}, expected at most {MAX_TOTAL_JOB_COUNT}")
    return jobs


class SessionRouter:
    """A site has one session in the hub of each job that it names, and the federation has."""

    def __init__(
        self,
        links: ReplicaLinks,
        admission: Admission,
        get_hub: Callable[[str], SessionHub],
        open_receipts: Callable[[str], HeadReceipts | None] = lambda job: None,
    ) -> None:
        self._open_receipts = open_receipts
        self._links = links
        self._admission = admission
        self._get_hub = get_hub
        self._logged_violations: set[tuple[str, type[SecaggError]]] = set()

    async def confirm_readiness(self, request: web.Request) -> web.Response:
        if cause := self._links.degradation:
            raise UnavailableError(f"it counts as lost, because {cause}")
        if not self._links.is_ready:
            raise UnavailableError("it does not reach a leader")
        return web.Response()

    async def handle_session(self, request: web.Request) -> web.StreamResponse:
        await self._links.wait_for_first_leader()
        await self.confirm_readiness(request)
        index = self._admission.get_site_index(request)
        process, jobs = _parse_process(request), _parse_jobs(request)
        connection = get_connection(request)
        # `autoclose` would replace the site's close code with 1006 if the reply cannot be sent.
        websocket = web.WebSocketResponse(
            max_msg_size=MAX_SITE_MESSAGE_BYTES, compress=False, timeout=0.1, autoclose=False
        )
        await websocket.prepare(request)
        sessions: dict[str, Session] = {}

        def update_session(job: str) -> Session | None:
            """A job may be created while the site is connected, and a recovery may remove one."""
            if job in self._links.states and job not in sessions:
                sessions[job] = Session(request, websocket, index, process, sessions.values())
                self._get_hub(job).open_session(sessions[job])
            elif job in sessions and job not in self._links.states:
                self._get_hub(job).close_session(sessions.pop(job))
            return sessions.get(job)

        async def route_frame(data: bytes) -> None:
            for item in sessions.values():
                item.record_message()
            connection.quota.consume_token()
            job, message = unwrap_message(decode_message(data, SiteFrame, connection.identity.name))
            if job not in jobs:
                raise ProtocolError(f"a message is of job={job!r}, expected one of {jobs}")
            if session := update_session(job):
                await self._get_hub(job).receive_message(session, message)
            else:
                # A recovery may have discarded the job together with the records of its spending.
                if isinstance(message, Report) and message.spent_rho:
                    self._links.send_spent_rho(index, message.spent_rho)
                receipt = message.head_receipt if isinstance(message, Report) else b""
                if receipt and (receipts := self._open_receipts(job)):
                    receipts.store_receipt(receipt, head_version=0)
                await websocket.send_bytes(encode(wrap_message(job, UnknownJob())))

        def set_departures(departure: Departure) -> None:
            for session in sessions.values():
                session.departure = departure

        try:
            for job in jobs:
                update_session(job)
            while True:
                frame = await websocket.receive(None if sessions else _UNSUBSCRIBED_TIMEOUT_SECONDS)
                if frame.type is not WSMsgType.BINARY:
                    break
                await route_frame(frame.data)
            if frame.type is WSMsgType.CLOSE:
                set_departures(_DEPARTURE_BY_CLOSE_CODE.get(frame.data, Departure.MOVED))
        except SecaggError as error:
            self._log_violation(connection.identity.name, error)
            set_departures(Departure.STOPPED)
            await websocket.close(
                code=WSCloseCode.POLICY_VIOLATION, message=str(error).encode()[:120]
            )
        finally:
            for job, session in sessions.items():
                self._get_hub(job).close_session(session)
        return websocket

    def _log_violation(self, site_id: str, error: SecaggError) -> None:
        """The site chooses part of the text, so only its first error of each type is logged."""
        if (key := (site_id, type(error))) not in self._logged_violations:
            self._logged_violations.add(key)
            logger.warning("closing session of %s: %s", site_id, error)
