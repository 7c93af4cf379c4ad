# N: A folder's fsync could count while another thread held its error

**State:** fixed. **Against:** P16.

**How it showed.** It was found by reading, as a remainder of [L2](L2-failed-fsync-is-believed.md).

**Cause.** The kernel gives a folder's error to one caller. Between that call's return and its note of the failure,
another thread could fsync the same folder with success, see no note, and acknowledge a name that was never written.

**Fix.** An fsync of a folder counts only once all that overlapped it have ended (`host/naming.rs`).

**Test.** `a_failure_that_is_slow_to_be_noted_still_fails_the_others` in `host/src/naming.rs`.

**Cost.** A durable write may wait for another's fsync of a folder on the same disk. That has not been measured.
