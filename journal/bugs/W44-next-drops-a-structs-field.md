# W44: `next` made a struct's field NULL if its name differed

**State:** fixed. **Against:** P5, P11.

**How it showed.** `struct(band.low + 1, band.high + 1 AS high)` lost `low` without a word.

**Cause.** The check went by position, and the cast by name.

**Fix.** A struct must have the fields that it has in `start`, at any depth and in any order. Anything else is refused, since
neither names nor positions say what was meant.

**Test.** `tests/cases/refused/feedback_of_another_meaning.yaml`.

**Cost.** None known.
