# N-inputs-a-second-shared-store: Machines that share a second, lagging store are believed while all others are down

**State:** fixed. **Against:** P2, P58, P60, P62.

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

**Fix, for a submission.** Two machines cannot tell from what they see whether the three that are down share their store. So they
no longer decide without evidence.

- The submission is refused, with a reason that names `baton forget`.
- The evidence is an earlier vote in which most machines saw the very same files, with the same inodes and times
  (`inputs/src/sightings.rs`). It is of one input, so a mount below the data root is covered. It counts only while those machines
  are most of the fleet. Each machine is told of it, and keeps the latest 256 in memory.
  [A later fix](N-inputs-a-submission-believed-an-old-store.md) has removed that evidence, so a submission always needs most machines.
- A stream's run waits for its batches anyway. So two machines may take a submission over streams. Its first iteration waits until most
  machines have confirmed the first batch, and fails if they see another (`coordinator/src/streams.rs`).

[Exactly half of the machines](N-inputs-half-of-the-machines-on-a-second-store.md) were still believed, until a later fix. A replica that keeps inodes and
times is taken for the store itself. So is a store that most machines have left since the last vote, while they are down.

**Test.** `machines_that_share_a_second_store_do_not_win_by_answering_first` in `tally.rs`;
in `tests/faults/test_inputs.py`, `test_five_machines_that_share_a_partial_store_do_not_outvote_six_by_answering_first`,
`test_a_first_batch_that_only_two_machines_have_seen_is_not_read_if_most_see_another` and the four that begin with `test_two_machines`.
One test in `test_mounts.py` had two of five machines run on files that no others had seen, to prepare its scene. That is this bug,
so it now has all five run first. The simulator's operator now forgets lost machines if submissions are refused and no majority is left.

**Cost.** In a fleet of ten or more, half of the machines and four more are asked to list each input and each batch in a
folder, where at most eight were. If half of them are down and not forgotten, all are asked, which can add 0.2 s to a
batch, as in a small fleet. Nothing changes for a smaller fleet, or for a bucket. The time has not been measured.
A stream waits for most machines if its folder has been made anew since the submission, or if a machine with a copy of its own had a part
in that vote. The stored form of a submission and messages between workers have changed.

While most machines are down and not forgotten, a fleet on one store takes no run over files that are new or changed, or that it has
not voted on since the machine that is asked last started. A stream that is submitted then needs most machines for all of its
batches, and its first batch is read whole, twice. A vote that brings news costs one more message to each machine.

**Attempts that failed.** For a while the rule was kept for submissions, as the alternative costs availability. Having each machine list
its mounts when it joins would not do: a link or a later mount decides where a root leads.
