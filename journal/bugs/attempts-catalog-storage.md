# Attempts: the fixes to the catalog's own storage

An independent check tried to break the fixes of L13, L15, W51, H16, O4 and the zeroed page in the log.

| What was tried | Cases | Outcome |
| --- | --- | --- |
| Pauses, kills, partitions (also one way), compaction and defragmentation under load, with three members, with five, and with 80 MB of values | over 80 faults | No sound data was set aside, and no incarnation ended. |
| Two bad bits in the database of a lone member that is down | 80 | It came back intact or empty. |
| Bad bits, zeroed pages, misplaced pages and truncation in the database of a running member, under load | 25 | No wrong answer, and no incarnation ended. |
| With TLS: pauses and damage with five members, and H16 | 2 | Both held. |
| The two tests of L13, on the code before its fix | 2 | Both fail there. |
| Aimed cases | 4 | [A member that is out of step](N-catalog-a-member-out-of-step-is-never-compared.md), [a foreign key](N-catalog-a-foreign-key-empties-the-catalog.md), [a key out of order](N-catalog-a-key-out-of-order-keeps-etcd-crashing.md) and [a trial that never succeeds](N-catalog-the-trial-fails-if-browsers-are-refused.md). |

One existing test failed under load, and showed [a list that is buried under its copies](N-catalog-a-long-list-is-buried-under-its-copies.md).
O4 was fixed only in part, and is open again.

A second check read the fixes of the first, and found no fault. A slow member is not taken to be out of step: all three reads of the
count of writes are linearizable, and one that fails or is late counts for nothing. One case showed
[an old value after damage that vanishes](N-catalog-an-old-value-after-damage-that-vanishes.md).
