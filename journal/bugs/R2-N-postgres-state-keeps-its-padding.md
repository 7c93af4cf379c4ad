# State of the type `char(n)` kept its padding

**State:** ended by a new rule: a `char(n)` is text without its padding. The fix and the tests below are gone; see [one type system](../one-type-system.md).

**Found by:** the second review of that fix.

**How it showed.** A watch list was given `'E11.9 '`. Another run that read it did not join the same bytes. Nor did `= ANY` of a list in state.

**Cause.** The column counts as a `char`, so the other side is trimmed. But `without_padding` trimmed given rows only for the run's own queries, and
`trim_chars` passed over lists.

**Fix.** Lists are trimmed like texts, and another run's `char` columns are trimmed as they are copied. That also serves state that is already saved.

The review's leads were true too, and lists had the same mistake elsewhere:

| what differed from PostgreSQL | its rule, which Baton now follows |
| --- | --- |
| `CASE ' ' WHEN hold` | That constant is a `text`. |
| `hold IN (outer.note, 'x')` | Several items without a column of their own query get one type with the value. |
| `SIMILAR TO` with branches and an escaped parenthesis | It sees the padding. The branches are now those of the parsed pattern. |
| `'P1 ' = ANY(codes[1:2])`, `array_append(codes, 'x ')` | Functions of lists keep the type of the items, and give it to their other arguments. |

**Test.** `test_given_state_may_have_its_padding`, `test_so_may_a_list_in_state`, `test_a_text_becomes_a_char_where_it_does_in_postgresql` and `test_so_does_an_item_of_a_list` in `tests/lake/test_subtypes.py`.

**Cost.** A run of 150da0f5 that has one of these, or a list of `char` in its loop, is paused. State is still shown as it was given.
