# W43: `next` cast a number to a date

**State:** fixed. **Against:** P11.

**How it showed.** `next: SELECT 2024-01-31` gave a day in 1975.

**Cause.** The cast of `next` and `update` asked only whether Arrow can do it.

**Fix.** A number for any date, time or duration is refused with its line, also inside a list, a struct or a map. It names no
unit, so it has no sound meaning there.

**Test.** `tests/cases/refused/feedback_of_another_meaning.yaml`.

**Cost.** Such a workflow must now convert the number itself.
