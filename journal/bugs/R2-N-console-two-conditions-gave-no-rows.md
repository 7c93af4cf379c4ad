# R2-N: a filter of two conditions gave no rows

**State:** fixed. **Found by:** the review of the fixes for the console.

**How it showed.** `region = 'north' AND amount > 100` gave no rows and no error.

**Cause.** All after a text column's `=` was taken for one value.

**Fix.** Where nothing matches, a value with a comparison, AND or OR outside quotes is refused, and so is a search with a column in brackets.

**Test.** `tests/test_console_values.py::test_a_filter_of_two_conditions_is_refused`.

**Cost.** An absent value with such a word needs quotes to give no rows.
