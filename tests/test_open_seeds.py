"""Seeds of the simulator that show an open bug."""

import subprocess

import pytest

from harness import ROOT

SIMULATE = ROOT / "target/release/examples/simulate"
# The first seed of that story.
HEARD_MEMBER = 3_077_000_000


def play(seed):
    if not SIMULATE.exists():
        pytest.skip("`cargo test --release` builds the simulator")
    done = subprocess.run([SIMULATE, str(seed)], capture_output=True, text=True, timeout=120)
    assert done.returncode == 0, done.stdout


@pytest.mark.xfail(strict=False, reason="a known issue: N-catalog-a-lost-machine-keeps-old-files")
@pytest.mark.parametrize("seed", [HEARD_MEMBER, HEARD_MEMBER + 1], ids=["drain", "delete"])
def test_nothing_waits_for_a_lost_member_that_the_recovery_has_heard(seed):
    play(seed)


@pytest.mark.xfail(strict=False, reason="a known issue: N-coordinator-a-run-waits-beside-a-machine-that-is-left-out")
def test_a_run_takes_back_a_machine_that_was_left_out_if_it_cannot_save_without_it():
    play(840586)


@pytest.mark.xfail(strict=False, reason="a known issue: N-catalog-a-recovery-waits-for-a-machine-that-cannot-reach-it")
def test_a_recovery_does_not_wait_for_a_machine_that_only_its_peers_reach():
    play(846085)
