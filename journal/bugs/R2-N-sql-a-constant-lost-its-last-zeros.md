# N: a constant beside a decimal lost its last zeros

**State:** fixed. **Found by:** the second independent check of SQL, models and forks.

**How it showed.** `start: weight * 1.0000` gave a state one place, so a weight that decays by 2% stayed 1.0. `amount * 1.10` had three places, and not four.

**Cause.** The decimal's digits were rebuilt from the `DOUBLE`.

**Fix.** Such a constant carries its digits, as a long one does, until the types are chosen.

**Test.** `test_the_last_zeros_of_a_constant_give_a_state_its_places` in `tests/test_any_depth.py`, and `tests/peers/expressions/numbers.sql`.

**Cost.** Such a result has more places. As in both peers, `GROUP BY x * 0.5` does not cover `x * 0.50`. A run of an earlier release that may have it is paused.
