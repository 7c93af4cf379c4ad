# An unrelated restriction closed a run without files

**State:** fixed.

**Found by:** the first independent check of the guards.

**How it showed.** A run read only PostgreSQL. A folder below its `--data` was restricted. Its delivery stopped, and its owner could neither see it nor submit it again.

**Cause.** Sources without paths counted as the whole data root.

**Fix.** They count as nothing there, unless the workflow has no inputs at all. Connections, other runs and the places of a catalog's tables are sources of their own.

**Test.** `tests/test_real_sources.py::test_a_run_without_files_does_not_read_its_data_root`.

**Cost.** A run of an earlier release keeps the root among its sources, and needs an admin's `resume` after such a restriction.

**An attempt that failed.** Not to judge such a root at all. The review found that outsiders could then probe for folders. So a root within a restricted folder is refused.
