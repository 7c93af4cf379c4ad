# F9: a plain fork was refused for a partition that it never reads

**State:** fixed.

**Found by:** the round's opening check of forks, sweeps and previews.

**How it showed.** A pruned partition expired. Forks that had to compute carried tables again were refused, and so were previews of steps that do not
read that input.

**Cause.** An input that nothing reads was pinned whole, and a scratch run has none of the workflow's sinks.

**Fix.** An inherited input that nothing reads keeps its parent's pin. Likewise, a scratch run that reads no stream waits for no batch.

**Test.** `tests/test_inheritance.py::test_what_a_fork_or_preview_does_not_read_may_be_gone`.

**Cost.** None.
