# What an independent check tried against the last fixes

It ran 70 new cases against an optimized build of 9795525. None lost data, gave a wrong answer or crashed. It found
[one old bug](N-inputs-a-missing-mount-inside-the-root-fails-a-run.md), which has been fixed since.

| fix | cases | outcome |
| --- | --- | --- |
| A late order brings its versions (9795525). A forgotten witness returns with a pause or a cancel at version 4. The others have saved version 2 in a later epoch and are at work, or have failed the run. Then the inputs vanish, or the witness dies again, or the sinks go to PostgreSQL. | 7 | held: the same rows, each delivered once, and a resumed run gives the answer |
| Tombstones and repeated orders (0f2b5db, 5ebbcc2, 18543a6). A repeated cancel and a delete while a machine is down, then a power cut with an old catalog and an old disk. | 1 | held |
| The check of Parquet's nesting (b363434). Sound files of pyarrow, DuckDB and Polars, with both versions of pages, tiny pages, columns of NULLs and nested lists. | 33 | none is refused or misread |
| Missing mounts | 5 | two fail the run: see below |
| Rounding, and casts to `FLOAT` (c8a95b0) | 16 | no wrong value. As documented, `floor(n) / 2` divides integers, and a narrow integer stays narrow, so `floor(b) + floor(b)` can overflow |
| A date plus a time (c8a95b0) | 5 | no wrong value. 9999-12-31 plus a column that is cast to `TIME` is an overflow, as at ae3bbdf |
| Names of primary keys (5ccd73f). Nine runs make three tables at once, and one makes two. A role may only insert. | 2 | held |
| Drains (27ec177). Ten requests at once for five machines. | 1 | exactly three drain, and the run gives the answer |

The removal of the cache of digests, the majority for listings, the term on disk, the rule for new names, the restored log and the
calling off of a drain were only read. No fault was found in them.

One gap was seen by reading, and did not show in a case. Repair on a returning witness goes by the later term's record until the late
order is carried out. If a round of repair comes first, it can remove that witness's files of the higher versions. They are then computed
again, which needs the inputs.

## The tests that these commits changed

| test | verdict |
| --- | --- |
| the story `unknown_witness` | Stricter. The old history is still among its choices, and it adds an old disk, a second newcomer and a reused name. It still must count acknowledged orders. |
| the helper in `catalog/restore.rs` | As strict. Both old cases still replace all of etcd's folder, and the assertions are the same. |
| the simulated operator | **Less strict about progress**, and the same about safety. It now forgets a machine that is away where only one other has enrolled. That is [the recorded cost](N-catalog-a-newcomer-known-to-one-disk.md) of a fix for a lost order, and a fault test checks the wait and its advice. |
| `test_evidence.py` | Justified by the same cost: its old middle step, a newcomer that counts beside the survivor of two, was the bug. The wait, the saved version and the answer are still checked. |
| `until_files_are_gone` | Stricter. It waits for every file of the run, and for both copies of its record. |
| `tally.rs` | Stricter. Five of 300 no longer decide, and the new test checks both sides of the majority. |
| the footer test | Stricter. The old case must now pass, and an unknown writer is expected to fail. |
| the `TIME` values in `values.rs` | Justified, but narrower in one point. A time from a bare text is no longer compared with a column, and the two do differ: with 9999-12-31 the constant has a value, and the column overflows. Only a choice between an error and the true value is hidden, and the cost is recorded. |
| `test_inputs.py` in 9795525 | As strict. Only the setting is gone, and both histories still run. |
| `test_configuration.py` | Justified. It checks that the removed setting is refused. `BATON_INSECURE` still covers a misspelt truth value. |
| the two tests of the cache of digests | Rightly removed with their code. A write that keeps the time is still tested in `changes.rs` and `test_inputs.py`. |

## A folder that is gone

Commit b363434 added to `docs/guarantees.md` that "a folder that is gone from one that still holds other things has been removed". That
was true of the code, but it weakened the sentence before it, and P59. An empty mount point on all machines, or an absent data root,
pauses the run, which then goes on. An absent one on two of three machines does not fail it either. But an absent one, or a dangling
link, beside other things on all machines fails it. The document now calls that a known issue.
