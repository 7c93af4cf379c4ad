import contextlib

import pytest

from .fleet import Fleet
from .network import Namespaces
from .trial import HERE, under_load


@pytest.fixture(autouse=True)
def spare_machines(request, monkeypatch):
    if request.node.get_closest_marker("two_survivors"):
        monkeypatch.setenv("BATON_SPARE_MACHINES", "0")


@pytest.fixture
def load(claims, cache):
    """`with load(fleet) as trial:` runs the block under load, and then checks every promise."""
    return lambda fleet, **options: under_load(fleet, claims, cache, **options)


@pytest.fixture
def fleet(tmp_path):
    return Fleet(tmp_path)


@pytest.fixture
def endless(tmp_path):
    """A workflow that is always saving, and that outlasts the test."""
    path = tmp_path / "endless.yaml"
    path.write_text((HERE / "witness.yaml").read_text().replace("iterations: 300", "iterations: 1000000"))
    return path


@pytest.fixture
def namespaces():
    if not Namespaces.available():
        pytest.skip("this machine does not allow user and network namespaces, veth and nftables")
    with contextlib.closing(Namespaces()) as network:
        yield network


@pytest.fixture
def cuttable_fleet(tmp_path, namespaces):
    return Fleet(tmp_path, network=namespaces)
