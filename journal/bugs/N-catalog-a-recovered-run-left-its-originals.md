# N: A recovered run could leave its files on disk for good

**State:** fixed. **Against:** P54.

**How it showed.** A run followed the delete of another with its id. An old backup lost both, a third run took the id, and the second came back under a
recovered one. Its files stayed under the former id too, where no `delete` would remove them, and repair even spread them.

**Cause.** Files are filed by id and generation, and a delete raises the generation. The third run's was lower, so repair took its record for one that
is out of date, and kept everything.

**Fix.** Such files are garbage if a run of that generation or a later one has been set aside, and a new read of the catalog still gives the lower one
(`cluster/src/repair.rs`). As ever, old files first wait for every member. The spare of a submission stays unless it is that of a run which was
set aside, as its record may be on its way.

**Test.** `tests/faults/test_forgetful_catalog.py::test_a_recovered_run_leaves_no_files_behind_if_it_had_followed_a_delete`. Before, the originals stayed.

**Cost.** A read of the catalog in each round in which such files wait.
