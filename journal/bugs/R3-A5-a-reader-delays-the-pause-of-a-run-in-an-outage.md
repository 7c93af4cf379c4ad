# A5: with four of five machines frozen, a run that somebody reads says `running` for a whole round longer

**State:** fixed. **Found by:** an independent check of 3edf4c75.

**How it showed.** With four of five machines frozen, a run that somebody read said `running` for 2 to 3 s longer than the others.

**Cause.** The reader noted a missing file in the record. That write counted as a sign of the frozen coordinator's life, and it spoiled the write that pauses the run, which was not tried again.

**Fix.** The record counts such writes as `notes`, which are no renewals. A worker that steps down with a reason writes again if only notes came between.

**Test.** `crates/protocol/src/record.rs`: `only_the_coordinators_own_writes_show_that_it_is_alive`. The second write has no test but the original script, which also showed that it is needed where the reader is the coordinator's own worker.

**Cost.** One more number in each record. Notes by workers of 0.2.0 still count as renewals.
