"""Random workflows agree with the oracle. To replay one: `pytest tests/test_random.py --seeds SEED`."""

from generator import Pipelines, Queues, random_case, random_names, random_ranges, random_scoring
from harness import Case


def pytest_generate_tests(metafunc):
    first, _, end = metafunc.config.getoption("seeds").partition(":")
    step = (
        3 if metafunc.function in (test_random_queue, test_random_scoring, test_random_names, test_random_ranges) else 1
    )
    metafunc.parametrize("seed", range(int(first), int(end or int(first) + 1), step))


def test_random_workflow(seed, run_every_way, tmp_path):
    check(Case.parse(f"random/{seed}", random_case(seed)), seed, run_every_way, tmp_path)


def test_random_pipeline(seed, run_every_way, tmp_path):
    check(Case.parse(f"pipeline/{seed}", random_case(seed, Pipelines)), seed, run_every_way, tmp_path)


def test_random_queue(seed, run_every_way, tmp_path):
    check(Case.parse(f"queue/{seed}", random_case(seed, Queues)), seed, run_every_way, tmp_path)


def test_random_scoring(seed, run_every_way, tmp_path):
    check(Case.parse(f"scoring/{seed}", random_scoring(seed)), seed, run_every_way, tmp_path)


def test_random_ranges(seed, run_every_way, tmp_path):
    check(Case.parse(f"ranges/{seed}", random_ranges(seed)), seed, run_every_way, tmp_path)


def test_random_names(seed, cluster, tmp_path):
    """What a name means does not depend on the plan, so one run is enough."""
    case = Case.parse(f"names/{seed}", random_names(seed))
    workflow, data = case.write(tmp_path)
    print(case.workflow)
    cluster.run(workflow, data, tmp_path / "got")
    case.check(case.answer(data, tmp_path / "want"), tmp_path / "got")


def check(case, seed, run_every_way, tmp_path):
    workflow, data = case.write(tmp_path, files=1 + seed % 5)
    print(case.workflow)
    case.check(case.answer(data, tmp_path / "want"), run_every_way(workflow, data))
