# H31: A join that is moved out of the loop pauses a small run

**State:** open. **Against:** P7, P48.

**How it showed.** The optimizer rewrites a small workflow into one that no cluster has room for. Two tables of 200,000
rows have the provider 0, for "unknown", in half of their rows. The workflow first joins the claims with 20 watched
providers of its state, none of which is 0, and then with the payments. As written that is 20 rows, and with
`BATON_DISABLED_RULES=all` the run takes 0.2 s. With the default settings the two large tables are joined before the
loop, which gives ten billion rows, and the run pauses with `too little room`.

**Cause.** `Pusher::join` in crates/optimizer/src/rewrite/pushdown.rs moves a join with a table that varies above a join
of fixed tables. Unlike after a fetch or a replan that has no room (crates/coordinator/src/coordinate.rs), there is no
way back to the plan as written. The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/known/hoisted-join-pauses-a-small-run.py`, which is expected to fail: `scripts/known-bugs
H31`. `--memory` only makes it quick. No budget holds ten billion rows.
