"""The output depends on the workflow and its input alone: not on the workers, the files or the plan."""

import pytest

import oracle
from harness import Cluster, load_cases

CASES = load_cases("sql", "loop", "rules", "inputs")
SENSITIVE = ("float", "ties", "k_means", "many_groups", "window", "with_state", "carry_update", "values", "nothing")

LAYOUTS = {
    2: {"files": 1},
    5: {"files": 23, "use_dictionary": False, "compression": "zstd"},
    11: {"files": 2, "row_group_size": 777, "compression": "none"},
    20: {"files": 7, "write_statistics": False, "data_page_version": "2.0"},
}


def assert_same_as_on(usual, cluster, cases, folder, **layout):
    for case in cases:
        here = folder / case.name
        usual.run(*case.write(here / "usual"), here / "want")
        cluster.run(*case.write(here / "other", **layout), here / "got")
        oracle.compare(here / "want", here / "got", exact=True)


@pytest.mark.parametrize("workers", LAYOUTS)
def test_same_bits_on_other_workers_and_files(workers, cluster, tmp_path):
    cases = [case for case in CASES if any(word in case.name for word in SENSITIVE)]
    with Cluster(tmp_path / "cluster", workers) as other:
        assert_same_as_on(cluster, other, cases, tmp_path, **LAYOUTS[workers])


@pytest.mark.parametrize("strategy", ["shuffle", "1", "2"])
def test_same_bits_with_other_plans(strategy, cluster, tmp_path):
    """Small tables would never be shuffled otherwise. A number makes the planner choose at random, from that seed."""
    with Cluster(tmp_path / "cluster", 4, BATON_STRATEGY=strategy) as other:
        assert_same_as_on(cluster, other, CASES, tmp_path)
