# Attempts to break the fixes for inputs

An independent check aimed at W21 to W28, W35, O7, O8 and H23 to H26.

| what was tried | cases | what it found |
| --- | --- | --- |
| odd CSV values, in a first batch and against five types in a later one | 60 | [long ids were rounded](N-inputs-long-ids-became-doubles.md) |
| each bit of 24 Parquet files flipped, each read whole and in four pieces | about 150,000 | [wrong lengths of levels](N-inputs-wrong-length-of-levels.md), and [damaged footers](N-inputs-a-damaged-footer-is-believed.md) |
| sound files of pyarrow, Polars and DuckDB, and Apache's `parquet-testing` | 432 and 74 | no new refusal |
| streams whose batches differ, odd links and names, and tables with a log, each read by three inputs | 44 | [INT96 was cut](N-inputs-int96-was-cut.md) |
| what used to be read | 3 kinds | needless refusals after [W22](W22-stream-csv-batch-is-cast-to-parquet-types.md) and [W28](W28-folder-inside-a-delta-table-is-read.md) |
| copies that disagree | 2 | [empty copies](N-inputs-an-empty-copy-looked-shared.md), and [a second shared store](N-inputs-a-second-shared-store.md) |

W35, O8 and H23 to H25 got no new cases.

W27 was judged from the code. While the catalog is silent, a version does read its batch before the digest is durable.
But its rows reach a client only once the version is saved, with the digest of that batch. If the epoch ends first, they
are dropped, and the run is where it would be had the version waited. So no client gets two answers for one version.

## A second check

It aimed at the fixes above, and at the rows that had got no new cases. It found no new bug in the code.

| what was tried | cases | what it found |
| --- | --- | --- |
| sound files of pyarrow, pandas, Polars and DuckDB: 17 columns, nested and not, five patterns of NULLs, both versions of pages, six codecs, INT96, rare encodings | 300 | no refusal; the values of 13 were compared, and were right |
| Apache's `parquet-testing` | 64 | six refusals, none by the checks of a page's layout or levels |
| a field flipped between optional and required | 432 | all refused, since [the footer is checked](N-inputs-a-damaged-footer-is-believed.md) |
| five of eleven machines on a second store | 1 | a wrong answer, [now fixed](N-inputs-a-second-shared-store.md) |
| W26: a CSV file, as an input and as a batch, written through a mapping | 6 | nothing |
| W35: three ways to break ties, with and without a damaged column, in both orders | 12 | nothing |
| O8: an object deleted or overwritten, with versioning off, turned on or suspended | 3 | nothing |
| H25: odd keys, at submission and in a later batch | 8 | nothing; the test's store could not list one of them |
| H23 and H24: a removed folder, and a change after most machines were forgotten | 2 | both fail the run, which `docs/guarantees.md` did not say of the first |

The fixes for CSV values and for tables with a log were only read.

## A third check

It aimed at the check of footers, at the vote in `inputs/src/pin.rs`, and at the two arguments that no fix was possible.

| what was assumed | cases | what it found |
| --- | --- | --- |
| A sound file fits its footer. Random files of pyarrow, pandas, Polars and DuckDB, with up to ten columns nested three deep, every encoding, both versions of pages, six codecs and tiny pages; all values were compared | 1,945 | [one was refused](N-inputs-surplus-values-were-taken-for-damage.md) |
| The same after the fixes, also with fastparquet, integers of 8 and 16 bits, and an unknown writer's name | 956 | nothing |
| A flip that the check misses leaves a sound file. Nearly each bit of the schemas of two files, compared with pyarrow | about 1,600 | [another physical type or width was believed](N-inputs-a-damaged-footer-is-believed.md), and so was another column's offset; the rest changed a name or an annotation |
| No rule can tell two shared stores apart | 2 | [one can, for a run that is under way](N-inputs-a-second-shared-store.md) |
| A machine that counts as down is down | 2 | [both gave a wrong answer](N-inputs-machines-that-were-up-counted-as-down.md) |
| A removal can be told from a missing mount | 2 | [a link into a mount point](N-inputs-a-stray-file-in-a-mount-point.md) was taken for a dangling one |
| CSV: byte order marks, quotes and line breaks across cuts, odd numbers, and batches after Parquet ones of 13 types | 64 | nothing |
| Files of one folder that leave different parts of a nested type open | 16 | nothing |

The fix for [a frozen worker](N-inputs-a-frozen-worker-delays-a-batch.md), the crates `digest` and `sandbox`, and the silence of a bucket
were only read. Nothing was found.

## A fourth check

It aimed at the fixes that came of the third.

| what was assumed | cases | what it found |
| --- | --- | --- |
| Integers of 8 and 16 bits keep their values: at their limits, in lists, structs, maps and dictionaries, with four encodings and two writers | 20 files | nothing |
| The checks of a footer refuse no sound file: no rows, only NULLs, 200 columns | 6 files | nothing |
| Surplus values are not taken for damage, nor for real ones | 5 files | [a page that fits both footers](N-inputs-surplus-values-were-taken-for-damage.md) was refused |
| Two machines decide only on the fleet's store: a fixed input, a first batch, a link below the data root | 3 | [all were believed](N-inputs-a-second-shared-store.md) |

The fixes for removed files and for crowded sandboxes were only read. The test of removed files in `connectors/tests/inputs/changes.rs`
had been changed. It still demands that a removal is found, and now also that a stray file is no sign of one.
