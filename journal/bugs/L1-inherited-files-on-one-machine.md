# L1: A version was saved while its inherited files were on one machine

**State:** fixed. **Against:** P16.

**How it showed.** One of two machines was replaced by an empty one. The next version was acknowledged before repair had
copied the carried table's snapshot, and the loss of the other machine then stranded the run.

**Cause.** A checkpoint made only its new files durable, and took the others on trust.

**Fix.** Before each commit, two machines answer for every file that the checkpoint needs, and what lacks a second
machine is copied. See [the design](../evidence-of-copies.md).

**Test.** The simulator's story `inherited_files`, in which the check of durability does not count a destroyed copy.

**Cost.** A commit takes one more round trip, with one small call to each holder. The first commit of an epoch reads the
segments that name files of large sinks, and waits for lost copies to be made again. A run no longer goes on saving
while all copies of an earlier version are out of reach: it computes them again, or pauses if it cannot. A segment has a
new field, so the format on disk has changed, and so has the protocol.
