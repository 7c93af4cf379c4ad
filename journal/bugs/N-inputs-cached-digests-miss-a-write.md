# N: With `BATON_CACHE_DIGESTS`, a new run can give the answer of a file's old contents

**State:** fixed. **Against:** P6, P8, P58.

**How it showed.** With `BATON_CACHE_DIGESTS=true`, a value in a file of 72 MB was changed through a memory mapping. A run that
was submitted afterwards finished with the old sum. Without the setting it gave the new one.

**Cause.** It is [W26](W26-mapped-write-gives-the-old-answer.md), whose fix switched the cache of digests off by default, and kept
it as a setting. The documents warn of it, but no setting may change an answer.

**Fix.** The cache and its setting are removed. Nothing but reading a file shows that it has not changed.

**Test.** `tests/faults/test_inputs.py::test_a_write_through_a_memory_mapping_gives_a_new_run_the_new_answer`;
`tests/test_configuration.py`, in which the setting is now refused. Two unit tests of the cache went with it.

**Cost.** No fleet can spare a warm run from reading the columns that it may need at submission.
