"""Seeds of the simulator that show an open bug. One may pass once a change of the engine gives it another history."""

import subprocess

import pytest

from harness import ROOT

SIMULATE = ROOT / "target/release/examples/simulate"


def known(seed, bug):
    return pytest.param(seed, marks=pytest.mark.xfail(strict=False, reason=f"a known issue: {bug}"))


@pytest.mark.parametrize(
    "seed",
    [
        known(829899, "N-inputs-a-replay-waits-for-a-majority-in-silence"),
    ],
)
def test_a_seed_keeps_every_promise(seed):
    if not SIMULATE.exists():
        pytest.skip("`cargo test --release` builds the simulator")
    done = subprocess.run([SIMULATE, str(seed)], capture_output=True, text=True, timeout=120)
    assert done.returncode == 0, done.stdout
