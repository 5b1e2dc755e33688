"""The page in Chromium."""

import asyncio
import subprocess

import pytest
from aiohttp import web
from selenium.webdriver.common.by import By

from secagg.administration.provisioning import RosterRow
from secagg.protocol import wire
from secagg.protocol.manifest import Manifest
from secagg.simulation.nodes.local_cluster import LocalCluster
from tests.support.browser import open_browser
from tests.support.commands import COMMAND, run_command
from tests.support.federations import create_small_federation
from tests.support.mock_replica import MockReplica, serve_replicas
from tests.support.replica_group import wait_until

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
    wait_for_text(browser, "#health", "No leader")

    command = [*COMMAND, "site", "run", "--trainer", "trainer:train"]
    with LocalCluster(federation.path) as cluster:
        cluster.start_all_nodes()
        wait_for_text(browser, "#health", "Healthy")
        wait_for_text(browser, "#round", "No attempt is open: 0 sites are connected")
        sites = [
            subprocess.Popen([*command, path], cwd=tmp_path)
            for path in (federation.path / "sites").iterdir()
        ]
        try:
            wait_for_text(browser, "#round", "for version 3", "1 training", "Deadline in")
            wait_for_text(browser, "[aria-current]", "upload")
            wait_for_text(browser, "#curves", "loss 0.3333 version 2")
            wait_for_text(browser, "#cut-offs", f"West {MARKUP} 1", "training failed")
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

        cluster.kill_nodes("replica-1")
        wait_for_text(browser, "#health", "1 of 3 nodes down")
        cluster.kill_nodes("replica-2")
        wait_for_text(browser, "#alerts", "No leader")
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

    def append_versions(self, count):
        for version in range(len(self.manifests), len(self.manifests) + count):
            manifest = Manifest(
                version=version,
                previous_digest=wire.compute_digest(self.manifests[-1]),
                model=wire.create_blob_ref(version, b""),
                survivor_count=4,
                metrics={MARKUP: 1000 / (version + 1000)},
            )
            self.manifests.append(wire.encode(manifest))

    async def handle_request(self, request):
        if request.path == "/v1/attempts":
            return web.Response(body=wire.encode([]))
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

        browser.execute_cdp_cmd(
            "Emulation.setDeviceMetricsOverride",
            {"width": 390, "height": 800, "deviceScaleFactor": 1, "mobile": False},
        )
        assert browser.execute_script("return document.documentElement.scrollWidth") <= 390
        assert_page_is_clean(browser, url)

    async def serve_and_use_page():
        async with serve_replicas([replica]):
            await asyncio.to_thread(use_page)

    asyncio.run(serve_and_use_page())
