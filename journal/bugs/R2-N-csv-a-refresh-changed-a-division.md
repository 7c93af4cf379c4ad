# A refresh turned a ratio into a division of integers

**State:** fixed. **Found by:** the first independent check of the connectors.

**How it showed.** 7.5 was corrected to 8 in a file with `refresh: 1`, and from then on 70 / 100 was 0.

**Cause.** A refresh inferred the types anew, and only those of the output were compared.

**Fix.** Columns that are read from texts keep their types where those hold the new values (`Snapshot::following`). If a
column that the workflow reads has another type all the same, in any kind of input, the run pauses. One that has had no value
yet may get a type.

**Test.** In `tests/test_csv_guesses.py`: `test_a_refreshed_file_keeps_its_types_and_signs`,
`test_a_refresh_that_would_change_a_meaning_pauses_the_run`.

**Cost.** A first fraction in a column of whole numbers pauses the run. Declare it `DOUBLE`.
