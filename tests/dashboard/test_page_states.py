"""The page in Chromium, with scripted answers in place of the cluster's."""

import asyncio
from unittest import mock

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from secagg.administration.monitoring.participation import find_site_indexes
from secagg.administration.queries.client import ClusterClient
from secagg.dashboard.collector import Collector
from secagg.errors import ConfigurationError
from secagg.protocol.operations import Exclusion
from tests.dashboard.test_page import click_element, emulate_phone, wait_for_text
from tests.support.attempt_records import create_record
from tests.support.browser import open_browser
from tests.support.federations import create_small_federation
from tests.support.replica_group import wait_until

INTERCEPT_SCRIPT = """
const fetchResponse = window.fetch;
window.answers = {};
window.fetch = async (path, options) =>
  path in answers ? Response.json(answers[path]) : fetchResponse(path, options);
"""


@pytest.fixture
def page(tmp_path, start_dashboard):
    url, _ = start_dashboard(create_small_federation(tmp_path).path)
    with open_browser() as browser:
        browser.get(url)
        browser.execute_script(INTERCEPT_SCRIPT)
        wait_for_text(browser, "#health", "Stalled")
        yield browser


def set_answer(page, path, value):
    page.execute_script("answers[arguments[0]] = arguments[1]", f"api/{path}", value)


def change_overview(page, report=(), **fields):
    overview = page.execute_script("return fetch('api/overview').then(r => r.json())")
    overview["report"].update(report)
    set_answer(page, "overview", overview | fields)


def set_versions(page, path, last_version):
    rows = [
        {
            "version": version,
            "published_at": 0,
            "survivor_count": 4,
            "metrics": {"loss": 11_521 + 3 * version},
            "digest": "",
        }
        for version in range(last_version, -1, -1)[:10]
    ]
    set_answer(page, f"versions/{path}", rows)


def test_version_navigation(page):
    (field := page.find_element(By.ID, "last-version")).send_keys("4\n")
    wait_for_text(page, "#version-error", "cannot be read")

    set_versions(page, 4, 4)
    set_versions(page, "head", 14)
    wait_for_text(page, "#versions", "11563", "11560", "11557")
    assert page.find_element(By.ID, "version-error").text == ""
    for _ in range(2):
        field.send_keys("\n")
        wait_for_text(page, "#versions", "initial model")
        click_element(page, "#newest")
        wait_for_text(page, "#versions", "11563")

    page.find_element(By.ID, "older").send_keys(Keys.ENTER)
    wait_for_text(page, "#versions", "initial model")
    assert page.switch_to.active_element.get_attribute("id") == "newer"


def test_search_result_follows_the_attempts(page):
    site = {"site_id": "site-1", "current_exclusion": "training_failed", "outcomes": {}}
    set_answer(page, "participation?name=site-1", {"sites": [site]})
    page.find_element(By.ID, "site-name").send_keys("site-1\n")
    wait_for_text(page, "#participation", "now: training failed")

    site |= {"current_exclusion": None, "outcomes": {"1": "counted"}}
    set_answer(page, "participation?name=site-1", {"sites": [site]})
    change_overview(page, {"last_attempt": 2})
    wait_for_text(page, "#participation", "1: counted")


def test_uploads_are_open_until_their_phase_ends(page):
    attempt = {"attempt": 1, "site_counts": {}, "opened_at": 0, "upload_deadline": 5, "deadline": 9}
    for phase, expected_text in (("upload", "still accepted"), ("confirm", "uploads are closed")):
        change_overview(page, {"time": 6, "attempt": attempt | {"phase": phase}})
        wait_for_text(page, "#round", expected_text)


def test_page_shows_where_the_time_goes(page):
    site = {"site_id": "store-9", "organization": "North", "bytes_left": 25e6, "seconds_left": 100}
    attempt = {"attempt": 3, "phase": "upload", "site_counts": {}, "opened_at": 0, "deadline": 9}
    attempt["awaited"] = [{"state": "uploading", "site_count": 31, "sites": [site]}]
    durations = [
        {"attempt": 2, "version": 1, "seconds": 400, "phase_seconds": {"keys": 100, "upload": 300}},
        {"attempt": 1, "abort_reason": "too_few_keys", "seconds": 5, "phase_seconds": {"keys": 5}},
    ]
    settings = {"sample_size": 40, "min_survivors": 3}
    report = {"attempt": attempt, "durations": durations, "settings": settings, "error": None}
    change_overview(page, report)
    expected_site_text = "store-9 (North), 25.0 MB left, about 1 min 40 s and 30 more"
    wait_for_text(page, "#awaited", "31 uploading", expected_site_text)
    wait_for_text(page, "#durations", "version 1 upload 5 min 0 s, keys 1 min 40 s 6 min 40 s")
    wait_for_text(page, "#durations", "attempt 1: too few keys keys 5.0 s")
    segments = page.find_elements(By.CSS_SELECTOR, "#durations .bar span")
    assert segments[1].rect["width"] == pytest.approx(3 * segments[0].rect["width"], rel=0.02)
    assert len({item.value_of_css_property("background-color") for item in segments}) == 2


def test_reasons_differ_in_text_and_color(page):
    reasons = {reason.value: 1 for reason in Exclusion}
    group = {"organization": "North", "site_ids": [], "site_count": 0, "reasons": reasons}
    change_overview(page, cut_offs=[group | {"count": len(reasons)}], recorded_attempt_count=1)
    wait_for_text(page, "#cut-offs .ranking", "1 training failed", "1 trainer crashed")
    segments = page.find_elements(By.CSS_SELECTOR, "#cut-offs .bar [data-state^=train]")
    assert len({item.value_of_css_property("background-color") for item in segments}) == 3


def test_axis_includes_the_rise_before_a_plateau(page):
    def show_curve(name, values):
        points = [[version, version, *[value] * 3] for version, value in enumerate(values, 1)]
        curve = {"name": name, "latest_version": len(values), "latest_value": 1, "points": points}
        change_overview(page, curves=[curve])
        wait_for_text(page, "#curves", name)

    show_curve("accuracy", [0.5, 0.9] + [1] * 60)
    wait_until(lambda: not page.find_elements(By.CSS_SELECTOR, "#curves path"), "all values fit")
    show_curve("reward", [-50, 51] + [1] * 60)
    wait_for_text(page, "#curves", "2 values beyond the axis, down to -50.00, up to 51.00")


def test_concurrent_requests_store_each_attempt_once(tmp_path):
    records = [create_record(number, {}) for number in (1, 2)]

    async def list_attempts(client, start):
        await asyncio.sleep(0)
        return [record for record in records if record.attempt >= start]

    async def list_twice():
        async with Collector(create_small_federation(tmp_path).path).client as client:
            return await asyncio.gather(client.list_attempts(), client.list_attempts())

    with mock.patch.object(ClusterClient, "list_attempts", list_attempts):
        assert asyncio.run(list_twice()) == [records, records]


def test_suggestion_holds_the_name_without_escapes():
    name = """Bob's "Best" Stores"""
    roster = mock.Mock(sites=[mock.Mock(organization=name, site_id="site-1")])
    with pytest.raises(ConfigurationError, match=name):
        find_site_indexes(roster, "best")


def test_durations_keep_their_scroll_position_and_width(page):
    def show_durations(last_version):
        row = {"attempt": 1, "seconds": 5, "phase_seconds": {"keys": 5}}
        rows = [row | {"version": last_version - index} for index in range(40)]
        rows.append(row | {"abort_reason": "too_few_participants", "attempt": 1_000})
        settings = {"sample_size": 4, "min_survivors": 3}
        report = {"durations": rows, "settings": settings, "error": None}
        change_overview(page, report, job_names=["default", "demand-forecast-for-stores"])
        wait_for_text(page, "#durations", f"version {last_version}")

    emulate_phone(page)
    show_durations(50)
    page.execute_script("document.querySelector('#durations .list').scrollTop = 200")
    show_durations(51)

    assert page.execute_script("return document.querySelector('#durations .list').scrollTop") > 150
    assert page.find_element(By.CSS_SELECTOR, "#durations .bar").rect["width"] > 130
    assert page.find_element(By.TAG_NAME, "h1").rect["width"] >= 180


def test_large_values_keep_their_decimals(page):
    rows = [
        {"version": version, "published_at": 0, "metrics": {"loss": loss}, "digest": ""}
        for version, loss in ((2, 1234.1), (1, 1234.4))
    ]
    set_answer(page, "versions/head", rows)
    wait_for_text(page, "#versions", "1234.1", "1234.4")
