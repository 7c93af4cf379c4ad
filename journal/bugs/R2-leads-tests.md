# R2: The search for tests that fail by chance

**State:** one lead is open. **Found by** repeated runs, after CI had refused a submission. **Cost.** None.

| what was tried | result |
| --- | --- |
| The fault tests twice, and the other timed ones, `on_disk` and `alone` once, with three or four runnable threads to a core. The packages' tests were left out. | [One expected failure passed](R2-N-tests-expected-failures-passed-by-chance.md). |
| The timed ones and `on_disk`, but for the hostile cases, while the nodes' reads, writes and syncs were held up at random, for 20 to 300 ms | All passed. |
| The simulator's tests, with one to five random numbers thrown away in `enact`, as a change of the code does | Every shift failed something: [a mirror](R2-N-catalog-a-mirror-was-replaced-during-its-first-pages.md), [a file](R2-N-core-a-failed-save-leaves-a-small-file.md), [a status](R2-N-core-a-status-went-back-after-a-restart.md), or the first lead. |

- **`one_machines_bad_mount_costs_only_time` failed in one shift of five.** The story moved the bad mount from one machine to another 21 ms before a run was accepted.
  Three epochs in a row then found a changed file, the first two at workers whose mounts were sound by then, and the run failed. Two of three machines
  could vote for the stale copy, one before the move and one after. [That is fixed](R2-N-inputs-machines-that-were-stale-in-turn-made-a-majority.md).
- **The kill with 200 markers in flight still races the failure detector.** In 48 runs on a busy host it needed at most 0.33 s of its 1.5 s, and 0.13 s in the median.
  A cut of TCP alone would leave it 20 s, but that is another fault than a freeze, so the test is unchanged.
