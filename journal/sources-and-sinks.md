# Sources and sinks behind traits

This entry is about how a new kind of input or output is added to Baton.

**Problem.** Input formats and stores were variants of enums, which were matched on in a dozen files. A new format had to
find each of those, and had to arrange its own sandbox, as only Parquet had one. In `delivery`, the logic that makes
delivery exactly-once shared its functions with PostgreSQL's statements. Compressed CSV, partition folders, Delta, Iceberg
and database tables are all wanted as inputs next.

## Inputs

| option | verdict |
| --- | --- |
| One `Source` trait | Every pair of a format and a store would be a source, and each would repeat pinning and the rules for folders. |
| Only `Format` and `Store` | Synthetic data has neither bytes nor folders, and a database's table would have none either. |
| **`Source`, with one implementation for any `Format` in any `Store`** | Chosen. |

Only the last was built. Three guarantees hold for a new format without code of its own:

- **Pinning.** A format gets bytes only from `OpenFile`, which gives the pinned contents or an error.
- **No partial folders.** A store reports every name in a folder. `source/files/` alone decides which are data, and
  refuses the folder if it cannot account for one. Partition folders and table logs will be read there too.
- **The sandbox.** A format surveys and decodes in a child process unless it declares that it is bounded. Parquet and CSV
  declare that, so they run where they did before.

A file's format follows from its name, and is not stored. So the encoding of a pinned file is as it was. A format that cannot
be cut, such as compressed CSV, gives no offsets to cut at.

**The trial.** Commit 9c29bbe adds newline-delimited JSON: one file of 102 lines, a `mod` line and an entry in `FORMATS`. Its
test passes on a real cluster. The sums are right, and a file that is rewritten with the same size gives the new answer.
Mixed folders, hidden files and damaged files are refused. A line of 60 MB is stopped at the sandbox's memory limit, and the
next run works. Commit 62bf223 removes it again, because a supported input needs rules for types that differ between files
and between a stream's batches, and the trial has none. So no test in the tree now runs a whole format in a sandbox.
Parquet's row groups exercise the same code for decoding, but nothing exercises the sandboxed survey.

## Outputs

`Session` has the steps of a transaction: `prepare`, `begin` with a compare-and-set of the run's progress, `append` and
`commit`. We did not give it a single `write`, since each database would then decide the order of versions and when to commit,
and that is the guarantee. The lease, the retries, the pool of sessions and the sandbox are outside the trait too.
PostgreSQL is the only implementation, so a second one may still show that the trait lacks something.

Outside `delivery`, 11 Rust files still name PostgreSQL, where 29 did (`git grep -il postgres -- 'crates/*.rs' ':!crates/delivery'`,
before 0979ec3 and at 62bf223). Most of them hold what users type: the workflow's `postgres` key, `BATON_POSTGRES_<NAME>` and
`--restrict-postgres`. Two hold its way of writing dates.

## What it cost

We hoped for fewer lines, and got more. `connectors/src` grew from 4,075 lines to 4,567, and `delivery/src` from 910 to 1,082.
The growth is the traits with their documentation, the two guides in `lib.rs`, and the sandbox for any format.

Reading costs the same. These are processor seconds of `crates/connectors/examples/scan.rs` (`scan ROOT PATH 2 16000000`, with
every column), as the median and range of nine runs in turns. The host was busy, and `connectors` itself was built at
`opt-level = 1`, so compare only within a row.

| input | before | after |
| --- | --- | --- |
| 4 million claims in Parquet | 3.14 (3.05 to 3.63) | 3.21 (3.01 to 3.57) |
| 1 million claims in CSV | 4.95 (4.61 to 5.08) | 4.97 (4.47 to 5.69) |
| 4 million synthetic claims | 4.38 (4.13 to 4.98) | 4.25 (3.99 to 4.73) |
