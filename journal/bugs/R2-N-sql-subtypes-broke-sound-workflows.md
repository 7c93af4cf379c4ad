# N: subtypes broke sound workflows

**State:** ended by a new rule: there are no subtypes. The fix and the tests below are gone; see [one type system](../one-type-system.md). **Found by:** the review of the fixes for [columns](R2-N-sql-a-column-forgets-how-it-was-computed.md) and [`char(n)`](R2-N-postgres-a-blank-char-equalled-nothing.md).

| how it showed | cause | fix |
| --- | --- | --- |
| A padded code from `amend` or `--state` joined nothing. | Only a `next` was trimmed. | State is trimmed where it is read. |
| `' ' IN (hold, note)` missed a blank text. | One `char` in the list trimmed the value for all. | Each item gets its own comparison. |
| An md5 that was grouped with uuids failed the run. | Any 32 digits counted as a spelling. | Among other texts, only one with its separators does. |
| After that, `0800.2b01.0203` and `FE80::1` were other addresses, as the next review showed. | They have only two separators. | Both forms count. |
| `coalesce(code, 'none')`, as a column, was refused `~ '^E\d+'`. | Few patterns were known to ignore padding. | The parsed pattern decides. |
| A state that began with `round(n, -2)` failed on `th * 9 / 10`. | Its quotient was a `DOUBLE`. | The integers of state and carried tables are plain. |
| `v / 2.0` of a rounded column paused an earlier run. | Any `/` counted. | Only one of integers does. |

**Test.** `tests/lake/test_subtypes.py`, and `so_does_a_column_whose_making_counts` in `crates/sql/tests/editions.rs`.

**Cost.** A uuid without hyphens stays another value in a `UNION` with uuids. A rounded integer in state is divided as an integer.
