# L4: A worker whose disk had died still vouched for its files

**State:** fixed. **Against:** P19.

**How it showed.** Three disks died 25 s apart under living workers. Their files were not copied to the healthy fourth
machine, and runs were lost.

**Cause.** The worker answered from memory, and doubted a file only when its scrub came to that one.

**Fix.** Any error of the disk puts all its files in doubt, and each must be read and fsynced before it counts again.
The disk is looked at by a task of its own, so a long round of repair does not delay that. See [the
design](../evidence-of-copies.md).

**Test.** `crates/store/tests/vouching.rs`; the story `bad_disk`.

**Cost.** After an error, or after damage has been found, a worker reads all its checkpoint files once more, as it does
after a restart.
