# H20: `drain` waited for ever if its worker restarted

**State:** fixed. **Against:** P56, P70.

**How it showed.** A worker was restarted while it drained, and came back as an ordinary worker. The command went on
waiting for a drain that no longer existed.

**Cause.** A worker that starts is listed afresh, and the command asked only once.

**Fix.** The command asks again whenever it finds the worker not draining.

**Test.** `tests/faults/test_evidence.py::test_a_drain_goes_on_after_its_worker_has_restarted`.

**Cost.** None known.
