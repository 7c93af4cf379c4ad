# N-inputs-long-ids-became-doubles: Long whole numbers in a CSV file were rounded to doubles

**State:** fixed. **Against:** P12.

**How it showed.** `9007199254740993` became `9007199254740992` if its column also had a `nan` or a fraction, or if a
stream's first batch had.

**Cause.** Only a column of nothing but whole numbers was kept from being a `DOUBLE`.

**Fix.** A whole number fits a `DOUBLE` only if the double is exactly that number, or has those digits as its shortest
form.

**Test.** `crates/connectors/tests/inputs/csv.rs`: `a_long_whole_number_is_not_rounded_to_a_double`.

**Cost.** Such a column is text, and such a later batch fails its iteration.
