# N: Some rows and named windows were refused

**State:** fixed. **Against:** P5.

**How it showed.** A row that began with anything but a name or a plain constant was refused, as in
`(seen, k) > (DATE '2024-03-02', 0)` or `count(DISTINCT (id % 2, k))`. In a rule, so was one that began with a struct's field, and that
failed the run. Two windows of a `WINDOW` clause were refused if they differed only in a cast in `PARTITION BY`. The documents offer
all of these. An independent check found them.

**Cause.** DataFusion looks at a row's first field, and Baton had worked around that for only two forms. And DataFusion's names for
window calls leave casts out. Baton told such calls apart only if the window was written in the call.

**Fix.** Every row gets a placeholder in front, which is dropped as it is planned (`query/rows.rs`). That replaces the two special
cases. A named window is numbered as a call is (`query/calls.rs`).

**Test.** `tests/cases/sql/rows_and_windows_of_expressions.yaml`.

**Cost.** None.

**Attempts that failed.** None.
