# A refreshing fork kept a mended column as text

**State:** fixed. **Found by:** the review of the fixes for CSV.

**How it showed.** After `pending` had given way to numbers, `fork --refresh` ordered 9 above 100.

**Cause.** A fork was held to its parent's types, as a run's own refresh is.

**Fix.** What a fork reads anew gets the types that a new run would give it.

**Test.** In `tests/test_csv_guesses.py`: `test_a_fork_gives_a_mended_column_its_new_type`.

**Cost.** A fork's column may have another type than its parent's, as in a42355aa.
