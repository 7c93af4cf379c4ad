import os

import pytest

from harness import Cluster, claims_data


def pytest_addoption(parser):
    parser.addoption("--seeds", default="0:150", help="which random workflows to run: SEED or FIRST:END")


def pytest_xdist_auto_num_workers():
    # Each test process keeps a cluster of its own busy.
    return max(2, min(10, len(os.sched_getaffinity(0)) // 3))


def pytest_make_parametrize_id(val):
    return getattr(val, "name", None)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Three workers that many tests share, so every test also shows that the ones before did the cluster no harm."""
    with Cluster(tmp_path_factory.mktemp("cluster"), 3) as cluster:
        yield cluster


@pytest.fixture(scope="session")
def cache(tmp_path_factory, worker_id):
    """A folder that all the test processes of one session share."""
    own = tmp_path_factory.getbasetemp()
    return (own if worker_id == "master" else own.parent) / "cache"


@pytest.fixture(scope="session")
def claims(cache):
    return claims_data(cache, 100_000)
