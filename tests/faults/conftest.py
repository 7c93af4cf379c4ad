import contextlib

import pytest

from .fleet import Fleet
from .network import Namespaces
from .trial import under_load


@pytest.fixture
def load(claims, cache):
    """`with load(fleet) as trial:` runs the block under load, and then checks every promise."""
    return lambda fleet, **options: under_load(fleet, claims, cache, **options)


@pytest.fixture
def fleet(tmp_path):
    return Fleet(tmp_path)


@pytest.fixture
def namespaces():
    if not Namespaces.available():
        pytest.skip("this machine does not allow user and network namespaces, veth and nftables")
    with contextlib.closing(Namespaces()) as network:
        yield network


@pytest.fixture
def cuttable_fleet(tmp_path, namespaces):
    return Fleet(tmp_path, network=namespaces)
