# N: A long number in a query lost digits, so `=` missed its row or took another

**State:** fixed. **Against:** P5.

**Found by.** An independent tester of the core.

**How it showed.** Over a `DECIMAL(38, 0)`, `account = 89014103211118510721` found no row, also in `IN`, `VALUES` and a rule. Over a `DECIMAL(20, 2)`,
`amount = 1234567890123456.78` took the row of `….80`.

**Cause.** DataFusion reads every number that is no integer of 64 bits as a `DOUBLE`. The digits were gone before the cast to a decimal could keep them.

**Fix.** Such a whole number is a decimal, unless it meets a float or is a divisor. A fraction stays a `DOUBLE`, but carries its digits to a cast that makes a decimal of it
(`sql/src/query/long_numbers.rs`). Once it has become a column's value, it is only that `DOUBLE`, which is its documented type.

**Test.** `tests/cases/sql/long_numbers.yaml`.

**Cost.** A `DOUBLE` that is compared with a column, a list or a sum of such whole numbers follows the rule for decimals, so NaN is an error there.
A quotient by an expression of them, as in `n / nullif(100000000000000000000, 0)`, has four places, like any quotient of decimals.

**Attempts that failed.** At first every long whole number was a decimal. An independent tester showed that `x < 1000000000000000000000000` then failed the run for any
`DOUBLE`, and that rows, structs and the default of `lag` still lost digits. Next it was a decimal only beside one, and another tester showed that long ids
then failed or missed in `IN`, `BETWEEN` and `CASE`. A third showed that a quotient by one was cut to four places.
A decimal for every long fraction would make `share = 0.10000000000000001` false for the `DOUBLE` that prints so.
