# R2-V12: cells had other digits than on the command line

**State:** fixed. **Found by:** the round's opening check of the console.

**How it showed.** 12.5, 1e-7 and 0.699999988079071, for 12.50, 0.0000001000 and the `REAL` 0.7.

**Cause.** JavaScript wrote the numbers anew, and JSON widened a `REAL` to a double.

**Fix.** JSON has the digits that a table shows, and the console keeps them.

**Test.** `tests/test_console_values.py::test_cells_read_as_on_the_command_line`. A check that demanded a decimal without its zeros demands them, in `tests/test_console.py`.

**Cost.** In all JSON, a `REAL` has its own shortest digits.
