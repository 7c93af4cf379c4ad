# N: `show` listed a replaced amendment as in force

**State:** fixed.

**Found by:** the review of the fix for H11.

**How it showed.** With two tables the versions were 3, 2 and 3, and the first was not marked as replaced.

**Cause.** `show` took the versions for sorted, which they are only within a table.

**Fix.** It looks up the last amendment of each table and version.

**Test.** `tests/faults/test_standstills.py::test_show_finds_a_replacement_behind_an_amendment_of_another_table`.

**Cost.** None.
