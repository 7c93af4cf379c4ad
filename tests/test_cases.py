"""The small workflows in cases/: each gives the oracle's answer, is refused, or fails at the right iteration."""

import re

import pytest

from harness import baton, load_cases


def assert_mentions(case, message):
    # A terminal report may wrap a long line and draw a gutter beside it.
    flat = re.sub(r"[\s│|]+", " ", message)
    for pattern in case.mentions:
        assert re.search(pattern, flat, re.IGNORECASE), f"no {pattern!r} in:\n{message}"


@pytest.mark.parametrize("case", load_cases("sql", "loop", "rules", "inputs"))
def test_answer(case, run_every_way, tmp_path):
    workflow, data = case.write(tmp_path)
    case.check(case.answer(data, tmp_path / "want"), run_every_way(workflow, data))


@pytest.mark.parametrize("case", load_cases("refused"))
def test_refused_before_anything_runs(case, cluster, tmp_path):
    workflow, data = case.write(tmp_path)
    checked = baton("check", workflow, "--data", data, check=False)
    assert checked.returncode != 0, "check accepts it"
    for line in case.lines_with_mistakes():
        assert re.search(rf"(\.yaml:|line ){line}\b", checked.output), f"line {line} is not named:\n{checked.output}"
    # The report quotes the workflow, and the cause must be in Baton's own words.
    words = checked.output.replace(str(tmp_path), "")
    for line in sorted(case.workflow.splitlines(), key=len, reverse=True):
        words = re.sub(rf"{re.escape(line.strip())}$", "", words, flags=re.MULTILINE)
    assert_mentions(case, words)

    run = re.sub(r"\W", "-", case.name)
    assert cluster.command("submit", workflow, "--data", data, "--id", run, check=False).returncode != 0
    assert cluster.command("status", run, check=False).returncode != 0, "a refused workflow left a run behind"


@pytest.mark.parametrize("case", load_cases("failing"))
def test_failure_releases_exactly_the_versions_before_it(case, cluster, tmp_path):
    workflow, data = case.write(tmp_path)
    run = cluster.submit(workflow, data)
    status = cluster.wait_for_phase(run, "failed")
    assert (status["saved_version"] or 0) == case.fails_at - 1, status
    assert_mentions(case, status["reason"])
    cluster.command("results", run, "--out", tmp_path / "got", check=False)
    case.check(case.answer(data, tmp_path / "want"), tmp_path / "got")
