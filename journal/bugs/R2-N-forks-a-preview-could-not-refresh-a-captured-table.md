# `preview --refresh` failed for an input that is another run's table

**State:** fixed.

**Found by:** the merging of the ways to inherit.

**How it showed.** It said that a file "was not pinned in a folder".

**Cause.** A scratch run made no copy of what it had captured.

**Fix.** It makes one, as its later refreshes do.

**Test.** `tests/test_inheritance.py::test_a_preview_reads_another_runs_table_anew`.

**Cost.** The copy is among the parent's files, and stays until that run is deleted.
