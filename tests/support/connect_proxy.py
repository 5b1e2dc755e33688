"""An HTTP CONNECT proxy with basic authentication. It connects only to one loopback port."""

import asyncio
import base64
import contextlib
import threading


class ConnectProxy:
    def __init__(self, target_port, credentials, ssl_context=None):
        self.tunnel_count, self.uploaded_bytes, self.client_certificates = 0, 0, []
        self._target_port, self._ssl_context = target_port, ssl_context
        self._authorization = b"Basic " + base64.b64encode(credentials.encode())

    def __enter__(self):
        self._is_ready = threading.Event()
        self._thread = threading.Thread(target=lambda: asyncio.run(self._serve()), daemon=True)
        self._thread.start()
        self._is_ready.wait()
        return self

    def __exit__(self, *exception):
        self._loop.call_soon_threadsafe(self._is_stopped.set)
        self._thread.join()

    async def _serve(self):
        self._loop, self._is_stopped = asyncio.get_running_loop(), asyncio.Event()
        server = await asyncio.start_server(self._handle, "127.0.0.1", 0, ssl=self._ssl_context)
        self.port = server.sockets[0].getsockname()[1]
        self._is_ready.set()
        await self._is_stopped.wait()
        server.close()

    async def _handle(self, reader, writer):
        ignored_errors = (OSError, asyncio.IncompleteReadError, asyncio.CancelledError)
        with contextlib.suppress(*ignored_errors), contextlib.closing(writer):
            self.client_certificates.append(writer.get_extra_info("peercert"))
            header = await reader.readuntil(b"\r\n\r\n")
            if self._authorization not in header:
                writer.write(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
            elif not header.startswith(b"CONNECT 127.0.0.1:%d " % self._target_port):
                writer.write(b"HTTP/1.1 403 Forbidden\r\n\r\n")
            else:
                node_reader, node_writer = await asyncio.open_connection(
                    "127.0.0.1", self._target_port
                )
                self.tunnel_count += 1
                writer.write(b"HTTP/1.1 200 Connection established\r\n\r\n")
                await asyncio.gather(
                    self._copy(reader, node_writer, True), self._copy(node_reader, writer, False)
                )

    async def _copy(self, reader, writer, is_upload):
        with contextlib.closing(writer):
            while data := await reader.read(2**16):
                self.uploaded_bytes += is_upload * len(data)
                writer.write(data)
                await writer.drain()
