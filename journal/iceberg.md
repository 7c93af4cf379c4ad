# Reading Iceberg tables

Baton refused Iceberg tables, as their files alone include deleted rows. Delta tables were already read through a manifest: a list of
files, each with its partition values and a bitmap of its deleted rows. The question was how much of Iceberg could become that same list.

## Which library

| option | for | against |
| --- | --- | --- |
| `iceberg` 0.11, with its scan and its reader | The least code. | It reads with `parquet` 58 into Arrow 58, and Baton has 60. Its rows would miss the cache, the pruning of row groups and the bounded decoder, and it opens whatever the metadata names. |
| `apache-avro` and our own structs | No second Arrow. | Three versions of the metadata's JSON, and the rules of manifests, written by hand. |
| **`iceberg::spec` alone, and `iceberg-catalog-rest`** | The format's own parsers. They run in the sandbox that Delta's log has, which must ask the worker for each file. | About 90 more crates to build, among them a `parquet` that never runs. |

Manifests are the exception. Baton reads them with `apache-avro`, as the crate [loses partition values](bugs/R2-A3-an-iceberg-partition-column-was-null.md).

## Deletes

Position deletes and deletion vectors are positions already. Equality deletes name values.

| option | verdict |
| --- | --- |
| Refuse them | Flink and Kafka Connect write nothing else for an update. |
| Each reader loads the delete files | It scales with the fleet. But a file's rows then depend on other files, which the cache's keys, the run's copies and the inquiry into a failed read would all have to learn. |
| The keys go into the snapshot | They are values of rows, and a snapshot may go into the catalog. |
| **Find their positions at submission** | Nothing after the submission knows of them, and a run outlives the delete files. One worker reads the key columns, so there is a limit, which is checked from the manifests before anything is read. |

Only the last was built. The second is the way to go if tables beyond the limit turn up that cannot be compacted.

## Paths

Every path in the metadata is absolute. Those below the table's `location` are read below the folder in which the metadata was found,
so a copied table reads its own files. Others, as `add_files` makes them, must be in the data root. The input's path then no longer
shows what a run reads, so each file has its real place, as the target of a symbolic link has, and restrictions go by that.

## What went wrong

- **The reference was wrong once.** After `region` was promoted from `INT` to `BIGINT`, Spark 4.1 with Iceberg 1.12 returned four rows that an
  equality delete on that column had removed, and Baton did not. With Spark's executor cache turned off, the two agree.
- Pruning reads the log a second time, at the pinned version. For Iceberg that version has the columns of its snapshot, and a table's
  columns can be moved without a new snapshot. The filter goes by position, so it would have tested another column. This was found by
  reading. The second look now counts only if its columns are the same, and otherwise the footers decide.
- A check of the manifests against the snapshot's `total-data-files` would notice a list that is cut off between two Avro blocks.
  It was first left out for fear of writers that miscount, and [allows for those](bugs/R2-N-lake-a-list-cut-short-was-an-empty-table.md).
- SeaweedFS's REST catalog, as conda-forge has it, has no OAuth endpoint. So the tests use it without logins, and **a successful login by
  token or OAuth has not been tried against a server.**
