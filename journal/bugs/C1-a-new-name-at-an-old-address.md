# C1: A new name at an old address made healthy workers abort

**State:** fixed. **Against:** P56, P73.

**How it showed.** After a machine was replaced as the handbook says, `baton forget` refused the old name, and runs were
given both names. Their coordinators then broke an assertion.

**Cause.** A call went to an address, and nothing checked who answered. So one process was two workers of an epoch.

**Fix.** A node refuses calls that are meant for another name, so the old name is seen to be gone. See [the
design](../evidence-of-copies.md).

**Test.** The story `reused_addresses`, which forgets the old names and ends with a run on all workers.

**Cost.** The protocol has changed.
