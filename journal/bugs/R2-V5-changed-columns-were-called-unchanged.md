# R2-V5: State called changed columns unchanged

**State:** fixed. **Found by:** the round's opening check of the console.

**How it showed.** 500 to NULL, 0.5 to Infinity and 2⁵³ to 2⁵³ + 1 were "unchanged". Of `(cutoff, region)`, only `region` was plotted.

**Cause.** Changes were judged by the plotted doubles, and the key had to be leading columns.

**Fix.** Changes are judged by the exact values. The key is what remains once the most changeable columns are spared.

**Test.** `tests/test_console_values.py::test_a_column_that_has_changed_is_not_called_unchanged` and `test_a_key_need_not_be_the_first_column`.

**Cost.** More work in the browser, once for each version.
