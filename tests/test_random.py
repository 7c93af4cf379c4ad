"""Random workflows agree with the oracle. To replay one: `pytest tests/test_random.py --seeds SEED`."""

from generator import random_case
from harness import Case


def pytest_generate_tests(metafunc):
    first, _, end = metafunc.config.getoption("seeds").partition(":")
    metafunc.parametrize("seed", range(int(first), int(end or int(first) + 1)))


def test_random_workflow(seed, cluster, tmp_path):
    case = Case.parse(f"random/{seed}", random_case(seed))
    workflow, data = case.write(tmp_path, files=1 + seed % 5)
    print(case.workflow)
    want = case.answer(data, tmp_path / "want")
    cluster.run(workflow, data, tmp_path / "got")
    case.check(want, tmp_path / "got")
