"""Downloads and uploads of the production site after a crash, a power loss or a change of node."""

import logging
from pathlib import Path
from unittest.mock import AsyncMock

import pytest
from aiohttp import web

from secagg.concurrency import get_monotonic_time, wait_until_cancelled
from secagg.protocol import messages
from secagg.protocol.rounds.rates import SAMPLE_SECONDS, STALL_SECONDS
from secagg.protocol.rounds.requests import build_requests
from secagg.protocol.rounds.state import Phase
from secagg.protocol.wire import create_blob_ref, encode
from secagg.site.models.model_cache import DiskModelCache
from secagg.site.models.versions import VersionTracker
from secagg.site.network import link
from secagg.site.rounds.uploads import UploadTransfer
from secagg.transport.errors import HTTP_STATUS_BY_CODE, ErrorCode, RequestError
from tests.site.scenario import Scenario
from tests.support.polling import wait_until

FAST_RATE = 10**8
REPLACEMENT_TIMEOUTS = [STALL_SECONDS, SAMPLE_SECONDS, STALL_SECONDS, STALL_SECONDS]
"""The first ends the slow connection. The replacement outlasts two, and ends during the last."""


def list_errors(caplog):
    return [record.message for record in caplog.records if record.levelno >= logging.ERROR]


def install_version_0(scenario):
    """Return the site's cache, after the coordinator has published version 1."""
    cache, manifest = DiskModelCache(scenario.data_directory / "model"), scenario.head_manifest
    cache.append_download(manifest.model, scenario.rounds.blobs[manifest.model.digest])
    cache.install_model(manifest)
    scenario.rounds.complete_round()
    return cache


def train_on_head(scenario):
    """Return the kinds of blob that the site downloaded."""
    parts = []

    def record_part(part, data):
        parts.append(part)
        return data

    async def script():
        await scenario.exchange_phase()
        await wait_until(lambda: scenario.trained_models)

    scenario.transform_blob = record_part
    scenario.run_script(script)
    assert scenario.trained_models == [bytes(scenario.rounds.view.base_model.data)]
    return {part for part in parts if part != "evidence"}


def test_crash_while_a_delta_is_installed_leaves_a_prefix_of_the_model(scenario, monkeypatch):
    cache, write_bytes = install_version_0(scenario), Path.write_bytes
    manifest, blobs = scenario.head_manifest, scenario.rounds.blobs

    def write_half_and_crash(path, data):
        write_bytes(path, data[: len(data) // 2])
        raise SystemExit

    cache.append_download(manifest.delta, blobs[manifest.delta.digest])
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(Path, "write_bytes", write_half_and_crash)
        cache.install_delta(manifest)

    assert cache.get_downloaded_size(manifest.delta) == 0
    assert cache.get_downloaded_size(manifest.model) == manifest.model.size // 2
    train_on_head(scenario)


@pytest.mark.parametrize("part", ["model", "delta"])
def test_download_damaged_by_a_power_loss_is_repeated_without_an_error(scenario, caplog, part):
    cache = DiskModelCache(scenario.data_directory / "model")
    if part == "delta":
        cache = install_version_0(scenario)
    blob = getattr(scenario.head_manifest, part)
    cache.append_download(blob, bytes(blob.size - 1))

    assert train_on_head(scenario) == {part}
    assert list_errors(caplog) == []


def test_abandoned_download_is_deleted_before_the_next_one(scenario):
    cache, old_blob = DiskModelCache(scenario.data_directory / "model"), create_blob_ref(1, b"old")
    cache.append_download(old_blob, b"o")
    old_sizes = {}

    def record_old_size(part, data):
        old_sizes[part] = cache.get_downloaded_size(old_blob)
        return data

    scenario.transform_blob = record_old_size
    scenario.run_script(lambda: wait_until(lambda: "model" in old_sizes))

    assert old_sizes["model"] == 0


def test_prefetch_overtaken_by_a_newer_version_is_no_error(scenario, caplog, monkeypatch):
    """A lagging node names version 0 while the site verifies version 1 for a run."""
    old_digest, verify_certificate = (
        scenario.rounds.state.head_digest,
        VersionTracker._verify_certificate,
    )
    verify_version, started_versions, ended_versions = VersionTracker.verify_version, [], []
    scenario.rounds.complete_round()

    async def record_verification(tracker, version, digest):
        started_versions.append(version)
        try:
            return await verify_version(tracker, version, digest)
        finally:
            ended_versions.append(version)

    async def verify_after_old_status(tracker, manifest):
        scenario.status_changes = {**old_status, "is_in_next_sample": True}
        await scenario.send_status()
        await wait_until(lambda: 0 in started_versions)
        scenario.status_changes = None
        await verify_certificate(tracker, manifest)

    async def script():
        await scenario.exchange_phase()
        await wait_until(lambda: 0 in ended_versions)
        scenario.status_changes = {}
        await scenario.send_status()
        await wait_until(lambda: scenario.trained_models)

    scenario.status_changes = old_status = {
        "head_version": 0,
        "head_digest": old_digest,
        "run": None,
    }
    monkeypatch.setattr(VersionTracker, "verify_version", record_verification)
    monkeypatch.setattr(VersionTracker, "_verify_certificate", verify_after_old_status)
    scenario.run_script(script)

    assert list_errors(caplog) == []


def create_refusal(code):
    return web.json_response({"code": code, "message": code}, status=HTTP_STATUS_BY_CODE[code])


class DamagedMirrorScenario(Scenario):
    """The node loses the first upload. Whenever the site claims `sent` bytes, the node recovers
    half of them from a mirror that a power loss has damaged.
    """

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.offsets = []

    async def handle_upload(self, request):
        if request.method == "POST":
            offset = int(request.query["sent"]) // 2
            return web.Response(body=encode(messages.UploadProgress(offset, False)))
        body = await request.read()
        self.offsets.append(offset := int(request.query["offset"]))
        if len(self.offsets) == 1:
            return create_refusal(ErrorCode.WRONG_OFFSET)
        if offset:
            return create_refusal(ErrorCode.BAD_REQUEST)
        self.uploads.append(body)
        return web.Response()


def test_resumed_upload_that_fails_its_digest_restarts_at_offset_0(tmp_path, caplog):
    scenario = DamagedMirrorScenario(tmp_path / "federation", caplog)

    async def script():
        await scenario.start_upload()
        await wait_until(lambda: scenario.uploads or list_errors(caplog))

    scenario.run_script(script)

    assert list_errors(caplog) == []
    assert scenario.offsets[:3] == [0, len(scenario.uploads[0]) // 2, 0]


def set_fast_rate(monkeypatch, direction):
    initialize_link = link.Link.__init__

    def initialize_with_rate(site_link, *arguments):
        initialize_link(site_link, *arguments)
        getattr(site_link, direction).estimator.add_lower_bound(FAST_RATE, get_monotonic_time())

    monkeypatch.setattr(link.Link, "__init__", initialize_with_rate)


class SlowConnectionScenario(Scenario):
    """The first connection delivers only `STAGED_SIZE` bytes of the upload, and stays open."""

    STAGED_SIZE = 8

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.offset_by_port = {}

    async def handle_upload(self, request):
        if request.method == "POST":
            offset = self.STAGED_SIZE if self.offset_by_port else 0
            return web.Response(body=encode(messages.UploadProgress(offset, bool(self.uploads))))
        port = request.transport.get_extra_info("peername")[1]
        self.offset_by_port[port] = int(request.query["offset"])
        if len(self.offset_by_port) == 1:
            await wait_until_cancelled()
        self.uploads.append(await request.read())
        return web.Response()


def test_slow_connection_of_an_upload_is_replaced_once(tmp_path, caplog, monkeypatch):
    scenario, timeouts = SlowConnectionScenario(tmp_path / "federation", caplog), []

    async def expire_after_first_request(seconds):
        timeouts.append(seconds)
        if len(timeouts) == len(REPLACEMENT_TIMEOUTS):
            await wait_until_cancelled()
        await wait_until(lambda: scenario.offset_by_port)

    async def script():
        await scenario.start_upload()
        await wait_until(lambda: scenario.uploads)

    set_fast_rate(monkeypatch, "upload")
    monkeypatch.setattr(link, "sleep_excluding_stalls", expire_after_first_request)
    scenario.run_script(script)

    assert list(scenario.offset_by_port.values()) == [0, scenario.STAGED_SIZE]
    assert timeouts == REPLACEMENT_TIMEOUTS
    assert list_errors(caplog) == []


class SlowDownloadScenario(Scenario):
    """The first connection delivers only `SENT_SIZE` bytes of the model, and stays open."""

    SENT_SIZE = 8

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.offset_by_port = {}

    async def handle_download(self, request, data):
        if request.path.endswith("/model"):
            port = request.transport.get_extra_info("peername")[1]
            self.offset_by_port[port] = request.http_range.start
            if len(self.offset_by_port) == 1:
                response = web.StreamResponse(status=206)
                response.content_length = len(data)
                await response.prepare(request)
                await response.write(data[: self.SENT_SIZE])
                await wait_until_cancelled()
        return await super().handle_download(request, data)


def test_slow_connection_of_a_download_is_replaced_once(tmp_path, caplog, monkeypatch):
    scenario, timeouts = SlowDownloadScenario(tmp_path / "federation", caplog), []
    cache, model = DiskModelCache(scenario.data_directory / "model"), scenario.head_manifest.model

    async def expire_after_first_bytes(seconds):
        timeouts.append(seconds)
        if len(timeouts) == len(REPLACEMENT_TIMEOUTS):
            await wait_until_cancelled()
        await wait_until(lambda: cache.get_downloaded_size(model))

    set_fast_rate(monkeypatch, "download")
    monkeypatch.setattr(link, "sleep_excluding_stalls", expire_after_first_bytes)
    train_on_head(scenario)

    assert list(scenario.offset_by_port.values()) == [0, scenario.SENT_SIZE]
    assert timeouts == REPLACEMENT_TIMEOUTS
    assert list_errors(caplog) == []


@pytest.mark.parametrize("error", [MemoryError(), RequestError(ErrorCode.BAD_REQUEST, "corrupt")])
def test_failed_upload_ends_in_a_withdrawal_that_does_not_blame_the_trainer(
    scenario, monkeypatch, error
):
    async def script():
        await scenario.advance_to_phase(Phase.UPLOAD)
        answer = await scenario.exchange(*build_requests(scenario.rounds.run, 0, 0.0))

        assert answer.reason is messages.WithdrawalReason.REFUSED_REQUEST

    monkeypatch.setattr(UploadTransfer, "send_until_cancelled", AsyncMock(side_effect=error))
    scenario.run_script(script)
