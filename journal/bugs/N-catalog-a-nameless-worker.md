# N: Another's blank note counts for a worker whose name is empty

**State:** fixed. **Against:** P18.

**How it showed.** It was found by [an independent check](attempts-majorities-and-blank-notes.md). A worker was started with `--name ""`, and was down without
a note. Another had left a blank note, and was forgotten. The notes were staged in etcd. A third worker removed its old files, where with any other name it waits.
No rows were lost, but only that wait protects a run of which the absent worker alone knows.

**Cause.** [A blank note](N-catalog-a-frozen-worker-checked-in-to-an-older-catalog.md) is one that is signed with the empty name, and nothing refuses that name.

**Fix.** A worker with an empty name does not start (`check_names` in `cli/src/node.rs`).

**Test.** `test_a_worker_needs_a_name`, in `tests/faults/test_forgetful_catalog.py`. It replaces the case of `test_a_blank_note_counts_for_no_one` that started such a worker.

**Cost.** None.

**Attempts that failed.** None.
