# W52: The console rounded decimal ids, so a click opened another claim

**State:** fixed. **Against:** P12.

**How it showed.** The `DECIMAL(38, 10)` ids 9007199254740992 and 9007199254740993 were shown alike.

**Cause.** The console kept the digits only of numbers without a decimal point.

**Fix.** Any number that a double does not give back keeps its digits.

**Test.** `tests/test_console.py::test_a_long_decimal_keeps_its_digits_and_opens_its_own_claim`.

**Cost.** None known.
