# C2: An accepted chain of 1,400 steps overflows a worker's stack

**State:** open. **Against:** P77, P96.

**How it showed.** A workflow that passes its dry run overflows the stack of the worker that coordinates it. 1,400 or
more chained steps over 1,000 claims, each with two DISTINCTs, are accepted, and the coordinator dies with "a stack
overflow or a bad memory access". Every other run on that worker loses its epoch. 1,200 such steps finish, and a chain
that is much longer is refused.

**Cause.** crates/runtime/src/executor/mod.rs, `Executor::plan_digest`, prints the whole plan, and is called on a
`baton-io` thread (from crates/coordinator/src/preparation.rs, `share_out`, and crates/runtime/src/executor/version.rs,
`open`). crates/plan/src/explain/mod.rs, `draw_branches`, recurses once for each operator. That thread has Tokio's
default stack of 2 MiB (crates/cli/src/node.rs), but the dry run vouches for the plan with 16 MiB
(crates/submission/src/dry_run/job.rs). The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/hostile/a-long-chain-of-steps-overflows-a-workers-stack.py`, which is expected to fail:
`scripts/known-bugs C2`. No setting is needed.
