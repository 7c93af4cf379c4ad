# R2-N: a plot swapped ids and weights

**State:** fixed. **Found by:** the review of the fixes for the console.

**How it showed.** A watchlist's `provider_id` was plotted, with a line for each weight.

**Cause.** The most changeable column was left out of the key first, even a leading id.

**Fix.** A leading id is left out last.

**Test.** `tests/test_console_values.py::test_a_leading_id_is_the_key_though_its_members_change`.

**Cost.** None known.
