"""The hedge delays and the timeout of each connection attempt. No test waits for a timer."""

import asyncio
import contextlib
from unittest import mock

import pytest

from secagg.concurrency import wait_until_cancelled
from secagg.errors import UnavailableError
from secagg.protocol.messages import Endpoint, Report, Status
from secagg.site.connection import Connection
from secagg.site.observer import SiteObserver

STATUS = Status(head_version=0, head_digest=bytes(32), round_seconds=600, heartbeat_seconds=3)


async def record_attempt_delays(connection, outcome):
    """Return the delays of the two hedges and the timeout, in seconds.

    `outcome` is "accepted" or "refused" before any delay expires, or "refused_after_hedge".
    """
    delays, endpoints, has_hedged = [], [], asyncio.Event()

    async def record_sleep(seconds):
        delays.append(seconds)
        if outcome != "refused_after_hedge" or len(delays) > 1:
            await wait_until_cancelled()
        await asyncio.sleep(0)  # The other hedge and the timeout start first.

    async def connect_websocket(endpoint, path, **options):
        endpoints.append(endpoint)
        if outcome == "accepted":
            return mock.sentinel.websocket
        if len(endpoints) > 1:
            has_hedged.set()
            await wait_until_cancelled()
        if outcome == "refused_after_hedge":
            await has_hedged.wait()
        raise UnavailableError(f"{endpoint.name} refused the connection")

    connection.client.connect_websocket = connect_websocket
    with (
        mock.patch("secagg.site.session_opening.sleep_excluding_stalls", record_sleep),
        contextlib.nullcontext() if outcome == "accepted" else pytest.raises(UnavailableError),
    ):
        await connection._connect()
    if outcome != "accepted":
        connection.move_to_next_node()
    return delays


@pytest.mark.parametrize(
    ("status", "base_delays"),
    [
        pytest.param(None, [0.5, 1, 15], id="first_connection"),
        pytest.param(STATUS, [3, 6, 9], id="reconnection"),
    ],
)
@pytest.mark.parametrize(
    ("outcomes", "expected_factors"),
    [
        pytest.param(["refused"] * 7, [1, 1, 1, 3, 3, 3, 3], id="every_node_refuses"),
        pytest.param(
            ["refused"] * 3 + ["accepted", "refused"], [1, 1, 1, 3, 1], id="reset_by_a_connection"
        ),
        pytest.param(
            ["refused"] * 3 + ["refused_after_hedge", "refused"],
            [1, 1, 1, 3, 1],
            id="reset_by_a_hedge",
        ),
        pytest.param(
            ["refused", "refused", "refused_after_hedge"] * 2, [1] * 6, id="one_node_is_slow"
        ),
    ],
)
def test_delays_triple_only_after_every_node_refused_before_a_hedge(
    status, base_delays, outcomes, expected_factors
):
    async def record_delays():
        endpoints = tuple(Endpoint(f"replica-{index}", "node.invalid", 1) for index in range(3))
        client = mock.Mock(endpoints=endpoints)
        connection = Connection("site-1", client, mock.Mock(), SiteObserver(), Report)
        connection.status = status
        return [await record_attempt_delays(connection, outcome) for outcome in outcomes]

    assert asyncio.run(record_delays()) == [
        [factor * seconds for seconds in base_delays] for factor in expected_factors
    ]
