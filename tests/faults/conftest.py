import contextlib
import subprocess
from pathlib import Path

import pytest

from harness.data import made_once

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


@pytest.fixture(scope="session")
def stallable_disks(cache):
    """The variables with which a fleet's `stall_disk` works."""

    def compile_into(folder):
        folder.mkdir()
        source = Path(__file__).with_name("stall_fsync.c")
        subprocess.run(["cc", "-shared", "-fPIC", source, "-o", folder / "stall_fsync.so"], check=True)

    return {"LD_PRELOAD": str(made_once(cache / "preload", compile_into) / "stall_fsync.so")}
