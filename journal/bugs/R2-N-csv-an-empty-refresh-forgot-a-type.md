# A refresh without values made a column forget that it is text

**State:** fixed. **Found by:** the second independent check of the inputs and clients.

**How it showed.** After a day with only the header, the code `250.10` was read as a number, and matched `250.1`.

**Cause.** A column without values is text too. So its type seemed unchanged, and it kept the mark that lets any type follow.

**Fix.** Such a column takes over the earlier type and doubts, as any other does.

**Test.** In `tests/test_csv_guesses.py`: `test_a_refresh_without_values_does_not_forget_a_type`.

**Cost.** None.
