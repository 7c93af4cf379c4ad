# N: `next` made a number of a date

**State:** fixed. **Against:** P12.

**How it showed.** With `start: SELECT NULL AS day` and `next: SELECT DATE '2024-03-01'`, the state held 19783. A timestamp, a time or
a duration became a count of its unit, which no query had named. `update` did the same.

**Cause.** A bare `NULL` in a `start` is a `BIGINT`, and feedback is cast to the types of `start`. Only the opposite cast, of a number
to a date, was refused.

**Fix.** This one is refused too, at submission, and the hint says how to give `start` the type. No meaning was ever given to
that number: the same timestamp would give one that is a thousand times larger if its file had another unit.

**Test.** `tests/cases/refused/feedback_of_a_date_for_a_number.yaml`.

**Cost.** A workflow that wants the count must write the cast.

**Attempts that failed.** None.
