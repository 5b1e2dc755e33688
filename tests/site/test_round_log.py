import asyncio
import logging
from unittest import mock

import pytest

from secagg.protocol.descriptor import Descriptor
from secagg.protocol.messages import (
    KeysRequest,
    Status,
    UploadRequest,
    UploadState,
    Withdrawal,
    WithdrawalReason,
)
from secagg.protocol.operations import Exclusion
from secagg.protocol.wire import compute_digest, encode
from secagg.site.rounds.round_log import RoundLog

DIGEST = bytes(32)
DESCRIPTOR = encode(
    Descriptor(
        federation_id="",
        attempt=7,
        base_version=2,
        sample=b"",
        **dict.fromkeys(("policy_digest", "roster_digest", "base_digest"), DIGEST),
    )
)
RUN = compute_digest(DESCRIPTOR)
LATE_REASONS = (None, Exclusion.MISSED_DEADLINE, Exclusion.LINK_TOO_SLOW)


@pytest.mark.parametrize(
    ("last_step", "exclusion", "expected_line"),
    [
        ("commit", None, "upload committed"),
        ("keys", None, "cut off without"),
        ("training", Exclusion.MISSED_DEADLINE, "cut off before the upload"),
        ("withdrawal", Exclusion.OUTLIER, "withdrew with reason=outlier"),
        *(("plan", reason, "cut off during the upload") for reason in LATE_REASONS),
        *(
            (step, reason, f"left out with reason={reason.value}")
            for step in ("training", "plan")
            for reason in Exclusion
            if reason not in LATE_REASONS
        ),
    ],
)
def test_round_log_states_outcome_of_run_once(last_step, exclusion, expected_line, caplog):
    log = RoundLog(mock.AsyncMock())
    trained_version = 1 if last_step == "keys" else 2
    asyncio.run(log.produce_update(None, mock.Mock(version=trained_version, deadline=0.0)))
    caplog.clear()
    caplog.set_level(logging.INFO)
    status = Status(
        head_version=2,
        head_digest=DIGEST,
        round_seconds=600,
        heartbeat_seconds=3,
        run=RUN,
        upload_state=UploadState.COMMITTED if last_step == "commit" else UploadState.CLOSED,
        exclusion=exclusion,
    )

    log.on_received(KeysRequest(b"malformed", b"", 1.0, 1.0))
    log.on_received(KeysRequest(DESCRIPTOR, b"", 570.0, 300.0))
    if last_step == "withdrawal":
        log.on_sent(Withdrawal(RUN, WithdrawalReason.OUTLIER))
    elif last_step == "plan":
        log.on_received(UploadRequest(RUN, b"", b""))
    for _ in range(2):
        log.on_received(status)
        log.on_version_verified(mock.Mock(version=2), DIGEST)

    sampled, *progress, outcome, version = caplog.messages
    assert progress == ["attempt 7: upload stored"] * (last_step == "commit")
    assert sampled == "attempt 7: sampled on version 2, report due in 300 s, upload in 570 s"
    assert version == "the newest version is 2"
    assert outcome.startswith(f"attempt 7: {expected_line}")


def test_cycling_through_nodes_logs_each_once(caplog):
    caplog.set_level(logging.INFO)
    log = RoundLog(None)
    for name in ["replica-1", "replica-2"] * 5:
        log.on_connected(name)
    assert caplog.messages == ["connected to replica-1", "connected to replica-2"]
