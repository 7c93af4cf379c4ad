# A join on a `char(n)` doubled rows

**State:** ended by a new rule: a `char(n)` is text without its padding. The fix and the tests below are gone; see [one type system](../one-type-system.md).

**Found by.** The review of [the fix for a blank `char(n)`](R2-N-postgres-a-blank-char-equalled-nothing.md).

**How it showed.** Grouping by `coalesce(hold, ' ')` and joining the groups back summed 90 for 60. `nullif(note, policy)` gave the note without its spaces, `CAST(policy AS TEXT)` equalled a padded constant, and `max(hold) = ' '` found nothing.

**Cause.** Both sides of a comparison were trimmed, but the keys of groups were not, so two groups matched one row. Whatever had some values of a `char(n)` counted as one, casts were gone by then, and aggregates forgot the type.

**Fix.** Only a comparison with constants is trimmed. A column is a `char(n)` only while all its values are, which `min` and `max` keep. A cast to text ends the type, and a computed constant keeps its spaces.

**Test.** `tests/lake/test_passed_types.py::test_only_a_constant_beside_a_char_loses_its_spaces`.

**Cost.** A padded `varchar` did not equal a `char(n)`, until [texts got their types](R2-N-postgres-a-blank-char-equalled-nothing.md), which replaced this rule.
