# N: A long chain of steps was accepted or refused by the host's load

**State:** fixed. **Against:** none.

**How it showed.** The dry run of 1,800 steps, each with a scalar subquery, took 13 s of processor time, where the limit is 15 s.
On a busy host it took more, and the workflow was refused. So two tests that submit it failed by chance.

**Cause.** Three searches took quadratic time in the length of the chain. For each comparison with one row, push-down went
down the whole chain to look for a join with keys. For each operator, the compiler went up the whole chain to find the columns
that are read later, and again to find the edges that it leads to.

**Fix.** Each node notes whether such a join is below it (`optimizer/rewrite/thresholds.rs`). Each operator's columns and edges are
made from those of its readers (`operators/program.rs`). No plan has changed. The dry run takes 2 s, and under 5 s on a host with
fifteen times as many threads as cores.

**Test.** `test_a_long_chain_is_far_from_the_limit_of_its_dry_run`, in `tests/hostile/test_slow_planning.py`.

**Cost.** None. Other searches still take quadratic time, such as `summed_from`, or thresholds that do move down a long chain. And
any limit on processor time has some workflow that is close to it.
