# Attempts: the faults behind known bugs, under load

[The check of commit 24b9b77](../checking-the-promises.md) has the histories, their counts and their results.

| what was assumed | result |
| --- | --- |
| A write to stderr returns. | Broke: [the node froze](N-host-a-stalled-log-freezes-a-node.md). |
| A reader that closes stdout does not care how the command ends. | Broke: [failures exited with 0](N-client-a-closed-stdout-hides-a-failure.md). |
| A member that answers can keep a file. | Broke: [a cut was blamed for full disks](N-coordinator-full-disks-are-blamed-on-a-cut.md). |
| A sandbox that the common limit has killed fits in the next epoch. | Broke: [the run retried for ever](N-sandbox-the-common-limit-blames-the-machine.md). |
| What fits a sandbox fits its worker. | Broke: [the budget was passed](N-memory-a-large-reply-passes-the-budget.md). |
| A worker refuses before the next hedge is due. | Broke: [a command hung](N-client-hedges-keep-each-other-going.md). |
| A follower whose stdout stalls for 70 s loses no version. | Held. |
| A run that has fallen back can be resumed after a power cut, and a kill of its coordinator. | Held, for a paused run and a halted one. |
| Readers who are refused for lack of room get their turn. | Held, for 30 wide `why` commands with a long timeout. |
