"""The page of a federation with two jobs, in Chromium."""

from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from tests.dashboard.test_page import LIST_CLIPPED_SCRIPT, MARKUP, emulate_phone, wait_for_text
from tests.integration.deployment import Deployment
from tests.integration.test_jobs import JOB, create_job, start_sites, train_jobs
from tests.support.browser import open_browser
from tests.support.commands import read_error_output


def find_selector(browser):
    return Select(browser.find_element(By.ID, "job"))


def test_selector_shows_each_jobs_own_versions(tmp_path, start_dashboard):
    with Deployment(tmp_path / "federation") as deployment, open_browser() as browser:
        url, _ = start_dashboard(deployment.path)
        browser.get(url)
        wait_for_text(browser, "#summary", "of 4 enrolled")
        assert not browser.find_element(By.ID, "job").is_displayed()

        create_job(deployment)
        error = read_error_output("dashboard", deployment.path, "--port", 0, "--job", "secnod")
        assert f"has no job='secnod': expected one of default, {JOB}" in error
        start_sites(deployment)
        train_jobs(deployment, {"default": 1, JOB: 3})
        wait_for_text(browser, "#summary", "Head version 1")
        wait_for_text(browser, "#job", "default", JOB)
        find_selector(browser).select_by_visible_text(JOB)
        wait_for_text(browser, "#summary", "Head version 3")
        wait_for_text(browser, "#health", "Healthy")
        assert browser.current_url == f"{url}?job={JOB}"
        assert find_selector(browser).first_selected_option.text == JOB
        browser.find_element(By.ID, "site-name").send_keys("site-1\n")
        wait_for_text(browser, "#participation", "3: counted")
        wait_for_text(browser, "#versions [data-key='3']", "4 sites")
        browser.execute_script("document.querySelector(`#versions [data-key='3']`).click()")
        wait_for_text(browser, "#survivors", "site-4")

        browser.back()
        wait_for_text(browser, "#summary", "Head version 1")
        assert find_selector(browser).first_selected_option.text == "default"

        emulate_phone(browser)
        browser.get(f"{url}?job={MARKUP}")
        wait_for_text(browser, "#alerts", f"has no job='{MARKUP}': expected one of default, {JOB}")
        assert browser.execute_script(LIST_CLIPPED_SCRIPT) == []
        assert len(browser.find_elements(By.TAG_NAME, "img")) == 1
        find_selector(browser).select_by_visible_text("default")
        wait_for_text(browser, "#summary", "Head version 1")
        assert browser.get_log("browser") == []
