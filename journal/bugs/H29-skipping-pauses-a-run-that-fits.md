# H29: Skipping pauses a run that fits without it

**State:** fixed. **Against:** P7, P48.

**How it showed.** A run that fits its workers is paused for good, because skipping turns its streaming aggregate into
one that holds all groups. Two workers have 512 MiB each. The workflow computes sixty statistics for each of 250,000
policies. With `skip-settled-rows` off it finishes, as its aggregate is `streaming`. With the default rules it saves
version 1, makes a pass, and pauses with `too little room`, blaming the analyst's step. `baton resume` ends in the same
pause, at the same version.

**Cause.** A lane that has a remainder gets all settled groups at once (`Lane::add_settled` in
crates/operators/src/lane.rs, and `Aggregate::merge` in aggregate/mod.rs), and no punctuations
(`Executor::offer_key_cache` in crates/runtime/src/executor/lane.rs). So it holds every group of its shard. Neither
`Pipe::settling` nor `cost::choose` knows that, and after the `NoRoom` nothing drops the box or runs the stage without
it.

**Fix.** The account of [C4](C4-settled-groups-kill-the-workers.md) limits the settled groups, so here the pass is given
up. If a lane lacks room for groups that did fit in it, the run goes on without skipping, as in
[H31](H31-hoisted-join-pauses-a-small-run.md). Each of the two was seen to end this case by itself.

**Test.** `tests/hostile/cases/optimizing/settled_groups_too_large_to_merge.yaml`

**Cost.** See [C4](C4-settled-groups-kill-the-workers.md) and [H31](H31-hoisted-join-pauses-a-small-run.md).
