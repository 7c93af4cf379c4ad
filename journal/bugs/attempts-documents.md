# What an independent check found in the documents, and in three changed tests

It read the README, `docs/`, `CONTRIBUTING.md`, `tests/README.md` and the changelog against commit 88bc9b71. It ran no test and no fault.

## The documents

Links, anchors, options, routes, the names of files and tests, the order of the crates and the reasons in a status were compared with
the code by scripts. Limits and times were compared with the code's constants. The two example workflows were run, 20 statements about
SQL values were tried, and 17 about refusals. Other statements about behaviour were only read, and no measurement was repeated.

| what was wrong | now |
| --- | --- |
| A worker whose log blocks was said to be taken for lost. [That is fixed](N-host-a-stalled-log-freezes-a-node.md). | It refuses requests with a token. |
| The table of reasons lacked `recovered:`, a batch of too many files, and a worker that reaches too few sound disks. | They are listed. |
| Answers were said to take a quarter of the budget. They [can take twice that](N-frontend-honest-readers-are-refused.md). | It says so. |
| Two assumptions in `docs/guarantees.md` are open bugs, and did not say so. | They link to the known issues. |
| The API called every request safe to repeat. An order needs `orders` and `command` for that. | It says so. |
| The limitations and the changelog gave speeds from before the fixes as present ones. | They are dated. |
| One path in `docs/architecture.md`, and two misplaced lines of the changelog | They are mended. |

One exception has been added that no open bug stands for. P87 says that no value of a row is in the catalog. None is stored, but
`docs/security.md` admits that a column's least or greatest value can be told from [its rounded bound](N-optimizer-a-range-is-not-estimated.md)
by someone who knows that its values are coarse. The text was left as it is.

## The changed tests

| test | verdict |
| --- | --- |
| `the_younger_of_two_that_do_not_fit_together_is_killed` (0a340b59) | As strict. It demands the new variant with the exact limit, where it demanded a text with that limit. The older job must still end well. |
| The simulated operator (1cc6e398) | Stricter. In any state it forgets only workers that it would have forgotten before, and it begins to wait in fewer states. |
| The simulator's check of copies, which excuses a cancelled run's `pending_files` if no disk has them | Rightly replaced, though it demands less. Those states can reach no client, as a cancelled run never goes on. Before they had files of their own, they were in the head. The excuse is as narrow as that for carried rows: one copy that is left must still become two. |

It is not quite true that nothing reads those files. If a reader misses another file of the cancelled run, the coordinator loads them
first (`checkpoint_of` in `coordinator/src/replay.rs`). It then computes the run again, even if the reader's file is back. If that fails,
the record keeps the error after the file has returned, and a later loss needs `baton resume`. Readers are served as soon as their own
files are in reach, so no row is lost. Not to load them for a run that has ended would avoid this.

## A cut is blamed only if a disk beyond it works (d5d70204)

No way was found in which a worker stays that should be replaced. To save anything it needs two disks that take writes, and the probe finds any
that is beyond the cut. Two cases are left in which a worker is replaced in vain:

- The disk beyond the cut is the only sound one in the fleet. The probe asks for one, and a checkpoint needs two.
- That disk has room for the probe's 64 KiB, and not for the checkpoint. [The fix](N-coordinator-full-disks-are-blamed-on-a-cut.md) names this as its cost.

Each costs an epoch, during which the status says `retrying`. It ends with the first coordinator that reaches that disk, and the run then
pauses with the true reason. Neither was staged.
