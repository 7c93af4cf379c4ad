# Attempts to break the rule for machines that see nothing

An independent check of [the fix](N-inputs-a-second-store-while-most-lack-their-mount.md) that counts them against every store but the one which most have shared.

| what was assumed | cases | what it found |
| --- | --- | --- |
| Machines that see nothing have not left the known store | 2 | [wrong answers](N-inputs-an-old-store-while-most-are-up.md), for a submission and a batch |
| Only machines that are down or see nothing are left out | 3 | the same bug: so were those that cannot look, or wait for the batch |
| Machines that are down have not left it | 2 | [wrong answers](N-inputs-an-old-store-while-most-are-down.md), which are open |
| A submission can write to the catalog | 1 | held: with a full etcd it is refused, and says that the database is full. It is taken afterwards |
| A stream does not need what the catalog forgets in a restart | 2 | held, with two machines of two and of five |
| Submissions do not starve each other on one entry | 1 | held: six at once, each with twelve inputs in one folder |

A worker that is held up between its vote and its note may overwrite a newer note with an older one. That was not staged. It matters only if most machines have
left a store and then gone down, which is the open bug.

The fix had widened an assumption in guarantees.md to machines that see nothing. That wording is gone again. It had also changed tests.

- The two tests of stray files, merged into one, covered both names on both days, which is more than before. They had lost a limit of 15 s, and their
  scene of data that half of the machines have never had, which was the bug.
- `test_a_store_is_not_taken_for_the_fleets_because_most_machines_lacked_their_mount_at_submission` is stricter. It demands the refusal, and then all that it demanded before.
- The two assertions in `tally.rs` had demanded the bug. `AA-` is now asserted the other way. `bb--` had been dropped for two neighbouring cases, and is back, the other way.
