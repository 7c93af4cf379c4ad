# N: Long whole numbers that end in `.00` were rounded in a CSV file

**State:** fixed. **Against:** P12.

**Found by.** An independent tester of the clients and connectors.

**How it showed.** Five ids from `123456789012345671.00` on, as a database exports a `NUMERIC(20, 2)`, were read as one `DOUBLE`.

**Cause.** [The rule for long whole numbers](N-inputs-long-ids-became-doubles.md) took only a text of nothing but digits for a whole number.

**Fix.** A point with only zeros after it is left out before the test. A number with a fraction is still read as the nearest double, as documented.

**Test.** `crates/connectors/tests/inputs/csv.rs`: `a_long_whole_number_is_not_rounded_to_a_double`.

**Cost.** Such a column is text, and such a later batch fails its iteration.

**Attempts that failed.** None.
