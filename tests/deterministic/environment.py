"""Replaces what the production code gets from the operating system, during one simulation.

Everything above these calls runs unchanged. Outside a simulated process, the clocks and the file
functions behave as usual.
"""

import asyncio
import concurrent.futures
import contextlib
import fcntl
import functools
import gc
import os
import random
import shutil
import ssl
import sys
import tempfile
import time
import types
import urllib.request

import aiohttp.connector
import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from secagg.cluster import disk_evidence
from secagg.coordinator import health_reporter, http, probes
from secagg.coordinator.ingest import cpu_meter
from secagg.identity.server_tls import ServerCredentials
from secagg.protocol.sharing.keys import PrivateKey
from secagg.transport import client
from tests.deterministic.machine import UNIX_TIME_AT_START
from tests.deterministic.scheduler import ProcessLoop

_ECDSA_SIGNATURE_BYTES = 71
_DISK_BYTES = 10**12
_CPU_STEP_SECONDS = 0.001


def get_process_loop():
    loop = asyncio._get_running_loop()
    return loop if isinstance(loop, ProcessLoop) else None


def intercept_call(patch, owner, name, replacement):
    """In a simulated process, call `replacement(loop, original, ...)` instead."""
    original = getattr(owner, name)

    @functools.wraps(original)
    def dispatch(*arguments, **options):
        if (loop := get_process_loop()) is None:
            return original(*arguments, **options)
        return replacement(loop, original, *arguments, **options)

    patch.setattr(owner, name, dispatch)


def _replace_randomness(patch, seed):
    draw_bytes, seed_generator = random.Random(f"urandom {seed}").randbytes, random.Random.seed

    def seed_from_urandom(generator, value=None, version=2):
        seed_generator(generator, draw_bytes(16) if value is None else value, version)

    tempfile.TemporaryDirectory().cleanup()  # Its generator of names is seeded on first use.
    patch.setattr(os, "urandom", draw_bytes)
    patch.setattr(random, "_urandom", draw_bytes)
    patch.setattr(random.Random, "seed", seed_from_urandom)
    patch.setattr(
        Ed25519PrivateKey, "generate", lambda: Ed25519PrivateKey.from_private_bytes(draw_bytes(32))
    )
    random.seed(seed)


def fix_signature_size(patch):
    sign = x509.CertificateBuilder.sign

    def sign_with_fixed_size(*arguments):
        """ECDSA signatures vary in size, and nodes send their certificates in messages."""
        while len((certificate := sign(*arguments)).signature) != _ECDSA_SIGNATURE_BYTES:
            pass
        return certificate

    patch.setattr(x509.CertificateBuilder, "sign", sign_with_fixed_size)


@contextlib.contextmanager
def provision_deterministically(seed):
    with pytest.MonkeyPatch.context() as patch:
        fix_signature_size(patch)
        _replace_randomness(patch, seed)
        patch.setattr(time, "time", lambda: UNIX_TIME_AT_START)
        yield


def _replace_clocks(patch):
    intercept_call(patch, time, "time", lambda loop, _: loop.machine.get_unix_time())
    intercept_call(patch, time, "monotonic", lambda loop, _: loop.time())
    patch.setattr(aiohttp.connector, "monotonic", time.monotonic)
    for name in ("process_time", "thread_time"):
        intercept_call(patch, time, name, lambda loop, _: loop.cpu_seconds)
    intercept_call(patch, probes, "run_cpu_step", lambda loop, _: loop.use_cpu(_CPU_STEP_SECONDS))


def _replace_threads(patch):
    def submit_inline(loop, _, executor, function, *arguments, **options):
        future = concurrent.futures.Future()
        try:
            future.set_result(function(*arguments, **options))
        except Exception as error:
            future.set_exception(error)
        return future

    intercept_call(patch, concurrent.futures.ThreadPoolExecutor, "submit", submit_inline)
    intercept_call(patch, os, "sched_getaffinity", lambda *_: {0, 1})
    intercept_call(patch, cpu_meter, "read_idle_seconds", lambda loop, _: loop.time())


def _replace_disk(patch):
    def sync_file(loop, _, descriptor):
        loop.machine.disk.sync_descriptor(loop, descriptor)

    def write_file(loop, original, *arguments):
        loop.machine.disk.charge_write(loop)
        loop.machine.disk.charge_buffered_write(loop, size := original(*arguments))
        return size

    def lock_file(loop, original, file, operation):
        original(file, operation | fcntl.LOCK_NB)  # Waiting would stop every process.
        descriptor = file if isinstance(file, int) else file.fileno()
        loop.machine.disk.loops_by_locked_descriptor[descriptor] = loop

    def get_status(loop, original, *arguments, **options):
        """Real timestamps would differ between runs."""
        now = loop.machine.get_unix_time()
        times = {"st_mtime": now, "st_atime_ns": 0, "st_mtime_ns": 0, "st_ctime_ns": 0}
        return os.stat_result(original(*arguments, **options)[:10], times)

    def get_usage(loop, _, path):
        free_size = 0 if loop.machine.disk.full_until > loop.scheduler.now else _DISK_BYTES
        return types.SimpleNamespace(
            total=_DISK_BYTES, used=_DISK_BYTES - free_size, free=free_size
        )

    for name in ("fsync", "fdatasync"):
        intercept_call(patch, os, name, sync_file)
    for name in ("pwrite", "pwritev"):
        intercept_call(patch, os, name, write_file)
    for name in ("stat", "fstat"):
        intercept_call(patch, os, name, get_status)
    intercept_call(patch, disk_evidence, "read_birth_time_ns", lambda *_: None)
    intercept_call(
        patch,
        health_reporter,
        "read_device_bytes",
        lambda loop, *_: loop.machine.disk.count_device_bytes(),
    )
    intercept_call(patch, fcntl, "flock", lock_file)
    intercept_call(patch, shutil, "disk_usage", get_usage)


class ProcessGlobal:
    """Replaces a global object with the attribute `name` of the running process's loop."""

    def __init__(self, name):
        vars(self)["_name"] = name

    def __getattr__(self, key):
        return getattr(getattr(get_process_loop(), self._name), key)

    def __setattr__(self, key, value):
        setattr(getattr(get_process_loop(), self._name), key, value)


def _replace_traffic_counters(patch):
    for module in (health_reporter, http):
        patch.setattr(module, "server_traffic", ProcessGlobal("server_traffic"))
    for module in (health_reporter, client):
        patch.setattr(module, "client_traffic", ProcessGlobal("client_traffic"))


def _replace_tls(patch, network):
    """The network carries plain text, and presents the certificate of the peer's machine."""
    patch.setattr(http, "create_listener", lambda host, port: port)
    patch.setattr(
        http, "accept_forever", lambda port, _, factory: network.accept_forever(port, factory)
    )
    patch.setattr(urllib.request, "proxy_bypass", lambda host: True)
    # Loading certificates would take a fifth of a short simulation.
    patch.setattr(ServerCredentials, "_create_context", lambda credentials: None)
    for name in ("load_cert_chain", "load_verify_locations"):
        patch.setattr(ssl.SSLContext, name, lambda *arguments, **options: None)


def _cache_key_exchanges(patch):
    """Both sites of a pair compute the same secret."""
    exchange, secrets_by_pair = PrivateKey.exchange, {}

    def exchange_once(key, public_key):
        pair = frozenset((key.public_key, bytes(public_key)))
        if pair not in secrets_by_pair:
            secrets_by_pair[pair] = exchange(key, public_key)
        return secrets_by_pair[pair]

    patch.setattr(PrivateKey, "exchange", exchange_once)


@contextlib.contextmanager
def replace_operating_system(network, seed):
    """The cycle collector is off, because a finalizer can release a connection or a lock."""
    generator_hooks, random_state = sys.get_asyncgen_hooks(), random.getstate()
    gc.disable()
    try:
        with pytest.MonkeyPatch.context() as patch:
            _replace_randomness(patch, seed)
            _replace_clocks(patch)
            _replace_threads(patch)
            _replace_disk(patch)
            _replace_tls(patch, network)
            _replace_traffic_counters(patch)
            _cache_key_exchanges(patch)
            yield patch
    finally:
        sys.set_asyncgen_hooks(*generator_hooks)
        random.setstate(random_state)
        gc.enable()
