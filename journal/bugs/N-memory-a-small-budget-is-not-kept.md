# N: A small budget counted as 512 MiB, and a run that was being stopped passed the margin

**State:** fixed. **Against:** P75.

**How it showed.** A run that grows without end took a worker with `--memory 128MiB` to about 610 MiB. After a first fix, that was still
so for budgets under 64 MiB. And at any budget a run that was being stopped could pass the promised 130 MiB, by up to 7.

**Cause.** The guard took a small budget for 512 MiB. It acts at 96 MiB over the budget, and these came on top of that:

- Functions, `||`, the encoding of lists as keys, and the encoding and decoding of batches took tens of MiB without a check.
- A buffer of texts that was filled, but did not grow, came to no check.
- Small steps took the room that a large one had been given.
- What a stopped run still held, or had freed but not yet given back to the system, counted as room.

**Fix.** Every budget is taken as it is (`runtime/memory/guard.rs`). Those steps say their size first. Other work waits for a large step,
for shedding, and for a stopped run to free its memory (`sandbox/guard.rs`). Five kinds of run that grow without end, on workers with
two threads and six budgets from 1 to 512 MiB, came to at most 107 MiB over the budget.

**Test.** `test_a_run_that_grows_without_end_is_stopped_at_a_small_budget` in `tests/test_memory.py`, which now allows only the promised
130 MiB. Four tests in `crates/sandbox/tests/accounts.rs` cover the waits and the buffer.

**Cost.** On a worker with less than 512 MiB, a run whose operators need more than the budget and about 40 MiB is now paused. It used to
finish. On a worker that is at its limit, work may wait 1 s for a large step, and 2 s for a stopped run. `||` reads the lengths of its
texts once more. Time was not measured.

**Attempts that failed.** Taking the budget as it is, with checks before functions alone, left peaks of up to 172 MiB over the budget.
Without the 40 MiB that operators may always have, one of 69 runs in the scene `spilling`, whose workers have 2 MiB, was paused at 25 MiB.

**The program comes back.** Later the test's texts, at a budget of 128 MiB, peaked at 227 to 251 MiB of the 258 allowed, in 12 runs. Sampling showed why:
shedding unmaps all but 8 to 23 MiB of the program, rows take that room, and stopping the run maps up to 41 MiB again. So the guard now acts 12 MiB sooner, or an eighth of the
budget if that is less. In a less optimized build, the peaks went from 239 to 249 MiB (8 runs) to 225 to 242 (9 runs). A smaller allowance for every budget was
not tried: it would take a quarter of what a tiny budget leaves its operators.

**What it assumes.** An allocation still cannot be refused. Code that takes tens of MiB in one step must say so first.
