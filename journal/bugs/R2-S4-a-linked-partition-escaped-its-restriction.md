# S4: a table's linked partition escaped the restriction of its place

**State:** fixed.

**Found by:** the round's opening check of security.

**How it showed.** A Delta table's partition lay behind a link, in a folder that was later restricted. Old runs over the table stayed open, and an
outsider's new run got the partition's rows from the cache.

**Cause.** Each of a table's files was given the real place of the table's top folder. Links below that were noticed only when a file was opened.

**Fix.** The survey of a Delta or Iceberg table in a folder follows the links to each file, and rights go by where they lead.

**Test.** `tests/test_real_sources.py::test_a_table_is_restricted_with_the_place_that_a_link_in_it_leads_to`.

**Cost.** One `lstat` for each file of such a table at submission, also for those that are then pruned; it was not timed. Runs that a42355aa accepted,
and their forks, keep the places that it noted.

**Later.** For earlier runs, [such a run counts as having read anything](../lasting-restrictions.md#runs-of-a42355aa) (`tests/formats/test_earlier_rights.py`).
