# A day of whole amounts failed a stream that drops duplicates

**State:** fixed, as a stream declares its columns. [Other rules](../files-decided-once.md) have replaced the fix and the tests below. **Found by:** the review of the fixes for CSV and PostgreSQL inputs.

**How it showed.** pandas wrote `100.0` in the first batch and `70` in the second, and `SELECT DISTINCT *` failed.

**Cause.** The [check of later batches](R2-N-csv-later-batches-raise-no-doubts.md) took that for a new way to write codes.

**Fix.** A whole number counts only if one file has two spellings of it.

**Test.** In `tests/test_csv_guesses.py`: `test_a_later_batch_that_changes_no_answer_goes_on`.

**Cost.** The codes `250` and `250.0` in different batches are merged.
