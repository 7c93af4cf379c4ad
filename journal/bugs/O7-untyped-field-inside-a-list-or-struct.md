# O7: An untyped field in a list or struct does not take the other files' type

**State:** open. **Against:** P12.

**How it showed.** A list's items or a struct's field with no type do not take the type of the other files. Pyarrow and
pandas write `list<null>` for a file in which every list is empty, and the like for a struct's field that is NULL
throughout. A folder with one such file is refused: "`codes` is List(Int64), not List(Null)". A stream fails for good on
the first day on which every list happens to be empty. And where no file has a type, the output has `list<null>` and not
a list of text. The same works for a column that is not nested.

**Cause.** crates/connectors/src/format/survey.rs, `merge`; format/columns.rs, `check_type`; and snapshot.rs, `survey`,
all test `is_null()` of the whole column's type, and not of its leaves. The cause comes from reading the code, and may
be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/caches/untyped-field-inside-a-list-or-struct.py`, which is expected to fail:
`scripts/known-bugs O7`. The settings are the defaults.
