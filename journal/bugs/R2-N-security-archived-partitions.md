# Archived partitions close an open table

**State:** fixed.

**Found by:** the review of the fixes for S2 and S4.

**How it showed.** 60 partitions of an open table were links into a folder that also holds a restricted one. An outsider was refused the table, even
its partition that is no link. With 5 links it is read, and a42355aa reads it with 60.

**Cause.** Since da073e7a the places of pruned files, and of a Delta table's links, are among a run's sources. Over 2 KiB, `RealPlaces::add` replaced
them by their common folder, which contains the restricted one.

**Fix.** Too many partitions first give way to `day=`, which stands for all those of that column in their folder, and for nothing beside them.

**Test.** `tests/test_real_sources.py::test_a_table_stays_open_whose_many_links_lead_beside_a_restricted_folder`.

**Cost.** A run's record is bounded, so many links with other names, or beside a restricted partition of the same column, still close a table.
A worker of an earlier release takes `day=` for one folder.

**Later.** The submission keeps all the places that it knows of, and is asked whenever the record's merged ones would refuse a reader. Only those that later batches and refreshes add are still merged.
