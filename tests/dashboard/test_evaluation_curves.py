"""The results of `evaluate_every`, from real sites to the page in Chromium."""

import contextlib
import subprocess

from secagg.dashboard.evaluations import _create_overview, _Outcome
from secagg.simulation.nodes.local_cluster import LocalCluster
from tests.dashboard.test_page import (
    LIST_CLIPPED_SCRIPT,
    MARKUP,
    assert_page_is_clean,
    emulate_phone,
    wait_for_text,
)
from tests.support.browser import open_browser
from tests.support.commands import COMMAND, run_command
from tests.support.federations import create_small_federation
from tests.support.replica_group import wait_until

SITE_SOURCE = f"""
from secagg import Ratio, TrainResult

def train(model, context):
    return TrainResult({{"weight": model["weight"] + 1}}, 1)

def evaluate(model, context):
    assert context.version < 6
    metrics = {{"wape": Ratio(1, model["weight"][0]), "undefined": Ratio(1, 0), "array": [1, 2]}}
    return metrics | {{{MARKUP!r}: 7}}
"""
COUNT_POINTS_SCRIPT = """
return [...document.querySelectorAll('#evaluations polyline')].map((item) => item.points.length);
"""


def test_page_plots_scheduled_evaluations_and_names_a_failure(tmp_path, start_dashboard):
    settings = {"back_to_back": True, "round_seconds": 60, "max_versions": 2, "evaluate_every": 2}
    federation = create_small_federation(tmp_path / "federation", 3, settings=settings)
    (tmp_path / "store.py").write_text(SITE_SOURCE, "utf-8")
    command = [*COMMAND, "site", "run", "--trainer=store:train", "--evaluator=store:evaluate"]
    with contextlib.ExitStack() as stack:
        stack.enter_context(LocalCluster(federation.path)).start_all_nodes()
        url, _ = start_dashboard(federation.path)
        (browser := stack.enter_context(open_browser())).get(url)
        wait_for_text(browser, "#evaluations", "No scheduled evaluation has ended yet")
        for site_id in federation.site_ids:
            path = federation.get_site_directory(site_id).path
            stack.callback(
                stack.enter_context(subprocess.Popen([*command, path], cwd=tmp_path)).kill
            )

        wait_for_text(browser, "#evaluations", "wape 0.5000 version 2", f"{MARKUP} 21.00 version 2")
        run_command("settings", "set", federation.path, "max_versions=4")
        wait_for_text(browser, "#evaluations", "wape 0.2500 version 4", "version 4 counted 3 sites")
        run_command("settings", "set", federation.path, "max_versions=6")
        wait_for_text(browser, "#evaluations", "version 6 failed", "whose function failed")

        assert browser.execute_script(COUNT_POINTS_SCRIPT) == [2, 2]
        wait_for_text(browser, "#evaluations", "not drawn: array, undefined", "1 failed evaluation")
        wait_for_text(browser, "#alerts", "the latest scheduled evaluation failed")
        run_command("evaluate", federation.path, "--version", 1)
        wait_for_text(browser, "#evaluations", "wape (secagg evaluate) 1.000 version 1")
        emulate_phone(browser)
        wait_until(lambda: browser.execute_script(LIST_CLIPPED_SCRIPT) == [], "nothing is clipped")
        assert_page_is_clean(browser, url)


def test_each_of_a_thousand_evaluations_has_its_own_point():
    outcomes = [_Outcome(version, b"", 3, None, {"wape": version}) for version in range(1000)]

    overview = _create_overview(outcomes)

    assert overview.curves[0].points == [[version] * 5 for version in range(1000)]
    assert overview.notes == []
