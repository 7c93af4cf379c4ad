# R2-V11: some of the console's controls did nothing

**State:** fixed. **Found by:** the round's opening check of the console.

**How it showed.** Steps and Fork offered no newer versions. A download did nothing if it was too large, or followed the typing of a version. An amendment could not be taken back.

**Cause.** Those tabs drew the status once. A download ended with its view, and State dropped its refusal. Rows were "edited" only if they differed from the version's.

**Fix.** Every picker follows the run. A download outlasts its view, takes its version from the address, and has its own notice. A table that has been amended may be sent unedited.

**Test.** `tests/test_console_changes.py::test_an_amendment_is_taken_back`, and the tests of later versions and of downloads in `tests/test_console_versions.py`.

**Cost.** None.
