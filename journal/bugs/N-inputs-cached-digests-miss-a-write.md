# N: With `BATON_CACHE_DIGESTS`, a new run can give the answer of a file's old contents

**State:** open. **Against:** P6, P8, P58.

**How it showed.** With `BATON_CACHE_DIGESTS=true`, a value in a file of 72 MB was changed through a memory mapping. A run that
was submitted afterwards finished with the old sum. Without the setting it gave the new one.

**Cause.** It is [W26](W26-mapped-write-gives-the-old-answer.md), whose fix switched the cache of digests off by default, and kept
it as a setting. The documents warn of it, but no setting may change an answer.

**Fix.** None has been tried. To remove the setting would do, at the cost of reading the inputs at every submission, as the
default does.

**Test.** `tests/faults/test_inputs.py::test_a_write_through_a_memory_mapping_gives_a_new_run_the_new_answer`, which is
expected to fail with the setting.
