# Iceberg tables as sinks

**Problem.** Baton read Iceberg tables, but a company whose lake is Iceberg could get scores back only through Delta or PostgreSQL. The rule of delivery needs a mark that moves by compare-and-set in the rows' own commit.

## Where the mark is

| option | |
| --- | --- |
| a snapshot's summary alone, as Flink has it | Expiring snapshots would take the mark of every run that has ended. |
| a tag for each run | It keeps a snapshot, and so files that others have deleted, for ever. |
| **a property of the table, with a copy in each summary** | Chosen. It outlives expiry and compaction, and a person can set it. The copies are the earlier receipts that a restore needs. |

A catalog can compare no property. So every commit adds a snapshot, even without rows, and asserts the branch's last one, the table's UUID, its schema and its partition spec. The mark was read with that snapshot.
After a rollback the branch is as it was, but a late commit then has an old sequence number, which Java's catalog refuses.
After an unknown outcome the mark is read again. Files stay after a 409 too, as a gateway may have sent the commit twice.

## What is the library's

`iceberg` 0.11 writes the manifests and their list, in a sandbox. Its transactions were of no use: they move an append onto a newer snapshot without asking, which is just how a deposed writer would deliver twice,
and a commit cannot be built without them. So there is a small client of our own, beside the one that inputs use. Data files are those of Delta tables, with field ids.

A list with a manifest for each commit would make every reader open them all. Baton merges its own once 32 are below 1 MiB. It expires no snapshots, as how long they stay is the owner's choice.

The catalog chooses a new table's location, which `--allow-write` and restrictions go by. So a staged creation asks for it first, and a refused run makes no table.

## What SeaweedFS 4.18 showed

- **Its catalog is not atomic.** Six commits at once after one snapshot: in 3 of 12 rounds, two or three were answered with 200, and one was kept. Mark and rows go together, so Baton would deliver again,
  but another writer would lose its commit. The tests put a gateway before it that lets one request through at a time, and asks for an OAuth login.
- It answers 200 to making a table that exists, and making one in a missing namespace spoils that name. Baton looks for the namespace first.
- Its buckets refuse a manifest unless the name is `UUID-mN.avro`. Baton's were first called `baton-...`, and are now known by how the UUID begins.

## What an independent check found

It used Java's `JdbcCatalog` behind the library's REST handlers (1.10.1), with tables in a folder, and Spark 3.5.

- **Spark with Iceberg 1.9.2 could not read `_version` or `_row`,** and so no `SELECT *`. They were `DELTA_BINARY_PACKED`, as in Delta tables, which its vectorized reader lacks. They are now plain. That costs 4 bytes a row (64 MB for 51, at 3 million rows).
- **A commit that was made, and then answered with 400, lost its files,** and with its manifest list the table. A refusal was taken as proof. Files now go only if the table, read again, lacks the snapshot. Only a mock has answered so.
- A rollback and `REPLACE TABLE` keep the mark, so removed rows do not come again, as after Delta's `RESTORE`. The manual had not said so.

These were right: filters on the bounds of every flat type; a late commit after a rollback, a replace, a new partitioning or an upgrade to version 3; merged manifests beside position deletes and a widened column;
four streams in a table upgraded from version 1, under kills, pauses and failing commits, while Spark appended, compacted and expired.

## Not done

No hosted catalog has been tried. Speed was not measured. Partitioned tables and format version 3 wait.
Nothing writes a file again that a careless removal of orphans has taken, as for [Delta](delta-sinks.md). A commit that loses to another leaves its manifests, and a catalog that answers every commit with 5xx gets new files at each retry.
