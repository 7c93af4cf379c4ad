# Q10: five rare expressions differ from both PostgreSQL and DuckDB

**State:** open. **Found by:** the round's opening check of SQL.

**How it showed.** `~n + 1`; the hour of a duration times 2; `INTERVAL '1.3 years'`; `split_part` with a negative count and delimiters that overlap; the last bit of `power(10, -11)`.

**Cause.** In turn: the precedence of `~`; days are split off after the scaling; Arrow's parser cuts months; DataFusion searches from the right; `libm`'s `pow` is not correctly rounded.

**Fix.** None was tried yet.

**Test.** `test_a_rare_expression_gives_what_both_peers_give` in `tests/test_any_depth.py`, which is expected to fail.

**Cost.** None.
