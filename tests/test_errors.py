"""Whether a run fails, and in which iteration, is what docs/workflows.md says, by every plan.

To replay a random workflow: `pytest tests/test_errors.py --seeds SEED`.
"""

import re

import pytest

import oracle
from generator import Hazardous, Pipelines, Queries, Queues, random_case
from harness import Case, Cluster, load_cases

SHAPES = [Queries, Pipelines, Queries, Queues]


def pytest_generate_tests(metafunc):
    if "seed" in metafunc.fixturenames:
        first, _, end = metafunc.config.getoption("seeds").partition(":")
        metafunc.parametrize("seed", range(int(first), int(end or int(first) + 1), 3))


@pytest.fixture
def check_every_way(cluster, other_ways, tmp_path):
    """Runs a case by every plan, compares each outcome with the interpreter's, and returns that."""

    def check(case, **layout):
        workflow, data = case.write(tmp_path, **layout)
        want = oracle.interpret(case.workflow, data)
        clusters = {"usual": cluster} | other_ways
        runs = {name: way.submit(workflow, data) for name, way in clusters.items()}
        for name, way in clusters.items():
            way.command("results", runs[name], "--out", tmp_path / name, "--follow", check=False)
            status = way.status(runs[name])
            fails_at = (status["saved_version"] or 0) + 1 if status["phase"] == "failed" else None
            assert status["phase"] in ("finished", "failed"), f"{name}: {status}"
            assert fails_at == want.fails_at, f"{name}: {status['reason']}"
            assert all(re.search(pattern, status["reason"], re.IGNORECASE) for pattern in case.mentions), status
            want.check(tmp_path / name)
        return want

    return check


@pytest.mark.parametrize("case", load_cases("errors"))
def test_case(case, check_every_way):
    assert check_every_way(case).fails_at == case.fails_at


def test_random_workflow_with_failing_rows(seed, check_every_way):
    case = Case.parse(f"hazardous/{seed}", random_case(seed, SHAPES[seed % len(SHAPES)], Hazardous))
    print(case.workflow)
    check_every_way(case, files=1 + seed % 5)


@pytest.fixture(scope="module")
def tracking(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("tracking"), 2, BATON_TRACK_ERRORS="true") as cluster:
        yield cluster


@pytest.mark.parametrize("case", load_cases("sql", "rules"))
def test_tracking_errors_changes_no_answer(case, tracking, tmp_path):
    """One error anywhere gives a run the plan that tracks them, so that plan must be able to run all SQL."""
    workflow, data = case.write(tmp_path)
    tracking.run(workflow, data, tmp_path / "got")
    case.check(case.answer(data, tmp_path / "want"), tmp_path / "got")
