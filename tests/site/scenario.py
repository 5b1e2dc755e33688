"""Steps of a round between the mock coordinator and the production site."""

import asyncio

from msgspec.structs import replace

from secagg.protocol.membership import sign_document
from secagg.protocol.messages import KeysRequest, Withdrawal, WithdrawalReason
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.requests import build_requests
from secagg.protocol.rounds.state import Phase
from secagg.protocol.wire import compute_digest, encode
from tests.protocol.memory_run import store_blob
from tests.site.mock_coordinator import OTHER_SITES, MockCoordinator
from tests.support.polling import wait_until


class Scenario(MockCoordinator):
    """Honest steps with the real site, and assertions on its refusals."""

    def __init__(self, path, caplog):
        super().__init__(path)
        self._caplog = caplog

    def run_script(self, script):
        async def serve_script():
            async with self.serve():
                await script()

        asyncio.run(serve_script())

    @property
    def head_manifest(self):
        return self.rounds.state.head_manifest

    def get_request(self, request_type):
        return self.rounds.get_request(0, request_type)

    async def exchange_phase(self):
        answer = await self.exchange(*build_requests(self.rounds.run, 0, 0.0))
        assert not isinstance(answer, Withdrawal), self._caplog.text
        return answer

    async def advance_to_phase(self, phase):
        """`phase` must not follow `Phase.UPLOAD`."""
        while self.rounds.run.state.phase.precedes(phase):
            self.rounds.close_phase(OTHER_SITES, extra_answers={0: await self.exchange_phase()})

    async def close_keys(self):
        await self.advance_to_phase(Phase.SHARES)

    async def close_shares(self):
        await self.advance_to_phase(Phase.REPORT)

    async def start_upload(self):
        await self.advance_to_phase(Phase.UPLOAD)
        await self.send_requests(*build_requests(self.rounds.run, 0, 0.0))

    async def close_upload(self):
        upload_count = len(self.uploads)
        await self.start_upload()
        await wait_until(lambda: len(self.uploads) > upload_count)
        self.rounds.close_upload(OTHER_SITES, extra_uploads={0: self.uploads[-1]})

    def create_keys_request(self, *, policy=None, roster=None, key=None, **changes):
        membership = self.membership
        signed_policy, signed_roster = membership.signed_policy, membership.signed_roster
        key = key or membership.signing_key
        if policy:
            signed_policy = sign_document(key, replace(membership.policy, **policy))
        if roster:
            signed_roster = sign_document(key, replace(membership.roster, **roster))
        changes.setdefault("policy_digest", compute_digest(signed_policy))
        roster_digest = store_blob(self.rounds.blobs, 0, signed_roster).digest
        descriptor = membership.encode_descriptor(roster_digest=roster_digest, **changes)
        return KeysRequest(descriptor, signed_policy, 60.0, 30.0)

    def change_head(self, **changes):
        """Replace the newest manifest, and open an attempt on it."""
        rounds = self.rounds
        rounds.manifests[-1] = head = encode(replace(rounds.state.head_manifest, **changes))
        rounds.commit(transitions.Proposal(replace(rounds.state, head=head, attempt=None)))
        rounds.open_attempt()

    async def restart_site(self):
        await self.stop_site()
        await self.start_site()

    async def wait_for_log(self, text):
        await wait_until(lambda: text in self._caplog.text)

    async def assert_refused(self, request, expected_log):
        events = self.list_audit_events()
        answer = await self.exchange(request)
        assert isinstance(answer, Withdrawal) and answer.reason is WithdrawalReason.REFUSED_REQUEST
        refusal = f"refuses {type(request).__name__}"
        assert any(refusal in line and expected_log in line for line in self._caplog.messages)
        assert self.list_audit_events() == events
