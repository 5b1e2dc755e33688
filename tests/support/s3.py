"""MinIO as a real S3 server on a loopback port, and the `archive.json` that names such servers."""

import contextlib
import http.client
import json
import os
import secrets
import shutil
import signal
import socket
import ssl
import subprocess
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address

import psutil
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from obstore.exceptions import GenericError

from secagg.storage.archive.config import DestinationConfig
from secagg.storage.archive.destination import _create_store, get_object_name
from tests.support.replica_group import wait_until

BUCKET = "versions"


def _write_certificate(path):
    """Write a self-signed certificate for the loopback address, and its key."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.now(UTC)
    name, day = x509.Name.from_rfc4514_string("CN=minio"), timedelta(days=1)
    certificate = (
        x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day)
        .add_extension(
            x509.SubjectAlternativeName([x509.IPAddress(ip_address("127.0.0.1"))]), False
        )
        .sign(key, hashes.SHA256())
    )
    path.parent.mkdir(parents=True)
    pem, key_format = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    path.write_bytes(certificate.public_bytes(pem))
    path.with_name("private.key").write_bytes(
        key.private_bytes(pem, key_format, serialization.NoEncryption())
    )


class S3Server:
    def __init__(self, directory, *, uses_tls=False):
        self._executable = shutil.which("minio")
        if not self._executable:
            (pytest.fail if os.environ.get("CI") else pytest.skip)("minio must be on PATH")
        self.name = directory.name
        self.access_key_id = f"id{secrets.token_hex(8)}"
        self.secret_access_key = secrets.token_hex(16)
        self._directory = directory
        self._process = None
        self.certificate_path = directory / ".minio/certs/public.crt" if uses_tls else None
        if self.certificate_path:
            _write_certificate(self.certificate_path)
        (directory / "data" / BUCKET).mkdir(parents=True)
        # A bound socket keeps the port from other tests. MinIO shares it through SO_REUSEADDR.
        self._reservation = socket.socket()
        self._reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._reservation.bind(("127.0.0.1", 0))
        self.port = self._reservation.getsockname()[1]

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *exception_info):
        self.kill()
        self._reservation.close()

    def start(self):
        """The server gets no variable of the caller, and makes no outbound connection."""
        environment = {
            "HOME": str(self._directory),
            "MINIO_ROOT_USER": self.access_key_id,
            "MINIO_ROOT_PASSWORD": self.secret_access_key,
            "MINIO_UPDATE": "off",
            "MINIO_CALLHOME_ENABLE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_CI_CD": "on",  # It then reserves no memory.
            "GOMAXPROCS": "2",
        }
        address = f"127.0.0.1:{self.port}"
        with (self._directory / "minio.log").open("a") as log_file:
            self._process = subprocess.Popen(
                [self._executable, "server", "--address", address, self._directory / "data"],
                env=environment,
                stdout=log_file,
                stderr=log_file,
            )
        wait_until(self._is_ready, f"{self.name} is ready")

    def _is_ready(self):
        assert self._process.poll() is None, (self._directory / "minio.log").read_text()
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=30)
        if self.certificate_path:
            context = ssl.create_default_context(cafile=self.certificate_path)
            connection = http.client.HTTPSConnection("127.0.0.1", self.port, context=context)
        try:
            connection.request("GET", "/minio/health/cluster")
            return connection.getresponse().status == 200
        except OSError:
            return False
        finally:
            connection.close()

    def kill(self):
        if self._process is not None:
            self._process.kill()
            self._process.wait()

    def pause(self):
        self._process.send_signal(signal.SIGSTOP)
        # On a loaded machine, other threads answer requests until one has received the signal.
        os.waitid(os.P_PID, self._process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self):
        self._process.send_signal(signal.SIGCONT)

    def list_socket_hosts(self):
        """Return the local and remote hosts of every socket that the server has open."""
        connections = psutil.Process(self._process.pid).net_connections()
        return {
            address.ip for item in connections for address in (item.laddr, item.raddr) if address
        }

    def describe_destination(self, **changes):
        return {
            "name": self.name,
            "endpoint": f"{'https' if self.certificate_path else 'http'}://127.0.0.1:{self.port}",
            "allow_http": not self.certificate_path,
            "bucket": BUCKET,
            "access_key_id": self.access_key_id,
            "secret_access_key": self.secret_access_key,
        } | changes

    def open_store(self):
        """Return an obstore store of the whole bucket."""
        return _create_store(DestinationConfig(**self.describe_destination()), "", self._directory)

    def list_keys(self, suffix=""):
        items = self.open_store().list().collect()
        return sorted(item["path"] for item in items if item["path"].endswith(suffix))

    def read_blob(self, blob):
        """Return None if the object is missing or unreadable."""
        keys = self.list_keys(f"/{get_object_name(blob)}")
        with contextlib.suppress(GenericError):
            return bytes(self.open_store().get(keys[0]).bytes()) if keys else None
        return None

    def corrupt_blob(self, blob, offset=-1):
        """Flip one bit on the server's disk, so that only a read of the object finds the damage.

        The bytes of a small object are at the end of its metadata file.
        """
        [directory] = (self._directory / "data" / BUCKET).rglob(get_object_name(blob))
        path = next(directory.glob("*/part.1"), directory / "xl.meta")
        data = bytearray(path.read_bytes())
        data[offset] ^= 1
        path.write_bytes(data)

    def overwrite_blob(self, blob):
        """Store other bytes of the same size, which match the server's checksum."""
        data = self.read_blob(blob)
        [key] = self.list_keys(f"/{get_object_name(blob)}")
        self.open_store().put(key, data[:-1] + bytes([data[-1] ^ 1]))

    def delete_blob(self, blob):
        self.delete_objects(f"/{get_object_name(blob)}")

    def delete_objects(self, suffix=""):
        self.open_store().delete(self.list_keys(suffix))


def write_archive_config(node_path, destinations, **options):
    """Replace the file atomically, because a running replica rereads it."""
    path = node_path / "archive.json.new"
    path.write_text(json.dumps({"destinations": destinations, **options}))
    path.chmod(0o600)
    return path.replace(node_path / "archive.json")
