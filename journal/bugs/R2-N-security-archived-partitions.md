# Archived partitions close an open table

**State:** open.

**Found by:** the review of the fixes for S2 and S4.

**How it showed.** 60 partitions of an open table were links into a folder that also holds a restricted one. An outsider was refused the table, even
its partition that is no link. With 5 links it is read, and a42355aa reads it with 60.

**Cause.** Since da073e7a the places of pruned files, and of a Delta table's links, are among a run's sources. Over 2 KiB, `RealPlaces::add` replaces
them by their common folder, which contains the restricted one.

**Fix.** None was tried. Places would have to be kept exactly, within the bound on a run's record.

**Test.** `tests/test_real_sources.py::test_a_table_stays_open_whose_many_links_lead_beside_a_restricted_folder`, a strict xfail.

**Cost.** Too much is refused; nothing leaks.
