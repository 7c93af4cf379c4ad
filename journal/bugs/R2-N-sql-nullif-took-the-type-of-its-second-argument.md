# N: `nullif` took the type of its second argument

**State:** fixed. **Found by:** the round's opening check of SQL, as a lead.

**How it showed.** `nullif(amount, 0.125)` had three places, a date became a timestamp, and `nullif(f, 0.7)` kept a `FLOAT` of which `f = 0.7` is true.

**Cause.** DataFusion gives the result the type in which it compares.

**Fix.** A decimal or a date is cast back, and a constant beside a `FLOAT` is narrowed as in a comparison.

**Test.** Near the end of `tests/peers/expressions/numbers.sql`.

**Cost.** Such a result has another type. A run of an earlier release that may have it is paused.

**Left.** An integer beside a float gives a float, so that `total / nullif(n, 0.0)` keeps its fraction, as in both peers.
