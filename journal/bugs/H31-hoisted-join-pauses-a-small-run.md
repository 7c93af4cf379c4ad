# H31: A join that is moved out of the loop pauses a small run

**State:** fixed. **Against:** P7, P48.

**How it showed.** The optimizer rewrites a small workflow into one that no cluster has room for. Two tables of 200,000
rows have the provider 0, for "unknown", in half of their rows. The workflow first joins the claims with 20 watched
providers of its state, none of which is 0, and then with the payments. As written that is 20 rows, and with
`BATON_DISABLED_RULES=all` the run takes 0.2 s. With the default settings the two large tables are joined before the
loop, which gives ten billion rows, and the run pauses with `too little room`.

**Cause.** `Pusher::join` in crates/optimizer/src/rewrite/pushdown.rs moves a join with a table that varies above a join
of fixed tables. Unlike after a fetch or a replan that has no room (crates/coordinator/src/coordinate.rs), there is no
way back to the plan as written.

**Fix.** Before a run is paused for lack of room, or halted, plainer plans are tried
(crates/coordinator/src/fallback.rs). Nobody has to know which optimization was to blame. The first plan spends no
memory to save time: it skips no rows, reuses no fixed keys and caches no columns. The second also leaves joins, and
filters and expressions that may be slow, where they were written, but keeps the rules that save memory. The third has
every rule off. A plan is not tried if it equals the one before, or if it has a further cross join, which would need no
room and never end. If the last plan fails too, the run pauses for what the first one lacked, or for a halt if there was
one. When it goes on it has all optimizations again. The record says how far the run has fallen back, and `baton
explain` says why. [An independent check](attempts-fallback.md) has since added a fourth plan, and changed which lack is
named and which plan a halted run is resumed with.

**Test.** `tests/hostile/cases/optimizing/join_moved_out_of_the_loop.yaml`, and the tests in
crates/protocol/src/replans.rs and crates/optimizer/tests/plans/rules.rs.

**Cost.** A run that no plan fits has up to three more epochs before it pauses. A run that has fallen back keeps its
slower plan to its end, even if it lacked room only for a moment. The record and the message that starts an epoch each
have a new field.
