# N-inputs-a-second-shared-store: Machines that share a second, lagging store are believed while all others are down

**State:** open. **Against:** P2, P58, P60, P62.

**How it showed.** Two of five machines shared a store that lacked a batch's file, and the other three were down. The
run finished without the file's rows. Five such machines also won in a fleet of ten or more if they answered first.

**Cause.** Where all who answer see the very same files, `inputs/src/tally.rs` took that for the fleet's one store, and
did not wait for a majority.

**Fix, while the others are up.** The limit of five is gone. More than half of all machines must agree, unless all the
others are down or cannot look.
A submission [no longer takes machines that are up for down](N-inputs-machines-that-were-up-counted-as-down.md).

**Fix, for a run that is under way.** A submission notes the inode and the time of creation of each stream's folder, if all the machines
that decided on its first batch see that very folder. Two machines are enough for a later batch only if they see it too. Otherwise
the run waits for most machines, says so, and goes on when they are back or forgotten.

**Why the rest is open.** What is left is a run that is submitted while the others are down, and a replica that keeps inodes and times.
No rule can be right in both of these fleets of five, in each of which three machines are down. In the first, all share one store,
and the run must be accepted and go on. In the second, the two that are up have been given a mount of their own. They get the same
listings and the same silence in both, so they must decide alike. Only an operator could tell the two fleets apart, and there is no
setting for that.

An independent check refuted this argument for runs that are under way, and confirmed it for this case. It weighed these rules:

- A submission needs most machines. That would end the wrong answer, but a fleet on one store would take no new run while half of it is
  down. The promises draw that line at two machines.
- Earlier submissions vouch for a store. That says nothing of a data root that is named for the first time, as in the test.
- Each machine lists its mounts when it joins. A link or a later mount decides where a root leads, and a machine that is down cannot say.

**Test.** `machines_that_share_a_second_store_do_not_win_by_answering_first` in `tally.rs`;
`tests/faults/test_inputs.py::test_five_machines_that_share_a_partial_store_do_not_outvote_six_by_answering_first`;
`tests/faults/test_inputs.py::test_two_machines_go_on_alone_only_on_the_store_that_most_had_at_submission`;
`tests/faults/test_inputs.py::test_two_machines_that_see_a_batch_empty_do_not_outvote_three_that_are_down[1]`, which is
expected to fail.

**Cost.** In a fleet of ten or more, half of the machines and four more are asked to list each input and each batch in a
folder, where at most eight were. If half of them are down and not forgotten, all are asked, which can add 0.2 s to a
batch, as in a small fleet. Nothing changes for a smaller fleet, or for a bucket. The time has not been measured.
A stream waits for most machines if its folder has been made anew since the submission, or if a machine with a copy of its own had a part
in that vote. The stored form of a submission and a message between workers have changed.
