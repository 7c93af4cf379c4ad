# N: With all disks full, a cut was blamed, and the coordinator rotated

**State:** fixed. **Against:** P44, P45.

**How it showed.** An independent check filled the disks of all five workers, and cut two machines from each other. The run paused with the
true reason. Then its coordinator was replaced twice, 10 s apart, and each time the status was `running`, with
`it reaches too few machines that can keep a checkpoint`. No machine could keep one.

**Cause.** A worker that cannot make its files durable is replaced if another reaches a member that it does not. Whether that member's
disk works was never asked.

**Fix.** The member must first write and sync a small file (`can_keep_files` in `crates/cluster/src/partial_partitions.rs`).

**Test.** `test_a_cut_is_not_blamed_while_no_disk_works` in `tests/faults/test_partial_partitions.py`.

**Cost.** There is one more message between workers. A disk that takes 64 KiB counts as sound, also if the checkpoint is larger.

**Attempts that failed.** None.
