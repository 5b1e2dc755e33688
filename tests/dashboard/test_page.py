"""The page in Chromium."""

import asyncio
import subprocess

import pytest
from aiohttp import web
from msgspec.structs import replace
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from secagg.administration.provisioning.federation import RosterRow
from secagg.protocol import wire
from secagg.protocol.manifest import Manifest
from secagg.protocol.operations import Exclusion, SiteSoftware
from secagg.release import SOFTWARE_VERSION
from secagg.simulation.nodes.local_cluster import LocalCluster
from tests.support.attempt_records import create_record
from tests.support.browser import open_browser
from tests.support.commands import COMMAND, run_command
from tests.support.federations import create_small_federation
from tests.support.mock_replica import MockReplica, serve_replicas
from tests.support.replica_group import wait_until
from tests.support.votes import wait_for_all_votes

MARKUP = "<img src=x onerror=alert(1)><b>é"
TRAINER = """
import os, time
from secagg import TrainResult

def train(model, context):
    if context.site_id == "store-4" and context.version == 0:
        raise ValueError
    while context.site_id == "store-1" and context.version == 2 and not os.path.exists("release"):
        time.sleep(0.05)
    return TrainResult({"weight": model["weight"] + 1}, 10, {"loss": 1 / (context.version + 2)})
"""
LIST_CLIPPED_SCRIPT = """
return [...document.querySelectorAll('html, main :not(svg *, input)')]
  .filter((item) => item.clientWidth && item.scrollWidth > item.clientWidth + 1)
  .map((item) => item.outerHTML);
"""
CURVE_FITS_SCRIPT = "return document.querySelector('#curves svg').viewBox.baseVal.width < 390"
LOCATE_SPIKE_SCRIPT = """
const spike = document.querySelector('#curves path');
spike.scrollIntoView({block: 'center'});
const box = spike.getBoundingClientRect();
return [box.x + box.width / 2, box.y + 50];
"""


@pytest.fixture
def browser():
    with open_browser() as driver:
        yield driver


def wait_for_text(browser, selector, *expected_parts):
    def has_text():
        script = "return document.querySelector(arguments[0])?.innerText ?? ''"
        text = " ".join(browser.execute_script(script, selector).split())
        return all(part in text for part in expected_parts)

    wait_until(has_text, f"{selector} shows {expected_parts}")


def click_element(browser, selector):
    browser.find_element(By.CSS_SELECTOR, selector).click()


def emulate_phone(browser):
    browser.execute_cdp_cmd(
        "Emulation.setDeviceMetricsOverride",
        {"width": 390, "height": 800, "deviceScaleFactor": 1, "mobile": False},
    )
    browser.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": True})


def call_with_replica(replica, function):
    async def serve_and_call():
        async with serve_replicas([replica]):
            await asyncio.to_thread(function)

    asyncio.run(serve_and_call())


def assert_page_is_clean(browser, url):
    """No script error, policy violation, external request or element made from `MARKUP`."""
    assert browser.get_log("browser") == []
    assert len(browser.find_elements(By.TAG_NAME, "img")) == 1
    resources = browser.execute_script("return performance.getEntriesByType('resource')")
    assert {resource["name"].startswith(url) for resource in resources} == {True}


def test_page_follows_a_cluster_through_a_round_and_an_outage(tmp_path, browser, start_dashboard):
    organizations = [MARKUP, "North", "South", f"West {MARKUP}"]
    federation = create_small_federation(
        tmp_path / "federation",
        rows=[RosterRow(f"store-{number}", name) for number, name in enumerate(organizations, 1)],
        replica_count=3,
        settings={"min_survivors": 3, "max_versions": 3, "back_to_back": True},
    )
    (tmp_path / "trainer.py").write_text(TRAINER)
    url, dashboard = start_dashboard(federation.path)
    browser.get(url)
    wait_for_text(browser, "#health", "Stalled")
    wait_for_text(browser, "#alerts", "no leader answers; unreachable: replica-1", "Remedy: start")
    for selector in ("#cut-offs", "#curves", "#excluded-now", "#durations"):
        wait_for_text(browser, selector, "unknown")

    command = [*COMMAND, "site", "run", "--trainer", "trainer:train"]
    with LocalCluster(federation.path) as cluster:
        cluster.start_all_nodes()
        wait_for_text(browser, "#alerts", "Stalled: a sample can hold 0", "North (1)", "store-2")
        wait_for_text(browser, "#health", "Stalled")
        wait_for_text(browser, "#nodes", f"replica · {SOFTWARE_VERSION}")
        wait_for_text(browser, "#round", "No attempt is open: 0 sites are connected")
        sites = [
            subprocess.Popen([*command, path], cwd=tmp_path)
            for path in (federation.path / "sites").iterdir()
        ]
        try:
            wait_for_text(browser, "#round", "for version 3", "1 training", "Deadline in")
            wait_for_text(browser, "[aria-current]", "report")
            wait_for_text(browser, "#awaited", "1 site", "1 training", f"store-1 ({MARKUP})")
            wait_for_text(browser, "#durations", "version 2", "version 1", "report", "publish")
            status_text = " ".join(run_command("status", federation.path).stdout.split())
            assert "Phase report, open for" in status_text
            assert f"SECONDS LEFT store-1 {MARKUP} training - - Seconds by phase" in status_text
            assert "KEYS SHARES REPORT PLAN UPLOAD CONFIRM REVEAL PUBLISH 2 2 " in status_text
            wait_for_text(browser, "#site-software", f"{SOFTWARE_VERSION}: 4 sites")
            wait_for_text(browser, "#curves", "loss 0.3333 version 2")
            wait_for_text(browser, "#cut-offs", f"West {MARKUP} store-4 1", "training failed")
            wait_for_text(browser, "#excluded-now", "No sampled site was left out")
            wait_for_text(browser, "#health", "Healthy")
            search_box = browser.find_element(By.ID, "site-name")
            search_box.send_keys(f"West {MARKUP}\n")
            wait_for_text(browser, "#participation", "store-4", "2: counted 1: training failed")
            search_box.send_keys("x\n")
            wait_for_text(browser, "#participation", f"{MARKUP}x' is neither a site ID nor")
            (tmp_path / "release").touch()
            wait_for_text(browser, "#versions tbody tr", "4 sites 0.2500")
        finally:
            for site in sites:
                site.kill()
                site.wait()
        assert "loss=0.25" in run_command("model", "list", federation.path).stdout

        click_element(browser, "#versions tr:nth-child(3) button")
        wait_for_text(browser, "dialog", "version 1", f"{MARKUP} store-1 North store-2")
        assert "store-4" not in browser.find_element(By.ID, "survivors").text
        assert_page_is_clean(browser, url)
        click_element(browser, "#close")

        wait_for_all_votes(federation.path)
        cluster.kill_nodes("replica-1")
        wait_for_text(browser, "#alerts", "Warning: replica-1 does not follow the leader")
        wait_for_text(browser, "#health", "Warning")
        cluster.kill_nodes("replica-2")
        wait_for_text(browser, "#alerts", "no leader answers")
        wait_for_text(browser, "#round", "unknown without a leader")
        wait_for_text(browser, "#nodes", "stopped unreachable", "reachable 3")
        wait_for_text(browser, "#versions tbody tr", "4 sites 0.2500")
        cluster.start_all_nodes()
        wait_for_text(browser, "#health", "Healthy")
        assert_page_is_clean(browser, url)

    dashboard.terminate()
    wait_for_text(browser, "#alerts", "This page is out of date")


class LongHistoryReplica(MockReplica):
    def __init__(self, node):
        super().__init__(node)
        self.page_count = 0
        self.records = []
        self.is_unavailable = False

    def append_versions(self, count, value=None):
        for version in range(len(self.manifests), len(self.manifests) + count):
            manifest = Manifest(
                version=version,
                previous_digest=wire.compute_digest(self.manifests[-1]),
                model=wire.create_blob_ref(version, b""),
                survivor_count=4,
                metrics={MARKUP: value or 1000 / (version + 1000)},
                trainer_config={"learning_rate": 0.01, "tag": MARKUP},
            )
            self.manifests.append(wire.encode(manifest))

    def _create_status(self):
        outdated = SiteSoftware(
            software_version=MARKUP, site_count=3, is_behind=True, site_ids=("store-1", "store-2")
        )
        return replace(super()._create_status(), site_software=(outdated,))

    async def handle_request(self, request):
        if self.is_unavailable:
            return web.json_response({"code": "unavailable", "message": "mock outage"}, status=503)
        if request.path == "/v1/attempts":
            start = int(request.query["start"])
            records = [record for record in self.records if record.attempt >= start]
            return self._create_read_response(request, records)
        self.page_count += request.path == "/v1/versions"
        return await super().handle_request(request)


def test_work_is_bounded_with_50_000_versions(tmp_path, browser, start_dashboard):
    federation = create_small_federation(tmp_path)
    replica = LongHistoryReplica(federation.node_directories[0])
    replica.append_versions(50_000)

    def wait_for_first_row(version):
        wait_for_text(browser, "#versions tbody tr", f"{version:,} 1970")

    def use_page():
        url, _ = start_dashboard(federation.path)
        browser.get(url)
        wait_for_text(browser, "#curves", f"{MARKUP} 0.01961 version 50,000")
        assert browser.execute_script("return document.querySelectorAll('*').length") < 500
        overview = browser.execute_script("return fetch('api/overview').then(r => r.text())")
        assert len(overview) < 50_000

        replica.page_count = 0
        replica.append_versions(1)
        wait_for_first_row(50_001)
        assert replica.page_count <= 2

        click_element(browser, "#older")
        wait_for_first_row(49_991)
        browser.find_element(By.ID, "last-version").send_keys("12345\n")
        wait_for_first_row(12_345)
        click_element(browser, "#newer")
        wait_for_first_row(12_355)
        click_element(browser, "#newest")
        wait_for_first_row(50_001)

        emulate_phone(browser)
        assert browser.execute_script("return document.documentElement.scrollWidth") <= 390
        assert_page_is_clean(browser, url)

    call_with_replica(replica, use_page)


def test_page_discards_the_versions_that_a_restore_lost(tmp_path, browser, start_dashboard):
    federation = create_small_federation(tmp_path)
    replica = LongHistoryReplica(federation.node_directories[0])
    replica.append_versions(5, 7.0)

    def accept_loss():
        digest = wire.compute_digest(replica.manifests[2]).hex()
        run_command("accept-loss", federation.path, "--version", 2, "--digest", digest)

    def use_page():
        browser.get(start_dashboard(federation.path)[0])
        wait_for_text(browser, "#curves", "7.000 version 5")

        del replica.manifests[3:]
        wait_for_text(browser, "#alerts", "at version 2, but", "seen version 5", "accept-loss")
        wait_for_text(browser, "#health", "Stalled")
        wait_for_text(browser, "#versions", "cannot be read")
        wait_for_text(browser, "#round", "The state of the round is unknown")
        replica.append_versions(4, 8.0)
        wait_for_text(browser, "#alerts", "version 5 differs", "accept-loss")
        wait_for_text(browser, "#curves", "unknown")
        accept_loss()
        wait_for_text(browser, "#curves", "8.000 version 6")
        wait_for_text(browser, "#health", "Healthy")

        # The same head version on another chain.
        replica.is_unavailable = True
        wait_for_text(browser, "#alerts", "no leader answers")
        del replica.manifests[3:]
        replica.append_versions(4, 9.0)
        accept_loss()
        replica.is_unavailable = False
        wait_for_text(browser, "#curves", "9.000 version 6")
        wait_for_text(browser, "#health", "Healthy")

    call_with_replica(replica, use_page)


def test_page_works_by_touch_and_by_keyboard(tmp_path, browser, start_dashboard):
    long_name = "Cooperative of Independent Grocers of the Northern Coastal Region"
    organizations = ["North", "South", long_name, MARKUP]
    rows = [RosterRow(f"store-{number}", name) for number, name in enumerate(organizations)]
    federation = create_small_federation(tmp_path, rows=rows)
    replica = LongHistoryReplica(federation.node_directories[0])
    replica.append_versions(20)
    replica.append_versions(1, 1e6)
    replica.append_versions(19)
    replica.records = [create_record(number, {Exclusion.RESTARTED: [0, 3]}) for number in (1, 2)]
    replica.records.append(create_record(3, {Exclusion.TRAINING_FAILED: [2]}))

    def get_focused_key():
        return browser.switch_to.active_element.get_attribute("data-key")

    def use_page():
        url, _ = start_dashboard(federation.path)
        browser.get(url)
        wait_for_text(browser, "#curves", "version 40", "1 value beyond the axis, up to 1.00e+6")
        points = browser.find_element(By.TAG_NAME, "polyline").get_attribute("points").split()
        first_y, last_y = (float(points[index].split(",")[1]) for index in (0, -1))
        assert last_y - first_y > 100

        browser.find_element(By.CSS_SELECTOR, "#curves svg").send_keys(Keys.HOME, Keys.RIGHT)
        replica.append_versions(1)
        wait_for_text(browser, "#versions tbody tr", "41", 'learning_rate=0.01 tag="<img')
        wait_for_text(browser, "#curves figcaption", "0.9980 version 2")
        assert get_focused_key() == MARKUP
        browser.execute_script("document.querySelector('#versions [data-key=\"40\"]').focus()")
        replica.append_versions(1)
        wait_for_text(browser, "#versions tbody tr", "42")
        assert get_focused_key() == "40"

        browser.find_element(By.ID, "last-version").send_keys("999\n")
        wait_for_text(browser, "#version-error", "999 is not published: expected 0 to 42")

        emulate_phone(browser)
        wait_for_text(browser, "#excluded-now", "attempt 3", long_name, "training failed store-2")
        wait_for_text(browser, "#cut-offs", f"{MARKUP} store-3 2", f"{long_name} store-2 1")
        wait_for_text(browser, "#site-software", f"{MARKUP}: 3 sites behind", "store-2 and 1 more")
        wait_until(lambda: not browser.execute_script(LIST_CLIPPED_SCRIPT), "no text is clipped")
        wait_until(lambda: browser.execute_script(CURVE_FITS_SCRIPT), "the curve is redrawn")
        x, y = browser.execute_script(LOCATE_SPIKE_SCRIPT)
        for kind, touches in (("touchStart", [{"x": x, "y": y}]), ("touchEnd", [])):
            browser.execute_cdp_cmd(
                "Input.dispatchTouchEvent", {"type": kind, "touchPoints": touches}
            )
        wait_for_text(browser, "#curves figcaption", "1.00e+6 version 21")
        assert_page_is_clean(browser, url)

    call_with_replica(replica, use_page)


def test_scrollbar_does_not_change_the_width_of_the_curves(tmp_path, browser, start_dashboard):
    """A change of width replaces the curves at the next poll, even during a user's input."""
    url, _ = start_dashboard(create_small_federation(tmp_path).path)
    browser.get(url)
    script = """
    Object.assign(document.querySelector('main').style, {height: arguments[0], overflow: 'hidden'});
    return document.getElementById('curves').clientWidth;
    """

    assert browser.execute_script(script, "100px") == browser.execute_script(script, "5000px")
