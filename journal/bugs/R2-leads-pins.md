# R2: Leads on caches and pins that were ruled out

**A worker that has a replicated table only on disk counts as a holder, but cannot serve a newcomer.** That is so, and costs one call.
By reading: the holder answers with no rows, `replicas::copy` takes the promised table out of the newcomer's holdings, and `share_out` decides again,
which has the table built. The second deal of splits replaces the first, so no split is read twice.

**A warm run succeeds where a cold one reports a damaged file.** [W35](W35-warm-run-hides-a-damaged-file.md) fixed that, and its test passes. Two entries of the journal
still called it open, and were corrected. A cached column exists only once its split was decoded to the end, and a table's fingerprint has each
column that is decoded for it.
