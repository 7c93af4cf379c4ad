# N: A cancelled run kept its reservation while its plans were compared

**State:** fixed. **Against:** P79.

**How it showed.** In the simulator. A run had lacked room, and its coordinator was slowly making plainer plans. The run was cancelled. The next in the queue
went on waiting for its memory until the last plan was made.

**Cause.** [The renewal of the lease](N-fallback-a-coordinator-that-plans-is-taken-for-lost.md) noticed the cancel, and only stopped renewing.

**Fix.** It now ends the comparison, and the coordinator leaves (`Lease::renewed_during`).

**Test.** The even seeds of the simulator's story `slow_planning`.

**Cost.** None.

**Attempts that failed.** None.
