# A batch in which pandas wrote `5.0` failed a stream of whole numbers

**State:** fixed. **Found by:** the second independent check of the inputs and clients.

**How it showed.** One blank makes pandas write a column as floats, and the run failed.

**Cause.** Only a declared integer could end in `.0`.

**Fix.** Any integer can. `250` beside `250.0` in one file still fails if the workflow compares them, as they may be two codes.

**Test.** In `tests/test_csv_guesses.py`: `test_a_later_batch_that_changes_no_answer_goes_on`.

**Cost.** None.
