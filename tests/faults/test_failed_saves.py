"""What is left of a file that too few machines have taken."""

import pytest

from harness import wait_for

from .fleet import Fleet
from .test_upgrades import feed, workflow


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/R2-N-core-a-failed-save-leaves-a-small-file.md"
)
def test_a_failed_stream_leaves_no_file_that_its_record_does_not_name(tmp_path):
    with Fleet(tmp_path, 2, members=1, threads=1) as fleet:
        sound, flaky = fleet.workers
        feed(fleet, 1)
        failing = workflow(fleet, "length(code) / (1 - $iteration)")
        fleet.wait_for_phase(fleet.submit(failing, tmp_path / "data", "--id", "first"), "failed")
        (folder,) = flaky.dir.glob("*/first@*")
        # No file of the second run can be written there.
        folder.with_name(folder.name.replace("first", "second")).touch()
        fleet.wait_for_phase(fleet.submit(failing, tmp_path / "data", "--id", "second"), "failed")
        wait_for("the digests to go", lambda: not list(sound.dir.glob("*/second@*/0-0-1-*")), 10)
