# N: A draining worker that takes a submission takes away the vote of its whole machine

**State:** fixed. **Against:** P2, P58, P62.

**How it showed.** One of two machines had a store that lacked a file. The other had two workers, of which one had been drained. That one took a submission.
The run finished over the lagging store, and counted two rows of three. So it was with two lagging machines of four. With no drain the submission is refused, as
the machines see different files. So it was at 66be8e8, drain or not.

**Cause.** It came with two fixes. Since [the first](N-inputs-the-asker-tipped-the-vote.md), an asker that drains has no vote. But workers drain, and machines vote.
The asker never asks another worker of its own machine, so that machine is left out although it stays. Since [the second](N-inputs-a-drained-asker-raised-the-majority.md)
it is not counted either, so the other machine of two decides alone.

**Fix.** The asker votes for its machine while any worker there neither drains nor is gone (`has_own_vote` in `inputs/src/pin.rs`).

**Test.** `tests/faults/test_majorities.py::test_a_machine_keeps_its_vote_if_only_the_worker_that_takes_the_submission_drains`.

**Cost.** None.

**Attempts that failed.** None.
