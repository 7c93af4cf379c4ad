# N: No client could read a delivering run from the other release's workers

**State:** fixed.

**Found by:** the second independent check of the core and the operator's tools.

**How it showed.** A follower of a run with a PostgreSQL sink waited for ever once the workers were upgraded. A new client failed against old workers
alike.

**Cause.** 73e62a8f added `values_adjusted` to a status. Pages hold a status in the wire form, which has no names, so `serde(default)` does nothing
there.

**Fix.** The field is only in JSON. No page ever had a value for it. But ab9d6347 was released with it, and a worker cannot tell its clients from
a42355aa's. So where those look for deliveries, a page has five blank ones, whose bytes are valid with six fields and with seven. The real ones follow
the page's end. A client reads the pages of all three releases (`protocol/src/page_form.rs`).

**Test.** None any more, as those releases can no longer meet this one (`tests/faults/test_turned_away.py`).

**Cost.** An earlier client's `results --json` lists the blanks under `deliveries`. Its `status` and `run` show the real ones.

**Attempts that failed.** Going back to a42355aa's form only moved the break to ab9d6347. A page without deliveries is read by both, but their
`baton run` would then return before the database has the rows.
