"""The cancellation of a server that waits for a connection."""

import asyncio
import socket

import pytest

from secagg.transport.accept_queue import AcceptQueue


def test_cancellation_during_a_connect_logs_no_error_and_keeps_the_connection():
    async def cancel_accept(listener):
        loop, errors = asyncio.get_running_loop(), []
        loop.set_exception_handler(lambda _, context: errors.append(context))
        task = asyncio.create_task(AcceptQueue(listener, 1).take_newest())
        await asyncio.sleep(0)
        with socket.create_connection(listener.getsockname()):
            loop.call_soon(task.cancel)  # It runs directly before the listener's read callback.
            with pytest.raises(asyncio.CancelledError):
                await task
            assert errors == []
            listener.accept()[0].close()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setblocking(False)
        asyncio.run(cancel_accept(listener))
