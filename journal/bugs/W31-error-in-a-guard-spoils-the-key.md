# W31: The order of two conditions decided whether a run failed

**State:** fixed. **Against:** P15.

**How it showed.** `ON c.total / c.n > 1 AND c.day + 1 = d.day` failed for a claim with `n = 0` whose day matched nothing,
and finished the other way round. So did an `IN` after an `OR`.

**Cause.** To spare a run its second plan, a key that can fail was wrapped in a `CASE` on the conditions written before it.
Where one of those was an error, so was the key.

**Fix.** One function, `behind_guards`, now does this for keys and for the operands of `IN`. It leaves the value out only
where a guard is known not to hold, and catches the guard's errors.

**Test.** `tests/cases/errors/error_in_the_guard_of_a_key.yaml`. The random workflows of `tests/generator/corners.py` have
this kind too.

**Cost.** None known.
