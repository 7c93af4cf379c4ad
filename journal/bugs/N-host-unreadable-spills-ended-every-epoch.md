# N: Spilled rows whose reads hung ended one epoch after another

**State:** fixed. **Against:** P44.

**How it showed.** Reads of spill files hung, and writes did not, on a worker that the run could not do without. The run went through 27
epochs in 21 s with two workers, and 50 with three such workers. It said `running`, and never named the stall.

**Cause.** Each kind of call is judged apart. So the worker went on spilling rows that it would refuse to read back.

**Fix.** While reads of spilled rows are stalled, nothing more is spilled. The run pauses, names the disk, and goes on when that answers.

**Test.** `tests/faults/test_stalled_disks.py::test_a_run_pauses_if_a_worker_that_it_needs_cannot_read_back_what_it_spills`.

**Cost.** None while the disk answers.
