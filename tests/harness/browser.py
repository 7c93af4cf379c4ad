"""Chromium, for the tests of the console. Any error in a page fails its test.

They import it before pytest loads it as a plugin, hence PYTEST_DONT_REWRITE.
"""

import contextlib
import json
import os
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from .command import TIMEOUT_S

expect.set_options(timeout=TIMEOUT_S * 1000)

QUIET = "--disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update"


@pytest.fixture(scope="module")
def browser():
    path = os.environ.get("CHROMIUM") or shutil.which("chromium") or shutil.which("chromium-browser")
    assert path, "run scripts/setup, or set CHROMIUM to a browser's path"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path, args=QUIET.split())


@pytest.fixture
def page(browser):
    context = browser.new_context(viewport={"width": 1440, "height": 900}, ignore_https_errors=True)
    context.set_default_timeout(TIMEOUT_S * 1000)
    page, problems = context.new_page(), []
    page.on("pageerror", lambda error: problems.append(error.stack))
    page.on("console", lambda line: "Content Security Policy" in line.text and problems.append(line.text))
    page.on("request", lambda request: "//127.0.0.1:" in request.url or problems.append(request.url))
    yield page
    context.close()
    assert not problems, problems


def address(cluster, place="", scheme="http"):
    return f"{scheme}://{cluster.nodes('worker')[0]['address']}/#/{place}"


def card(page, title):
    return page.locator("section.card", has=page.get_by_role("heading", name=title, exact=True))


def cells(rows):
    return [[cell.strip() for cell in row.split("\t") if cell.strip()] for row in rows.all_inner_texts()]


def show_queue(page, cluster, folder, query):
    workflow = {"loop": {"iterations": 1}, "steps": {"s": query}, "sinks": {"s": {"from": "s"}}}
    (folder / "queue.yaml").write_text(json.dumps(workflow))
    run = cluster.submit(folder / "queue.yaml", folder)
    cluster.wait_for_phase(run, "finished")
    page.goto(address(cluster, f"runs/{run}/queue"))


def growing_rules(cluster, folder, rules):
    """A run of 40 versions. Each has so many rules, of which three are new, whose weight is the version."""
    start = f"SELECT value AS rule_id, 'true' AS predicate, 1 AS weight FROM range({rules})"
    state = {"rules": {"start": start, "next": "SELECT rule_id + 3, predicate, weight + 1 FROM rules"}}
    steps = {"s": f"SELECT {rules} + $iteration AS claim_id"}
    workflow = {"loop": {"iterations": 40}, "state": state, "steps": steps, "sinks": {"s": {"from": "s"}}}
    (folder / "growing.yaml").write_text(json.dumps(workflow))
    cluster.wait_for_phase(run := cluster.submit(folder / "growing.yaml", folder), "finished")
    return run


@contextlib.contextmanager
def answers_held_back(page, pattern):
    held, is_holding = [], True
    page.route(pattern, lambda route: held.append(route) if is_holding else route.continue_())
    yield
    is_holding = False
    for route in held:
        route.continue_()


def submit(cluster, folder, iterations, *options, **workflow):
    (folder / "workflow.yaml").write_text(json.dumps({"loop": {"iterations": iterations}, **workflow}))
    return cluster.submit(folder / "workflow.yaml", folder, *options)


def finished(cluster, *arguments, **workflow):
    cluster.wait_for_phase(run := submit(cluster, *arguments, **workflow), "finished")
    return run


def enter(box, text):
    box.fill(str(text))
    box.press("Enter")
