# C2: An accepted chain of 1,400 steps overflows a worker's stack

**State:** fixed. **Against:** P77, P96.

**How it showed.** A workflow that passes its dry run overflows the stack of the worker that coordinates it. 1,400 or
more chained steps over 1,000 claims, each with two DISTINCTs, are accepted, and the coordinator dies with "a stack
overflow or a bad memory access". Every other run on that worker loses its epoch. 1,200 such steps finish, and a chain
that is much longer is refused.

**Cause.** crates/runtime/src/executor/mod.rs, `Executor::plan_digest`, prints the whole plan, and is called on a
`baton-io` thread (from crates/coordinator/src/preparation.rs, `share_out`, and crates/runtime/src/executor/version.rs,
`open`). crates/plan/src/explain/mod.rs, `draw_branches`, recurses once for each operator. That thread has Tokio's
default stack of 2 MiB (crates/cli/src/node.rs), but the dry run vouches for the plan with 16 MiB
(crates/submission/src/dry_run/job.rs).

**Fix.** Every thread of the program now has the 64 MiB of stack that the compute threads had, four times as much as a
dry run. That is set once, as the default for new threads, so it also holds for those that only drop a plan. Commands
such as `baton explain` have as much.

The deepest plans that a dry run accepts were tried, as chains of up to 10,000 `DISTINCT`s, aggregates, `LIMIT`s, joins,
`unnest`s and filters. No thread of a worker used over 14 MiB. The depth of expressions and of types has limits of its
own (`crates/expr/src/size.rs`).

**Test.** `tests/hostile/cases/compiling/long_chain_of_operators.yaml`.

**Cost.** Address space only, as pages that are never touched take no memory.
