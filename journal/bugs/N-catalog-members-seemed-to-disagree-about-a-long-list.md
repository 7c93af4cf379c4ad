# N: Sound members seemed to disagree about a long list

**State:** fixed. **Against:** P45, P65.

**How it showed.** Three members each took 6 s over a list, and the one that was fastest at first then took 8 s. The list failed with
`no catalog quorum: A and B disagree`, though all three were sound. No wrong answer was given.

**Cause.** [After a slow first answer](N-catalog-all-runs-must-be-listed-within-five-seconds.md), the first member is asked again about a new moment.
That request went to every member in turn, like any other. If another answered sooner, its answer could not be used, and that counted as dissent.

**Fix.** Only the first member is asked (`catalog/src/etcd/confirm.rs`). Its two answers must also be of one incarnation, or the moment would mean nothing.

**Test.** `members_do_not_disagree_because_one_overtakes_another` in `crates/catalog/tests/catalog/slow.rs`. It failed before the fix.

**Cost.** None. If that member stops meanwhile, the list fails as it did before, and its caller tries again.

**Attempts that failed.** None.
