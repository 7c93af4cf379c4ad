# H11: Runs that each fit alone stay paused on an idle cluster

**State:** fixed. **Against:** P46.

**How it showed.** A run that fits its workers is paused for good because other runs were there at the same time. A
workflow finishes on two workers of 512 MiB, as the control shows. Four analysts then submit it at once. Some of the
runs are paused with `too little room`. The others finish, the cluster is idle, and the paused ones stay paused.

**Cause.** The largest run on a full worker is stopped, whether or not it would fit alone. It was then paused until the cluster's
memory grew.

**Fix.** The coordinator asks that worker what other runs hold, or have held in the last 5 s (`runtime/src/neighbours.rs`). If that is a
sixteenth of its memory, and at least 32 MiB, the run goes back to the queue, and from then on asks for its workers' whole memory.
So it takes turns with the large runs, and does not wait for one that never ends. If small runs crowd it out again, it pauses
until they hold half as much.

**Test.** `tests/faults/test_pauses.py::test_a_run_that_lacked_room_beside_others_goes_on_when_they_end`

**Cost.** A run that would not fit alone either is tried once more, and large runs may have to yield to it once. A run that was crowded
out shares its workers with no large run for the rest of its life. Beside small runs that never end and never hold less, it stays
paused, and says so.
