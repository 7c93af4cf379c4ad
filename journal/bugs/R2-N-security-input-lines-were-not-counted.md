# The audit log's `input` lines were not counted

**State:** fixed.

**Found by:** the review of the fixes for security, by reading.

**How it showed.** One submission could write 256 lines, and used one of its caller's allowance.

**Cause.** Those lines are written while the request is served, apart from the allowance.

**Fix.** They are taken from it once the request has been served.

**Test.** `the_lines_of_inputs_use_up_the_allowance` in `crates/api/src/audit.rs`.

**Cost.** Requests that are under way can pass the allowance. An open cluster refuses nobody, and writes all such lines.
