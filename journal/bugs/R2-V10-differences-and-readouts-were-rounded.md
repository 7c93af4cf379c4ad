# R2-V10: differences and readouts were rounded

**State:** fixed. **Found by:** the round's opening check of the console.

**How it showed.** +1234570 for +1234567, 0 for 1, and 1234567890123457 for 1234567890123456.97.

**Cause.** They were doubles, and differences were cut to six digits.

**Fix.** Differences are worked out from the digits, in big integers. A plot's points keep their digits.

**Test.** `tests/test_console_values.py::test_the_differences_of_rules_are_exact` and `test_a_readout_has_all_digits`.

**Cost.** None.
