# Q10: five rare expressions differed from both PostgreSQL and DuckDB

**State:** fixed, but for the last bit of `sin` and `exp`, which is no fault. **Found by:** the round's opening check of SQL.

**How it showed.** `~n + 1`; the hour of a duration times 2; `INTERVAL '1.3 years'`; `split_part` with a negative count and delimiters that overlap; the last bit of `power(10, -11)`.
Their neighbours differed too: sums of durations, `'1.35 months'`, `'1.3 weeks'`, `INTERVAL '1.5' DAY`, and `INTERVAL '1 month 1 day' * 0.99`. `~` of a `BIGINT UNSIGNED` failed.

**Cause.** In turn: the precedence of `~`; days were split off after the arithmetic; Arrow's parser cuts months; DataFusion searches from the right; `libm`'s `pow` is not correctly rounded.

**Fix.** `~` binds less tightly than `+`. A duration's terms are split into days before they are added or scaled. `read_interval` reads every text of an interval that has a fraction.
A negative count becomes one from the left. `power` is `pxfm`'s, which gives the nearest float, and its vector kernel is gone.
`INTERVAL '1.5' DAY` is refused: both peers drop the half, which its writer has hardly meant.

**Test.** `test_a_rare_expression_gives_what_both_peers_give` in `tests/test_any_depth.py`, and the last lines of `numbers.sql`, `texts.sql` and `times.sql` in `tests/peers/expressions/`.
`test_a_function_of_floats_differs_from_the_peers_in_the_last_bit_at_most` in `tests/test_peers.py` bounds the rest.

**Cost.** `power` goes row by row, unless its exponent is 2. A run that sums 80 million powers [took 209 ms for 108](../what-the-fixes-cost.md#with-the-fixes-since-ab9d6347), 1.94 times as long as with a42355aa. A run of an earlier release that may have it is paused.

**Left.** The last bit of `sin`, `exp` and their kin can differ from both peers'.

**Why that bit has no fix.** The peers take it from the host's C library, which picks its code by the processor. With glibc 2.36 both give 37.524723159601 for `exp(3.625)`.
Without fused multiply-add (`GLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-AVX2,-FMA4`) both give 37.524723159600995. Of the first 20,001 multiples of 1/64, 15 differ so for `exp` and 23 for `sin`.
A run must give one answer on every mix of machines, so on one of the two it differs from both peers.
