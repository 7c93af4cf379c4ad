"""Seeds of the simulator that show an open bug."""

import subprocess

import pytest

from harness import ROOT

SIMULATE = ROOT / "target/release/examples/simulate"
# The first seeds of those stories.
HEARD_MEMBER = 3_078_000_000
UNJOINED_BLANK = 3_081_000_000
CANCELLED_FAILURE = 3_102_000_000


def play(seed):
    done = subprocess.run([SIMULATE, str(seed)], capture_output=True, text=True, timeout=120)
    assert done.returncode == 0, done.stdout


@pytest.mark.parametrize("seed", [HEARD_MEMBER, HEARD_MEMBER + 1], ids=["drain", "delete"])
def test_nothing_waits_for_a_lost_member_that_the_recovery_has_heard(seed):
    play(seed)


def test_a_recovery_does_not_wait_for_a_worker_that_has_neither_its_disk_nor_the_catalog():
    play(UNJOINED_BLANK)


def test_two_machines_take_a_later_batch_once_the_lost_half_is_forgotten():
    play(945368)


def test_workers_with_empty_disks_do_not_wait_for_those_that_are_gone():
    play(945477)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/R2-N-core-a-failed-save-leaves-a-small-file.md"
)
def test_a_stream_that_is_cancelled_as_it_fails_leaves_no_file():
    for seed in range(CANCELLED_FAILURE, CANCELLED_FAILURE + 8):
        play(seed)
