# Many sound amounts were taken for codes

**State:** fixed. **Found by:** the review of the fixes for CSV.

**How it showed.** `paid = 100` was refused with over 1,024 amounts such as `100` and `12.50`.

**Cause.** Beyond that many, any number was assumed to have two spellings.

**Fix.** That is assumed only if numbers that need equally many decimals are written with different counts of them.

**Test.** In `tests/test_csv_guesses.py`: `test_many_amounts_with_one_spelling_each_can_be_compared`.

**Cost.** None.
