# N: A folder of another release was changed before it was refused

**State:** fixed. **Against:** none.

**How it showed.** `test_a_folder_of_another_release_is_refused_and_left_alone` in `tests/test_operations.py` compares every file
before and after the refusal. It is also this fix's test.

**Cause.** A node takes its folder's lock before it reads the format, and opened the lock file in a way that emptied it.

**Fix.** The file is opened without that (`host/src/disk.rs`).

**Cost.** None.
