# N: A worker that was frozen while the catalog went back checked in without giving it anything

**State:** fixed. **Against:** P18.

**How it showed.** It was found by [an independent check](attempts-frozen-writers.md), and staged with real processes at 69a15eb0.

1. A cluster of one machine is backed up. Eleven more join, and a run saves 600,000 rows.
2. One of the run's witnesses has given the catalog all that it knows, and is frozen just before it writes its note.
3. The backup is restored, another run takes the id, and the input is removed. The other witnesses are forgotten, and the remaining machines return.
4. The witness wakes, and its note lands. It dies before anyone has had its record.
5. The others find every note, and remove the run's files.

The witnesses returned, and the run with them, but `results` said that `saved versions are out of reach, and cannot be computed again`. So it was
in two tries of three. For step 4 the witness's disk was stalled and the others were frozen, or else its record came in time.

**Cause.** A note says that the catalog has all that its worker knows. The worker made sure that the term was the same, and then wrote the note.
Nothing tied that write to the catalog which had been given the rest.

**Fix.** The worker first writes a blank note, which counts for no one. Then it makes sure of the term, and replaces the blank one by its revision
(`cluster/src/check_in.rs`). Any catalog or backup that has that revision also has what was given before it.

**Test.** `test_a_worker_that_was_frozen_while_the_catalog_went_back_checks_in_only_after_giving_it_all`, in `tests/faults/test_forgetful_catalog.py`.
The history above lost nothing in three tries with the fix.

**Cost.** One more write to the catalog for each worker after each recovery. No format has changed.

**Attempts that failed.** None.
