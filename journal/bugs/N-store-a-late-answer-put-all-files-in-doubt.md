# N: On a slow disk, one late answer had every file read again

**State:** fixed. **Against:** P24, P44.

**How it showed.** The simulator's story `slow_disks` failed for 4 of 300 seeds, among them 3040000076. No disk failed, yet one version
was not saved in 300 s. In the seed that was traced, the run said `running`, with no reason, for 220 s of them.

**Cause.** Before a worker writes a file, it looks whether it has it. If that read was given up, and then ended with "no such file", it
was counted as an error that nobody had seen. The worker's stamp changed, so before the next commit all the run's files were read,
fsynced and copied again, on disks that took seconds for each call.

**Fix.** That a read finds no file is an answer. A listed file that has vanished is still found by the next listing, which changes the stamp.

**Test.** `a_late_answer_that_a_new_file_is_absent_puts_no_other_in_doubt`, in `crates/store/tests/vouching.rs`.

**Cost.** None.
