"""An in-memory S3 server on a loopback port, for the faults and rules that MinIO does not have."""

import http.server
import threading
import urllib.parse
from datetime import UTC, datetime


class _Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *arguments):
        pass

    def send_body(self, status, body=b""):
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", '"tag"')
        self.send_header("Last-Modified", self.date_time_string())
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self):
        server, url = self.server, urllib.parse.urlsplit(self.path)
        key = url.path.removeprefix("/versions/")
        if server.is_down:
            self.send_body(403)
        elif server.error_response:
            self.send_body(*server.error_response)
        elif url.query:
            prefix = dict(urllib.parse.parse_qsl(url.query)).get("prefix", "")
            items = "".join(
                f"<Contents><Key>{name}</Key><Size>{len(data)}</Size>"
                f"<LastModified>{server.modified_at[name].isoformat()}</LastModified></Contents>"
                for name, data in sorted(server.objects.items())
                if name.startswith(prefix)
            )
            self.send_body(200, f"<ListBucketResult>{items}</ListBucketResult>".encode())
        elif key in server.objects:
            server.read_count += 1
            self.send_body(200, server.objects[key])
        else:
            self.send_body(404, b"<Error><Code>NoSuchKey</Code></Error>")

    def do_PUT(self):
        data = self.rfile.read(int(self.headers["Content-Length"]))
        if (status := self.server.get_put_status(self.headers)) == 200:
            self.server.store_object(self.path.removeprefix("/versions/"), data)
        self.send_body(status)

    def do_POST(self):
        self.send_body(403)

    do_DELETE = do_POST  # noqa: N815


class MockS3Server(http.server.ThreadingHTTPServer):
    def __init__(self, name, get_put_status=lambda headers: 200):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.name, self.get_put_status = name, get_put_status
        self.objects, self.modified_at = {}, {}
        self.read_count, self.error_response = 0, None
        self.is_down = self.corrupts_writes = False

    def __enter__(self):
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()
        return self

    def __exit__(self, *exception_info):
        self.shutdown()
        self.server_close()

    def store_object(self, key, data):
        self.modified_at[key] = datetime.now(UTC)
        self.objects[key] = flip_last_bit(data) if self.corrupts_writes else data

    def describe_destination(self):
        return {
            "name": self.name,
            "endpoint": f"http://127.0.0.1:{self.server_port}",
            "allow_http": True,
            "bucket": "versions",
            "access_key_id": "test",
            "secret_access_key": "test",
        }


def flip_last_bit(data):
    return data[:-1] + bytes([data[-1] ^ 1])
