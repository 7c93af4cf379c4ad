# N: a `FLOAT` times a quotient of decimals had 32 bits

**State:** fixed. **Found by:** the round's opening check of SQL, as a lead.

**How it showed.** `f * (m / 3)` was -1.0049999952, where both peers give -1.005.

**Cause.** Coercion makes a `FLOAT` of a decimal that meets one. DuckDB does too, but its quotient is a `DOUBLE`.

**Fix.** In arithmetic and comparisons, a `FLOAT` beside a decimal of 18 places or more becomes a `DOUBLE`.

**Test.** Near the end of `tests/peers/expressions/numbers.sql`.

**Cost.** A run of an earlier release that may have it is paused.
