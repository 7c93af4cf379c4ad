# H12: a large state table took a worker far past its memory budget

**State:** fixed, and open for the rest of K33. **Found by:** the round's opening check of the core.

**How it showed.** A state of 45 MiB took a worker with a budget of 256 MiB to 600, before the run was paused. With 1 GiB it came to
1,241, and was paused too.

**Cause.** The state was copied where no check could refuse it: into each worker's `Open`, by each decoding, and into a checkpoint's
files, eight of which were written at once. And the loop ran ahead by 128 MiB of unsaved states, whatever the budget.

**Fix.** `Open`s and unwritten files share the state's bytes. Encoding, sending, decoding and digesting it first ask for room. What is
unsaved, and what is being written, may each take a sixteenth of the coordinator's budget. The first run peaks at 345 MiB and is
paused, and the second at 996 and finishes. Messages and files have the same bytes as before.

**Test.** `tests/test_large_states.py`. Its `test_so_does_a_worker_with_a_far_smaller_budget_than_its_coordinators` is expected to fail.

**Cost.** A coordinator with under 2 GiB lets a run with large states or outputs get less far ahead of its checkpoints.

**What is left of K33.** A message is received before anything can refuse it, so a worker with a far smaller budget than its
coordinator's can pass it by twice a state. [One allocation between two checks](../counting-memory.md#what-is-left) cannot be refused either.

**It came back by another way.** Once the run got as far as saving version 1, which it did in 7 of 16 tries, the coordinator peaked at 378 to 409 MiB. A sample every 2 ms put that peak at the start of the next epoch,
which read its checkpoint while the last one's memory was still resident. The first guess was the program's own pages, which were only 40 MiB of it. After a lack of room the coordinator now waits up to 0.5 s until it is below its line.
