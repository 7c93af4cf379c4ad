# B9: an upgraded run went on with another meaning

**State:** fixed. **Found by:** the round's opening check of upgrades.

**How it showed.** After the upgrade from fc3fce1, equal batches of one stream gave other rows for `TRY_CAST(text AS TIMESTAMPTZ)` and for
`SIMILAR TO` with a named class. So did decimals beside constants of 18 places, and `regexp_match` with `(?x)`.

**Cause.** A run paused only where the author of a change had remembered to mark it. A fork with an edited workflow passed no check at all. And
workers compared only the text of their plans, so two releases with different kernels could have shared an epoch.

**Fix.** The default is the other way round, and the marks are deleted.

- A run of an earlier edition is computed only if its syntax, its typed operations and its inputs are all on lists of what is unchanged.
- A fork has its parent's edition, whatever it changes.
- The plan's digest covers the worker's edition, so an epoch has the workers of one release.
- Until every worker is upgraded, a new run gets the older edition, and is refused if that would mean something else.

The lists do not rest on memory either. The answers of fc3fce1 and a42355aa to the generated expressions are frozen in `tests/editions/`. One test
fails if any answer differs without being listed as changed, and another if a changed one would go on.

**Test.** `crates/sql/tests/editions.rs`, `tests/editions/test_editions.py`, and `tests/faults/test_upgrades.py` with the real earlier binary.

**Cost.** Some runs pause although their rows would not have changed: those with a row or a list beside decimals, and from fc3fce1
those with `to_date`, `regexp_match`, a `CASE` that gives `'0'`, `SIMILAR TO` and a few more. In a rolling upgrade a run has only one release's workers, so a
fleet of two machines waits until both are upgraded. The gate builds the release before.

**The review of this fix** found the first lists too short: 33 unchanged functions paused a run of a42355aa, and `ifnull` or `lpad(code, 5, '0')` one of fc3fce1. They
were frozen and listed. It also found that `amend` accepted a rule that then paused the run, which is refused; and that the fix for F3
changed the rows of a stored fork whose frozen rules still differ between versions, which pauses.

**What was not built.** An upgraded run could prove itself, by computing its saved versions again and comparing their digest. That needs no list, but
an endless run has no first version left to begin from, and a stream's old batches may be gone. Those are the runs that cannot be waited out.

**What the lists cannot show.** A change that alters none of the frozen answers passes. Inputs have no frozen answers but those of `tests/formats/`.
