# N: The scrub of a large catalog took quadratic time

**State:** fixed. **Against:** P93.

**How it showed.** With 400,000 [pieces](O3-every-run-keeps-megabytes-in-etcd.md), on a busy host, an idle member missed its own probe every few seconds.
With 100,000, a start and one pass of the scrub took 55 s of etcd's processor time.

**Cause.** The scrub asked for 64 values at a time, in a range that went to the end of our keys. etcd walks a whole range to give one page of it.

**Fix.** The pass reads the revisions first, and they have the same names as the values. Every 64th name now ends a range
(`catalog/src/launcher/scrub.rs`). The ranges still cover every key.

**Test.** `a_pass_reads_each_record_once_and_has_etcd_walk_few_more`, in the same file. An independent check put the old pass back, and the
test failed. By hand, the case with 100,000 now takes 11 s.
No probe was missed at that size, before or after, so we have not shown that this was the only cause of the missed ones.

**Cost.** One name in memory for each 64 entries.

**Attempts that failed.** None.
