# N: A large state holds up heartbeats, and so ends epochs

**State:** open. **Against:** P77.

**How it showed.** With a state of 540 MB or more on a loaded host, healthy workers were taken for lost, and such runs finished only
in their second to sixth epoch. A state of 160 MB does the same to two workers that share one core with seven busy processes. As many
bytes in a step do not. Such a state needs a `max_state_bytes` far above the default.

**Cause.** A state is decoded and digested (crates/runtime/src/executor/version.rs), framed, and digested again for its checkpoint
(crates/coordinator/src/saver.rs) on the thread that also sends heartbeats. Only its encoding has been moved to a compute thread.
The cause comes from reading the code, and may be incomplete.

**Fix.** None has been tried. Each of those steps would have to go to a compute thread, or be done in pieces.

**Test.** `tests/known_bugs/hostile/a-large-state-holds-up-heartbeats.py`, which is expected to fail:
`scripts/known-bugs N-runtime-heartbeats`.
