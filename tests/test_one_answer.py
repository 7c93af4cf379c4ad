"""The output depends on the workflow and its input alone: not on the workers or the files."""

import pytest

import oracle
from harness import Cluster, load_cases

SENSITIVE = ("float", "ties", "k_means", "many_groups", "window", "with_state", "carry_update", "values", "nothing")
CASES = [case for case in load_cases("sql", "loop") if any(word in case.name for word in SENSITIVE)]

LAYOUTS = {
    2: {"files": 1},
    5: {"files": 23, "use_dictionary": False, "compression": "zstd"},
    11: {"files": 2, "row_group_size": 777, "compression": "none"},
    20: {"files": 7, "write_statistics": False, "data_page_version": "2.0"},
}


@pytest.mark.parametrize("workers", LAYOUTS)
def test_same_bits_on_other_workers_and_files(workers, cluster, tmp_path):
    with Cluster(tmp_path / "cluster", workers) as other:
        for case in CASES:
            here = tmp_path / case.name
            cluster.run(*case.write(here / "usual"), here / "want")
            other.run(*case.write(here / "other", **LAYOUTS[workers]), here / "got")
            oracle.compare(here / "want", here / "got", exact=True)
