"""The console shows the version that was asked for or says why not, and calls nothing current that is not."""

import json
import re

import pytest
from playwright.sync_api import expect

from harness import Cluster
from harness.browser import address, answers_held_back, card, enter, finished, growing_rules, submit
from harness.experiments import CASE, answers
from harness.feed import FedRun

pytest_plugins = ["harness.browser"]

COUNTING = {
    "state": {
        "rules": {
            "start": "SELECT 1 AS rule_id, 'true' AS predicate, 1 AS weight",
            "next": "SELECT rule_id, predicate, weight + 1 FROM rules",
        }
    },
    "steps": {"s": "SELECT weight AS id FROM rules"},
    "sinks": {"s": {"from": "s"}},
}


def expect_every_tab_to_refuse(page, cluster, run, version, words):
    for tab in ("state?version", "rules?from", "queue?why=1&version", "preview?step=s&version", "change?version"):
        page.goto("about:blank")
        page.goto(address(cluster, f"runs/{run}/{tab}={version}"))
        expect(page.locator("#view .bad")).to_contain_text(words)
        expect(page.locator("#view").locator("table, textarea, aside")).to_have_count(0)


def test_a_comparison_follows_its_runs_and_names_their_versions(page, cluster, tmp_path):
    run = FedRun(cluster, tmp_path, case=CASE)
    run.advance(4)
    cluster.wait_for_version(fork := cluster.command("fork", run.id, "--at", 2).stdout.strip(), 4)
    cluster.command("pause", fork)
    cluster.wait_for_phase(fork, "paused")
    run.advance(run.last)
    page.goto(address(cluster, f"runs/{fork}/compare"))
    differences = card(page, "Differences")
    expect(differences).to_contain_text(f"From version 24 of {run.id} to version 4 of {fork}")
    changes = [it["change"] for it in answers(cluster, "diff", run.id, fork, "queue", "--key", "id")]
    assert changes
    expect(differences.locator(".pill")).to_have_text(changes)
    cluster.command("resume", fork)
    expect(differences).to_contain_text(f"to version 24 of {fork} · 0 entered · 0 left · 0 changed")
    expect(card(page, "Runs").locator(".pill")).to_have_text(["finished"] * 2)


def test_no_version_stands_in_for_one_that_retain_has_let_go(page, cluster, tmp_path):
    run = submit(cluster, tmp_path, 1_000_000, retain={"versions": 20}, **COUNTING)
    cluster.wait_for_status(run, "version 18 to go", lambda status: status["oldest_version"] > 18)
    cluster.command("cancel", run)
    for version in (1, 18):
        expect_every_tab_to_refuse(page, cluster, run, version, f"no longer retains version {version};")


def test_no_version_stands_in_for_one_that_a_run_never_had(page, cluster, tmp_path):
    run = cluster.command("fork", finished(cluster, tmp_path, 9, **COUNTING), "--at", 5).stdout.strip()
    cluster.wait_for_phase(run, "finished")
    for version, words in [(4, "has not saved version 4"), (10, "has not saved version 10"), ("7x", "whole number")]:
        expect_every_tab_to_refuse(page, cluster, run, version, words)


def test_the_version_in_which_a_run_failed_is_previewed(page, cluster, tmp_path):
    steps = {"n": "SELECT $iteration AS id", "s": "SELECT 1 // (7 - id) AS id FROM n"}
    cluster.wait_for_phase(run := submit(cluster, tmp_path, 9, steps=steps, sinks={"s": {"from": "s"}}), "failed")
    page.goto(address(cluster, f"runs/{run}/preview?step=n"))
    enter(page.get_by_label("Version", exact=True), 7)
    expect(page.locator("td.number")).to_have_text("7")


@pytest.mark.parametrize("tab", ["preview", "change"])
def test_versions_that_are_saved_later_can_be_chosen(tab, page, cluster, tmp_path):
    run = FedRun(cluster, tmp_path)
    run.advance(2)
    page.goto(address(cluster, f"runs/{run.id}/{tab}"))
    expect(page.get_by_label("Version", exact=True)).to_have_value("2")
    run.feed(run.last)
    expect(page.locator("h1 .pill")).to_have_text("finished")
    page.get_by_role("button", name="Newest").click()
    expect(page.get_by_label("Version", exact=True)).to_have_value(str(run.last))


def test_a_version_that_was_still_to_come_is_shown_once_it_is_saved(page, cluster, tmp_path):
    run = FedRun(cluster, tmp_path)
    run.advance(2)
    page.goto(address(cluster, f"runs/{run.id}/state?version=4"))
    expect(page.locator("#view .bad")).to_contain_text("has not saved version 4")
    run.feed(run.last)
    expect(card(page, "knob").locator(".caption")).to_contain_text("version 4:")


def test_a_version_is_typed_while_others_are_saved(page, cluster, tmp_path):
    run = FedRun(cluster, tmp_path, case=CASE)
    run.advance(15)
    page.goto(address(cluster, f"runs/{run.id}/state"))
    page.get_by_label("Tables of version").press("Control+a")
    for saved, key in [(16, "1"), (17, "2"), (run.last, "Enter")]:
        run.feed(saved)
        expect(card(page, "knob")).to_contain_text(f"versions 1 to {saved}")
        page.keyboard.press(key)
    expect(card(page, "knob").locator(".caption")).to_contain_text("version 12:")


@pytest.mark.parametrize("tab", ["state", "queue"])
def test_the_version_that_was_just_typed_is_downloaded(tab, page, cluster, tmp_path):
    page.goto(address(cluster, f"runs/{growing_rules(cluster, tmp_path, 1)}/{tab}"))
    page.get_by_role("spinbutton").fill("7")
    with page.expect_download() as download, answers_held_back(page, "**/v1/**"):
        page.get_by_role("button", name="Download").click()
    assert download.value.path().read_text().splitlines()[1].startswith("7,")


def test_a_download_that_is_refused_says_why(page, cluster, tmp_path):
    # In CSV each quote takes two bytes. The listing has only the first rows, which are short.
    start = """SELECT value AS n, repeat('"', CASE WHEN value < 500 THEN 1 ELSE 90000 END) AS s FROM range(600)"""
    page.goto(address(cluster, f"runs/{finished(cluster, tmp_path, 1, state={'t': {'start': start}})}/state"))
    page.get_by_role("button", name="Download").click()
    expect(page.get_by_role("alert")).to_contain_text("was not downloaded: this table is over 16 MiB")


def test_a_run_that_a_search_has_found_is_seen_to_end(page, tmp_path):
    with Cluster(tmp_path / "cluster", 2) as cluster:
        run = FedRun(cluster, tmp_path)
        run.advance(1)
        (file := tmp_path / "small.yaml").write_text(json.dumps({"params": {"n": 0}, "loop": {"iterations": 1}}))
        values = ",".join(map(str, range(201)))
        cluster.command("sweep", file, "--data", tmp_path, "--set", f"n={values}")
        page.goto(address(cluster))
        with page.expect_response(re.compile(r"/v1/runs\??$")):
            page.get_by_label("Search").fill(run.id)
        expect(card(page, "Runs").locator(".pill")).to_have_text("running")
        run.feed(run.last)
        expect(card(page, "Runs").locator(".pill")).to_have_text("finished")
