"""The download of a site that is several versions behind."""

import asyncio
from types import SimpleNamespace

import pytest
from aiohttp import web
from msgspec.structs import replace

from secagg.concurrency import Notifier, wait_until_cancelled
from secagg.protocol.catch_up import MAX_CATCH_UP_GAP, CatchUp
from secagg.protocol.manifest import Manifest
from secagg.protocol.vector.delta import create_delta
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import BlobRef, create_blob_ref, decode, encode
from secagg.site.models import downloads
from secagg.site.models.download_plan import create_catch_up_step, get_catch_up_timeout, select_plan
from secagg.site.network.link import Link, LinkState
from secagg.transport.errors import ErrorCode
from tests.site.scenario import Scenario
from tests.site.test_link import STATUS
from tests.site.test_transfers import create_refusal, install_version_0, list_errors, train_on_head

MEGABYTE = 10**6


def create_blob(name, megabytes):
    return BlobRef(0, name.encode().ljust(32), megabytes * MEGABYTE)


def create_manifests(interval_seconds=400):
    """Versions 17 to 20 of the alliance."""
    return [
        Manifest(
            version=version,
            model=create_blob(f"model {version}", 80),
            delta=create_blob(f"delta {version}", 31),
            published_at=version * interval_seconds,
        )
        for version in range(17, 21)
    ]


@pytest.mark.parametrize(
    ("held_version", "catch_up_versions", "downloaded", "expected"),
    [
        pytest.param(20, [], {}, [], id="head"),
        pytest.param(19, [], {}, ["delta 20"], id="one_behind"),
        pytest.param(18, [], {}, ["delta 19", "delta 20"], id="chain"),
        pytest.param(12, [], {}, ["model 20"], id="whole"),
        pytest.param(12, [20], {}, ["catch-up 20"], id="catch_up"),
        pytest.param(12, [19, 20], {"catch-up 19": 20}, ["catch-up 20"], id="overtaken"),
        pytest.param(12, [19, 20], {"catch-up 19": 33}, ["catch-up 19", "delta 20"], id="resumed"),
        pytest.param(12, [20], {"model 20": 60}, ["model 20"], id="nearly_whole"),
    ],
)
def test_plan_has_the_fewest_missing_bytes(held_version, catch_up_versions, downloaded, expected):
    manifests, held = create_manifests(), create_blob(f"model {held_version}", 80).digest
    catch_ups = [
        create_catch_up_step(
            held_version, item, CatchUp(held, create_blob(f"catch-up {item.version}", 35))
        )
        for item in manifests
        if item.version in catch_up_versions
    ]

    def get_name(step):
        return step.blob.digest.decode().strip()

    def count_missing_bytes(steps):
        return sum(step.blob.size - downloaded.get(get_name(step), 0) * MEGABYTE for step in steps)

    plan = select_plan(manifests, held, catch_ups, [], count_missing_bytes)

    assert list(map(get_name, plan)) == expected


@pytest.mark.parametrize(
    ("gap", "missing_megabytes", "rate", "interval_seconds", "expected_seconds"),
    [
        pytest.param(1, 31, 10**8, 400, None, id="stored_delta"),
        pytest.param(MAX_CATCH_UP_GAP + 1, 80, 10**8, 400, None, id="too_old"),
        pytest.param(4, 80, 10**8, 400, 20, id="fast_link_in_a_long_round"),
        pytest.param(4, 80, 10**8, 40, None, id="fast_link_in_a_short_round"),
        pytest.param(4, 80, 250_000, 400, 196, id="slow_link"),
        pytest.param(4, 31.5, 250_000, 400, None, id="slow_link_with_a_short_remainder"),
    ],
)
def test_site_waits_for_a_catch_up_only_if_the_round_does_not(
    gap, missing_megabytes, rate, interval_seconds, expected_seconds
):
    manifests, missing_bytes = create_manifests(interval_seconds), missing_megabytes * MEGABYTE

    timeout_seconds = get_catch_up_timeout(
        manifests, 20 - gap, missing_bytes, rate, is_slow_link=rate < 10**6
    )

    assert timeout_seconds == expected_seconds


class CatchUpScenario(Scenario):
    """The site holds version 0, and the head is version 3."""

    def __init__(self, path, caplog, fault):
        super().__init__(path, caplog)
        self.fault, self.request_count = fault, 0
        install_version_0(self)
        for _ in range(2):
            self.rounds.complete_round()
        blobs, manifests = self.rounds.blobs, [decode(m, Manifest) for m in self.rounds.manifests]
        base, head = (Model(blobs[manifests[index].model.digest]) for index in (0, -1))
        if fault == "other_model":
            head = Model(blobs[manifests[1].model.digest])
        self.delta = create_delta(base, head, [blobs[item.delta.digest] for item in manifests[1:]])
        self.base_digest = bytes(32) if fault == "other_base" else manifests[0].model.digest

    async def handle_catch_up(self, request):
        self.request_count += 1
        if self.fault == "silent":
            await wait_until_cancelled()
        if self.fault == "busy" and self.request_count % 2:
            return create_refusal(ErrorCode.BUSY)
        if request.path == "/v1/catch-ups/0/3":
            blob = create_blob_ref(3, self.delta)
            return web.Response(body=encode(CatchUp(self.base_digest, blob)))
        if self.fault == "other_digest":
            return create_refusal(ErrorCode.BAD_REQUEST)
        return await self.handle_download(request, self.delta[request.http_range])


@pytest.mark.parametrize(
    ("fault", "expected_parts", "error_count"),
    [
        (None, set(), 0),
        ("busy", set(), 0),
        ("silent", {"model"}, 0),
        ("other_base", {"model"}, 0),
        ("other_digest", {"model"}, 0),
        ("other_model", {"model"}, 1),
    ],
)
def test_site_rebuilds_the_head_from_a_catch_up_or_falls_back(
    tmp_path, caplog, monkeypatch, fault, expected_parts, error_count
):
    scenario = CatchUpScenario(tmp_path / "federation", caplog, fault)
    scenario.heartbeat_seconds = 0.5
    timeout_seconds = 0.1 if fault == "silent" else 60

    def count_bytes_of_a_large_model(downloader, steps):
        return sum(1 if step.is_delta else 2 for step in steps)

    monkeypatch.setattr(downloads, "get_catch_up_timeout", lambda *_, **__: timeout_seconds)
    monkeypatch.setattr(downloads.Downloader, "_count_missing_bytes", count_bytes_of_a_large_model)

    assert train_on_head(scenario) == expected_parts
    assert len(list_errors(caplog)) == error_count


@pytest.mark.parametrize(
    ("held_version", "first_head_version", "due_versions"),
    [(None, 3, [3, 4]), (2, 3, [12, 13]), (2, 20, [20, 21])],
    ids=["no_model", "recent_model", "old_model"],
)
def test_idle_site_refreshes_before_a_catch_up_is_out_of_reach(
    held_version, first_head_version, due_versions
):
    def create_status(version):
        return replace(STATUS, head_version=version)

    connection = SimpleNamespace(status=create_status(first_head_version), changed=Notifier())
    models = SimpleNamespace(get_held_version=lambda: held_version and (held_version, bytes(32)))
    downloader = downloads.Downloader(connection, None, models, None, None)
    asyncio.run(downloader.start())

    versions = range(first_head_version, 30)
    assert [
        item for item in versions if downloader.is_refresh_due(create_status(item))
    ] == due_versions


@pytest.mark.parametrize(
    ("download_rate", "upload_rate", "is_expected"),
    [(250_000, 0, True), (2_500_000, 400_000, False)],
    ids=["slow_downlink", "congested_uplink"],
)
def test_only_a_slow_downlink_refreshes_the_model_of_an_idle_job(
    download_rate, upload_rate, is_expected
):
    status = replace(STATUS, round_seconds=600, model_bytes=80_000_000, upload_bytes=73_000_000)
    connection, state = SimpleNamespace(status=status, changed=Notifier()), LinkState()
    state.download.estimator.rate, state.upload.estimator.rate = download_rate, upload_rate
    state.download.needs_probes = False
    link, models = Link(connection, None, state), SimpleNamespace(get_held_version=lambda: None)
    downloader = downloads.Downloader(connection, link, models, None, None)
    asyncio.run(downloader.start())

    assert link.is_slow
    assert downloader.should_refresh(status) is is_expected
