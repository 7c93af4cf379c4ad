# H6: A coordinator whose large packets vanish keeps its run

**State:** open. **Against:** P24, P45.

**How it showed.** A coordinator whose links pass only small packets keeps its run for ever, and blames the healthy
workers in turn. One machine of five loses every packet of over 1,300 bytes to and from the other workers, as after a
wrong MTU. If that machine is an ordinary worker (the control), the run leaves it out and goes on after about 40 s. If
it is the coordinator, the run saves nothing for as long as the fault lasts, though four healthy machines and the
catalog reach each other. If the run shuffles rows, an epoch ends every 20 s, with `retrying: worker-N was lost`, where
N is a healthy worker. If only its checkpoints are large, it stays in one epoch, paused with `a checkpoint needs 2
machines`. Both are tried.

**Cause.** crates/coordinator/src/worker_group.rs, `Blocklist::note`: for `RetryableFailure::Lost` the coordinator
filters itself out of those who are blamed, so `should_resign` never holds, although it is the one party to every
failure. Health checks and probes are small, so they succeed. And blame lapses after `BLAME_TIME`, 30 s, where one such
failure takes 20 s. `Saver::make_durable` (crates/coordinator/src/saver.rs) tries again for ever, and never lets another
worker coordinate. The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/promises/half-cut-coordinator-holds-run.py`, which is expected to fail: `scripts/known-bugs
H6`.
