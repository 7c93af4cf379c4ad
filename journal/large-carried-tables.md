# Large carried tables

## The problem

Three workflows in `bench/workflows` were written to show it, as an analyst would word them. Figures are processor seconds of a whole run on 10 million
claims, with two workers of two threads, on a busy host.

| workflow | its carried table | before | where the time went |
| --- | --- | --- | --- |
| `reweighting` | a float for each claim, rewritten in each of 40 iterations | 31.8 s, 187 bytes a claim | Two thirds in encoding, digesting, sending and writing every version three times. |
| `casework` | a row for each claim, of which 1,300 change in each of 60 iterations | 7.1 s, 96 bytes | A filter had been pushed below the join, so all rows were read and probed to find a few. Each slice of the key was digested anew in each version. |
| `contagion` | it grows, and every claim is looked up in it | 5.9 s | 62% of the loop in a chain of hash tables. |

The floor of an update is one write of each changed value: about 1 ns for 8 bytes at a core's 12 GB/s with the read. Saving such a row costs about 50 ns over
its three copies, and no codec would make that a tenth of a loop that takes 20 ns. So it must be saved less often.

## Saving less often

| option | verdict |
| --- | --- |
| Release versions without their carried rows, and compute those again after a failure | It changes the third promise. Refused. |
| Each worker groups its versions by a period of its own, as it does for snapshots | Workers cannot know that the epoch will stop at a version, as for a refresh. |
| Loop End asks for a version's rows afterwards | Workers would keep the tables of finished versions, and still not the one before a failure. |
| **Each `Open` says whether its rows may be put off** (`protocol/saving.rs`) | Chosen. A checkpoint ends only at a version that no worker has put off. The versions before it are saved and released with it. |

A worker puts off only a table of over 2 MiB, of which over a sixteenth has changed, or whose first rows no file has. It then owes a snapshot, so it need not track which rows are dirty.
It tells Loop End what that will take, by the time of its last, and Loop End orders one after ten times as long. A short run thus saves no carried row at all. The price is that rows are released in bursts, and a failure
loses up to ten snapshots' time. A large table of which little changes is saved by its changes in every version, and gets a snapshot only when those add up to half of it. A run with a stream puts nothing off.

Whatever waits for a saved version needed an answer:

- A refresh, a replay and a scratch run stop at versions that are known in advance. Those are not put off.
- An epoch that winds down, or a loop that reaches its bound on unsaved versions, opens one more version, with a snapshot. A change of plan drops what was put off, which costs less than restoring it.
- A run that fails in iteration `f` must have released all before it, and by then the workers have dropped those tables. The epoch ends, and the next one saves `f - 1`. The same serves a rule that needs a pruned column.
- Epochs that are all shorter than the period would never save anything. So after a failure an epoch saves its first version, and again whenever its age has doubled.

## Updating in place

An update may not write where its own version's other stages, or an unfinished checkpoint, still read. Chunks that are copied on write do not help, as a few random keys hit them all. An undo log would burden every reader.
Instead **two copies take turns**: an update is written into the columns of the version before last, after the rows that the last update wrote. It takes those only if it holds the last reference to them, so the
compiler's rule of ownership is the proof that nobody sees it, and otherwise it copies. A rollback reads the checkpoint's files, and never these columns. Appended rows go the same way, and so do the codes or views of texts.
A deletion still copies the shard, but keeps its index, behind a list of the rows that are left.

An update that has the table's keys in their order, as one computed from the table has, replaces its columns and looks up nothing. A join of rows that are in the table's order keeps no positions, and gives slices.

## What each part gains

Medians of three turns, with equal digests. The rows with one part left out are single runs: a stream that nobody reads makes a run save every version, and the rule has a switch.

| | `reweighting` | `casework` | `ledger` |
| --- | --- | --- | --- |
| before | 31.8 s (30.8 to 32.2) | 7.1 s (7.1 to 7.3) | 6.8 s (6.1 to 7.0) |
| all | 10.1 s (10.0 to 10.6) | 3.0 s (3.0 to 3.0) | 5.3 s (5.2 to 5.5) |
| all but putting off | 32.7 s | 7.7 s | 10.1 s |
| all but `look-up-carried-rows`, which makes the filter a condition of the join | | 6.4 s | |
| peak bytes a claim: before; after | 187; 78 | 96; 59 | 91; 63 |

The new binary's readers and allocator were built with less optimization than the old one's, which costs other workflows a quarter to a half. So the gains are understated, and the rows without a part compare only with "all".

Rows that are sorted by a join's key now take one look-up for each run, which halved the join of `contagion`, from 6.0 to 2.7 s of busy time. The cost model had priced a prepared row's look-up in a carried table as a
probe, and so had `upcoding` index its claims instead. Priced as a gather, that loop's threads are busy for 13 s and not 28, and it takes 95 bytes a claim and not 151.

## A second round of wordings

Four more were then written, and three fell off a cliff. These are single runs of two binaries that were built alike.

| wording | cause | before | after |
| --- | --- | --- | --- |
| A stream's rows are looked up by a key of two columns, named in the other order | The index had another name, so 7 million rows were hashed in each version. The rule now orders a join's keys, and tests further ones afterwards. | 47.5 s | 14.0 s |
| The same in the key's order, with a column of texts | Texts were copied, and a run with a stream took a snapshot every 16 versions. A large table now waits up to 256. | 18.6 s | 15.8 s |
| `casework` with a status in words | Texts were copied. | 4.1 s | 3.2 s |
| Some of 10 million rows are deleted in each iteration | The index was built anew. What is left is 3.7 ns a row for the copy. | 6.5 s | 5.1 s |
| The table has all that the loop needs, and its update passes two columns on | They were taken to be unique, so the first plan was bad, and they were copied and hashed in each version. A column that an update leaves as it was now stays, and is fixed. | 16.6 s, 197 bytes a claim | 12.7 s, 98 |

## Not built: only the rows whose keys have changed

Near its end, a loop such as `labels` or `rings` changes few keys, and still reads every link. To do only those rows takes an index from each key to its links, aggregates that can take a row back or be computed again
for some groups, and exchanges that carry differences. Reusing whole batches whose inputs are unchanged would be simple, but a thousand changed keys in random places touch every batch.

## Wrong guesses

- That copying was the cost of a rewritten table. With every version still saved, the quicker update left `reweighting` where it was.
