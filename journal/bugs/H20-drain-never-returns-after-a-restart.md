# H20: `drain` waits for ever if its worker restarts

**State:** open. **Against:** P56, P70.

**How it showed.** `baton drain` waits for ever, and gives no reason, if the worker restarts before it has handed over.
The worker crashes, or is rebooted, while it drains; or it is between two restarts when the command is given, as a
machine that one wants to take away often is. It comes back as an ordinary worker. The command says "waiting for w1 to
hand over", and goes on waiting for a drain that no longer exists.

**Cause.** `Fleet::join` (crates/cluster/src/fleet.rs) lists a starting worker afresh, without `draining`. `drain`
(crates/cli/src/commands/control.rs) asks once, and then only polls `drained`; it never looks at `draining`. The cause
comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/catalog/drain-never-returns-after-a-restart.py`, which is expected to fail:
`scripts/known-bugs H20`. Default settings. The control is a drain without the restart. The command may ask again, or
end with an error: either is a fix.
