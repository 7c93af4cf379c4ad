"""Random workflows agree with the oracle. To replay one: `pytest tests/test_random.py --seeds SEED`."""

from generator import Pipelines, random_case
from harness import Case


def pytest_generate_tests(metafunc):
    first, _, end = metafunc.config.getoption("seeds").partition(":")
    metafunc.parametrize("seed", range(int(first), int(end or int(first) + 1)))


def test_random_workflow(seed, cluster, tmp_path):
    check(Case.parse(f"random/{seed}", random_case(seed)), seed, cluster, tmp_path)


def test_random_pipeline(seed, cluster, tmp_path):
    check(Case.parse(f"pipeline/{seed}", random_case(seed, Pipelines)), seed, cluster, tmp_path)


def check(case, seed, cluster, tmp_path):
    workflow, data = case.write(tmp_path, files=1 + seed % 5)
    print(case.workflow)
    want = case.answer(data, tmp_path / "want")
    cluster.run(workflow, data, tmp_path / "got")
    case.check(want, tmp_path / "got")
