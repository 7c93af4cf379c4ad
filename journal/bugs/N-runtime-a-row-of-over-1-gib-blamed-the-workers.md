# N: A row of over 1 GiB outside a sink was blamed on the workers

**State:** fixed. **Against:** P45, P48.

**How it showed.** A row had 39 texts of 31 MB. On its way to another worker, it ended epoch after epoch with `worker-0 was lost`.
In a carried table, it paused its run with `a checkpoint needs 2 machines, and only 0 could keep it`, and each new attempt
to save it broke connections that all runs share.

**Cause.** [No message holds more than 1 GiB](H18-a-wide-back-edge-can-never-be-saved.md), and only sinks and fetches checked that.

**Fix.** Exchanges and carried tables check it too. After the plainer plans, the run is `halted`, with the size and the limit.

**Test.** The first two tests in `tests/test_huge_messages.py`.

**Cost.** A row of 1,024 to 1,088 MiB used to get through, and is now halted, as in a sink. Whether a row has to leave its worker
depends on the plan and on the fleet, so such a run may finish on one fleet and be halted on another.
