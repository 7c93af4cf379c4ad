# State of the type `char(n)` can keep its padding

**State:** open. It is a regression of [the fix for padding](R2-N-postgres-a-blank-char-equalled-nothing.md), which stays, as that bug took plainer
use.

**Found by:** the second review of that fix.

**How it showed.** A watch list was given `'E11.9 '`. Another run that read it did not join the same bytes. Nor did `= ANY` of a list in state.

**Cause.** The column counts as a `char`, so the other side is trimmed. But `without_padding` trims given rows only for the run's own queries, and
`trim_chars` passes over lists.

**Fix.** None has been tried. Give such values without their spaces.

**Test.** `test_given_state_may_have_its_padding[another]` and `test_so_may_a_list_in_state` in `tests/lake/test_subtypes.py` are expected to fail.

**Cost.** None yet.

**Leads.** That review also saw PostgreSQL differ for a `char` in `CASE ' ' WHEN hold`, in a correlated `IN` list, and under a `SIMILAR TO` with an
escaped parenthesis.
