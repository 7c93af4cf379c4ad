# N: `preview` refused a step with an interval or a column `_version`

**State:** fixed. **Found by:** the fix for [U6](R2-U6-why-not-failed-for-a-guarded-row.md), and a lead of the round's opening check of the clients.

**How it showed.** The refusal named the column, and advised changing a workflow that was sound.

**Cause.** A preview is a sink of a scratch run, and a sink can have neither.

**Fix.** In the answer to a question an interval becomes its text, and `_version` is called `_version:1`.

**Test.** `tests/test_any_depth.py::test_any_step_has_a_preview`.

**Cost.** None.
