# N: A stray record of a forgotten term took a finished run back to version 2

**State:** fixed. **Against:** P26, P38.

**How it showed.** An independent check aimed at it, and 13 of 20 seeds failed. The catalog has just recovered when two of three
machines lose power. The third writes a run's record in the new term, and dies. The catalog is restored, the third is forgotten,
and the run finishes. When that machine returned, the run went back from version 36 to 2.

**Cause.** The fix of [L11](L11-an-old-disk-vouches-for-an-old-catalog.md) no longer wrote a promise to disk in a recovery. So the
next recovery could take a lower term, and a record that no one had acknowledged superseded all that was done in it.

**Fix.** A witness fsyncs the term before it answers, as it did before.

**Test.** The story `forgotten_term`.

**Cost.** One fsync on each worker in a recovery. A worker whose disk stalls counts as absent. One whose disk refuses the write is
heard all the same, or else a full disk would stop the fleet. So this assumes that one of the machines that stay keeps the term.
