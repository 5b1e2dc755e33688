"""The hedge delays and the timeout of each connection attempt. No test waits for a timer."""

import asyncio
import contextlib
from unittest import mock

import pytest
from msgspec.structs import replace

from secagg.concurrency import wait_until_cancelled
from secagg.errors import UnavailableError
from secagg.protocol.messages import Endpoint, Report, Status
from secagg.site.network.connection import Connection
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
        mock.patch("secagg.site.network.session_opening.sleep_excluding_stalls", record_sleep),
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
        connection = create_connection(status)
        return [await record_attempt_delays(connection, outcome) for outcome in outcomes]

    assert asyncio.run(record_delays()) == [
        [factor * seconds for seconds in base_delays] for factor in expected_factors
    ]


def create_connection(status):
    endpoints = tuple(Endpoint(f"replica-{index}", "node.invalid", 1) for index in range(3))
    client = mock.Mock(endpoints=endpoints)
    connection = Connection("site-1", client)
    connection.add_job("default", mock.Mock(), SiteObserver(), Report).status = status
    return connection


@pytest.mark.parametrize(("has_upload", "expected_delays"), [(False, [1, 4, 9]), (True, [3, 6, 9])])
def test_broken_session_is_hedged_early_only_without_an_upload(has_upload, expected_delays):
    async def record_delays():
        connection = create_connection(STATUS)
        connection._has_session_broken = True
        connection._jobs["default"].has_admitted_upload = lambda: has_upload
        return await record_attempt_delays(connection, "refused")

    assert asyncio.run(record_delays()) == pytest.approx(expected_delays)


def test_timeout_doubles_twice_while_every_node_is_silent():
    timeouts = []

    async def record_timeout(seconds):
        if seconds > 2 * STATUS.heartbeat_seconds:  # A hedge's delay expires before it.
            await asyncio.sleep(0)
            timeouts.append(seconds)

    async def record_timeouts():
        connection = create_connection(STATUS)
        connection.client.connect_websocket = lambda *_, **__: wait_until_cancelled()
        with mock.patch(
            "secagg.site.network.session_opening.sleep_excluding_stalls", record_timeout
        ):
            for _ in range(4):
                with pytest.raises(UnavailableError):
                    await connection._connect()
        await record_attempt_delays(connection, "accepted")
        return await record_attempt_delays(connection, "refused")

    assert asyncio.run(record_timeouts()) == [3, 6, 9]
    assert timeouts == [9, 18, 36, 36]


@pytest.mark.parametrize(
    ("heartbeat_seconds", "expected_delays"), [(3, [0.2, 0.4, 3]), (15, [1, 2, 15])]
)
def test_idle_site_retries_five_times_less_often(heartbeat_seconds, expected_delays):
    connection = create_connection(replace(STATUS, heartbeat_seconds=heartbeat_seconds))
    with (
        mock.patch("secagg.site.network.connection.asyncio.sleep") as sleep,
        mock.patch("secagg.site.network.connection.random.uniform", max),
    ):
        for failure_count in (1, 2, 3, 6, 30):
            asyncio.run(connection._wait_before_retry(failure_count, "refused"))

    assert [call.args[0] for call in sleep.call_args_list] == pytest.approx(expected_delays)


@pytest.mark.parametrize("site_number", range(20))
def test_site_reaches_a_live_replica_past_any_number_of_silent_aggregators(site_number):
    """Two of five replicas and all nine aggregators are silent."""
    replicas = [Endpoint(f"replica-{index}", "node.invalid", 1) for index in range(5)]
    aggregators = [Endpoint(f"aggregator-{index}", "node.invalid", 1) for index in range(9)]
    tried_endpoints = []

    async def sleep_in_iterations(seconds):
        for _ in range(round(10 * seconds)):
            await asyncio.sleep(0)

    async def connect_websocket(endpoint, path, **options):
        await sleep_in_iterations(1)
        tried_endpoints.append(endpoint)
        return mock.AsyncMock() if endpoint in replicas[2:] else await wait_until_cancelled()

    async def run_test():
        client = mock.Mock(endpoints=replicas, connect_websocket=connect_websocket)
        connection = Connection(f"site-{site_number}", client)
        connection.add_job("default", mock.Mock(), SiteObserver(), Report).status = STATUS
        connection._endpoint = aggregators[0]
        connection._nodes.set_announced_nodes(replicas + aggregators, 0.0)
        with mock.patch(
            "secagg.site.network.session_opening.sleep_excluding_stalls", sleep_in_iterations
        ):
            await connection._open_next_session("its node is silent")

    asyncio.run(run_test())

    assert len(set(tried_endpoints)) == len(tried_endpoints) <= 5
