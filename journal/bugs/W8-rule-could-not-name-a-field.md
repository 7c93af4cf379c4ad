# W8: A rule could not name a struct's field

**State:** fixed. **Against:** P11.

**How it showed.** `address.zip > 7` passed the check, and failed the run.

**Cause.** All but the last part of a dotted name was taken for a table.

**Fix.** A predicate's name is a table's column or a bare column, and what follows are fields, as in a query.

**Test.** `tests/cases/rules/names_as_after_where.yaml`.

**Cost.** None known.
