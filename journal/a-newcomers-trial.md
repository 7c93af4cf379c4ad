# A newcomer's trial

**Problem.** [CONTRIBUTING.md](../CONTRIBUTING.md) says how to add an aggregate and a file format. To find out whether it is enough, a Rust
programmer who had not seen Baton added one of each: `bit_xor` over integers, and Arrow IPC files as an input. The features were only a trial, and
were not kept.

## What it took

| feature | new file | changed file | read besides what the guide named |
| --- | --- | --- | --- |
| `bit_xor` | `functions/src/aggregates/bit_xor.rs`, 86 lines | `aggregates/mod.rs`, two lines | `aggregate.rs`, `frames.rs`, `grouping.rs`, and `column/` in the crate `columns` |
| Arrow IPC | `connectors/src/format/ipc/mod.rs`, 135 lines | `format/mod.rs`, two lines | `file.rs`, `split.rs`, `reader.rs`, `error.rs`, `source/mod.rs`, `store/open_file.rs`, `format/survey.rs`, `format/sandboxed.rs`, and `mapping.rs` in the crate `types` |

Each also got one case in `tests/cases/`. The format got no Rust tests, and neither feature was added to the documents.

Both compiled at the first attempt. `baton run --workers 3` read 90,000 rows from four files that pyarrow wrote: one plain, one with LZ4 and its
columns in another order, one with Zstandard, and one empty. The rows that it read, and `bit_xor` in groups and in windows, with `DISTINCT` and
`FILTER`, had the same values as in DuckDB. A truncated file was refused by name.

## What tripped

| what happened | what was changed |
| --- | --- |
| The guide asked for a case in `tests/cases/inputs/`. The case passed and proved nothing, because the harness made `t.arrow` a folder of Parquet files. | The guide says what the harness and the oracle must learn first, and `tests/README.md` says what a path becomes. |
| The guide said nothing of types. A UUID came out as bytes and an `arrow.bool8` as 1, where the same table in Parquet gave text and true. | Types are a step of their own. |
| An error about an Arrow file still advised "a Parquet or CSV file". | The guide lists the places that name the formats. |
| The guide named no layout, and the rules for a `Decoder` had to be gathered from three files. | The guide names the layout and the files, and the trait states its rules. |
| The guide did not mention `Column`, and its shortest example reads no values. | It says how to read and make a column. |
| "NULLs are handled for you" is only half true in a window, where the function must give the NULL for an empty frame. | The guide and `over_frames` say so. |
| Two crates repeated the guide's steps, and one copy had a detail, the layout, that the guide lacked. | The steps are only in the guide. |
| The README's example did not explain `start`, `next` or `$last`, or say which file to save it in. "Catalog" was not explained. | Each is explained where it is first used. |
| The architecture page used credit, grid, ledger, tombstone and `Iteration` without defining them, and promised a map of files in every `lib.rs`. | The words are defined, and the promise is withdrawn. |

## What is left

The harness still takes any unknown ending for the name of a folder. The hint in `submission.rs` is still written by hand, although `FORMATS` could
supply it. The conversion of extension types is private to Parquet, so a second typed format would have to move it or repeat it.
