# What an independent check found in changed tests and three late fixes

It read commit f90e28f, and ran none of these tests. A test may be changed only if it was wrong, and its replacement must be as strict.

## The changed tests

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| `start` in `tests/test_client.py` reads the command's output to its end (3df7682) | Yes. It closed the pipe and then demanded 0, which only [a bug](N-client-a-closed-stdout-hides-a-failure.md) gave it. | Stricter. A command that fails can no longer pass by writing to a closed pipe. No limit or workload has changed. |
| The first `resume` of a run that crashes every worker in planning has `check=False`, in `tests/faults/test_quarantine.py` (f90e28f) | Yes. The test allows all five workers to die, and then none may be left to answer. | Yes, but for that one exit code. The run was paused by a user, so only a resume that took effect leads to the quarantine that is awaited. The counts of deaths are the same, and the two later resumes must exit with 0. |
| `test_a_second_store_is_not_believed_while_the_other_machines_are_up` first runs with all five machines (522214d) | Yes. To prepare its scene it had two of five machines accept files that only they had seen, which is [the bug](N-inputs-a-second-shared-store.md). | Yes: the same fault, timing and 15,000 rows. But the new rule alone now makes it pass, so it no longer guards [the earlier fix](N-inputs-machines-that-were-up-counted-as-down.md). |
| The simulator's operator forgets lost machines after refused submissions (`crates/sim/src/operator.rs`, 522214d) | It demanded that a minority takes any submission, which cannot be had together with P58 and P62. | For answers and saved data, yes. **For progress, no**: see below. |
| The race of a removal with a late acceptance, in `crates/cluster/src/pieces/tests.rs`, calls `remove_pieces` (7f53def) | It would have become empty. `remove_unlisted` now makes 256 calls before it removes anything, and the test's caller dies within 16. | Yes. The candidate is the test's only piece, and the same 480 combinations reach the same removal. A new test covers the listing, though not in a race. |

**The operator** accepts the fix's recorded cost in availability. It acts only if a submission was refused for that very reason in the last
20 s and at most half of the machines are sound. It forgets only workers that are lost for good. But it is wider than it need be. It counts a
machine with a lasting fault as absent, though that may still vote, and it forgets every lost worker. In such a story it could hide another
needless wait. Nor does the simulator check that the refusal was needed. `tests/faults/test_inputs.py` and the tests in `tally.rs`
demand that two machines go on over files that most have shared.

## The late fixes

None of these gaps loses data or gives a wrong answer. All were found by reading, and no test shows them.

- **[A new scheduler](N-scheduler-a-new-one-admits-what-does-not-fit.md) (55ef408).** It holds for queued runs, as a second application
  always says that it has waited 10 ms or more. A small run whose first application reaches the new scheduler is still admitted before the
  coordinators have called. It may be one too many, against the letter of P79. The bug's file says so under its cost.
- **[`Lease::renewed_during`](N-fallback-a-coordinator-that-plans-is-taken-for-lost.md) (f90e28f).** No hole was found. Both futures are polled, so
  they cannot deadlock on the entry. A renewal that is dropped halfway may still land, and the next write then reads the record again. A deposed
  coordinator stops renewing. But no test is sure to fail without the fix: the hostile case does so only on a slow host.
- **[The listing at start](N-catalog-new-files-were-taken-for-old.md) (6671fb7).** It helps only a worker whose disk knows the present term.
  An empty disk knows term 0, and the first term is above 2^32. So a new or wiped worker still lists its files once it has learnt the term, as
  does one that was down while the term changed. Files that it is given before that count as old. They outlive a delete for as long as a member
  has not checked in (P54). The bug's test restarts workers that have their disks, so it does not aim at this.
