# N: An INT96 timestamp lost the zone that its file names

**State:** fixed. **Against:** P12.

**Found by.** An independent tester of the clients and connectors.

**How it showed.** pandas wrote 21:00 on 14 November in New York with `flavor="spark"`. A query gave the day as the 15th, and the hour as 2. The output had no zone.

**Cause.** For an INT96, only the unit was taken from the Arrow schema in the footer (`meant_leaf` in `connectors/src/format/parquet/types.rs`).

**Fix.** The zone is taken from it too.

**Test.** The two INT96 columns in New York's zone in `tests/harness/types.py`, which `tests/test_types.py` passes through a run.

**Cost.** Such a column is now `timestamptz` in PostgreSQL. It no longer has the type of an INT96 from Spark itself, which names no zone,
so a folder with both kinds of file is refused.

**Attempts that failed.** None.
