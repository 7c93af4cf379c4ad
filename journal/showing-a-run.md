# What a run was given: `show`, its times, and CSV

No command could say which workflow a run had run. All of it was in the stored submission already, so `show` only reads that, and
runs of disk format 8 have it too. It looks at no input and compiles nothing, so it answers after the files are gone.

## Many files

A file takes about 170 bytes of JSON, so by arithmetic 100,000 would take 17 MB in every answer and every output folder.

| option | |
| --- | --- |
| All files in the answer | Unbounded, and every `results` would fetch it. |
| One digest for each input | Bounded, but it cannot say which file has changed. |
| **A digest, the first 1,000 files, and pages for the rest** | Chosen. |

The digest is made from `connectors::identity`, which is the same on every true copy and in every release. A snapshot's fingerprint
is only a cache's key, and may differ between builds. My first version took the identity alone. Two versions of a Delta table that
differ only in a deletion vector have the same files, so the table's id and version are now mixed in.

## The output folder

It is `.baton/show.json`. A file at the top could replace one of the user's own, as with `--out .`. It could have come with the first
page, but every page has the same form, and a workflow may have 2 MiB. So it is a request of its own, made beside the pages.

## When a run began and ended

Several places end a run, and the record's own code has no clock. So `Registry::swap`, which every change passes, notes the time when it
sees the change. It does not fill in a missing time later, as that would give an old run the date of its next write.

## CSV

Quotes do not stop a spreadsheet from running `=1+1`. An apostrophe does, at the price of changing the text. The column's type decides,
and not the look of the value: the number -5 gets none, while the text `-5` and the float `-inf` do.

Excel reads UTF-8 only after a byte-order mark, while Python's `csv` and shell tools take that for a part of `_version`. The command
writes to stdout, so the mark is left to `--bom`. No real spreadsheet was tried.

## What is open

- A stream's later batches are not shown. The record keeps their digests only until their versions are saved.
- The release that ran a run is not stored.
- Over HTTP, CSV is one version of at most 16 MiB, because no route streams its answer.
