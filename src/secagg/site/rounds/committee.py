"""A site's answers as a committee member: the retry check and the durable records come first."""

import asyncio
from concurrent.futures import Executor

from msgspec.structs import replace

from secagg.protocol.manifest import Statement
from secagg.protocol.messages import (
    Answer,
    ConfirmRequest,
    MemberKeys,
    RevealRequest,
    SumConfirmRequest,
    SumRevealRequest,
)
from secagg.protocol.participant import Participant
from secagg.protocol.rounds.known_sums import BaseId, KnownSums
from secagg.protocol.rounds.waivers import remove_waived_sums
from secagg.protocol.sharing.reports import SumStatement
from secagg.protocol.wire import pack_indexes
from secagg.site.rounds import base_records
from secagg.site.rounds.audit import AuditLog
from secagg.site.rounds.guard import Guard

MemberRequest = MemberKeys | SumConfirmRequest | SumRevealRequest | ConfirmRequest | RevealRequest


class CommitteeDuty:
    """Serves one run. The caller passes one request at a time."""

    def __init__(
        self,
        participant: Participant,
        base: BaseId,
        authority_key: bytes,
        guard: Guard,
        audit_log: AuditLog,
        executor: Executor | None,
    ) -> None:
        self._participant = participant
        self._context = participant.context
        self._base = base
        self._authority_key = authority_key
        self._guard = guard
        self._audit_log = audit_log
        self._executor = executor
        self._recorded_statements: set[Statement | SumStatement] = set()
        self._has_recorded_reveal = False

    async def answer_request(self, request: MemberRequest) -> Answer | None:
        member = self._participant.get_member()
        run_in_executor = asyncio.get_running_loop().run_in_executor
        answer: Answer | None = None
        match request:
            case MemberKeys():
                await run_in_executor(self._executor, member.accept_keys, request)
            case SumConfirmRequest():
                answer = member.answer_sum_confirm(request)
                await self._record_sum_statement(request.statement)
            case SumRevealRequest():
                answer = await run_in_executor(self._executor, member.answer_sum_reveal, request)
                await self._record_sum_statement(request.statement)
            case ConfirmRequest():
                answer = member.answer_confirm(request)
                await self._record_statement(request)
            case RevealRequest():
                answer = await run_in_executor(self._executor, member.answer_reveal, request)
                await self._record_statement(request)
                await self._record_reveal(request)
        return answer

    async def _record_sum_statement(self, statement: SumStatement) -> None:
        """One line covers the signature and the summed share, because every upload waits."""
        if statement not in self._recorded_statements:
            await self._audit_log.record_event(
                f"{statement.kind}_sum", self._context, reporters=statement.reporters
            )
            self._recorded_statements.add(statement)

    async def _record_statement(self, request: ConfirmRequest | RevealRequest) -> None:
        """Raises ProtocolError if the survivor set fails the retry check."""
        statement = request.statement
        if statement in self._recorded_statements:
            return
        sums = base_records.get_record(self._guard.state.base_records, self._base).sums
        sums = remove_waived_sums(sums, request.signed_waivers, self._authority_key, self._base)
        base_records.require_permitted_survivors(self._context, statement, sums)
        await self._audit_log.record_event(
            "confirm",
            self._context,
            participants=statement.participants,
            survivors=statement.survivors,
        )
        self._recorded_statements.add(statement)

    async def _record_reveal(self, request: RevealRequest) -> None:
        if request.opens_vector:
            survivors = base_records.list_survivor_indexes(self._context, request.statement)
            sums = KnownSums((pack_indexes(survivors),))
            await self._guard.update_base_record(
                self._base, lambda record: replace(record, sums=record.sums.merge_sums(sums))
            )
        if not self._has_recorded_reveal:
            await self._audit_log.record_event(
                "reveal", self._context, survivors=request.statement.survivors
            )
            self._has_recorded_reveal = True
