# R2-V9: a redraw overwrote the version that was being typed

**State:** fixed. **Found by:** the round's opening check of the console.

**How it showed.** Typing 40 on a live run's State led to version 2198.

**Cause.** The box followed the newest version.

**Fix.** The box and the listed tables stay at their version while the box has the focus.

**Test.** `tests/test_console_versions.py::test_a_version_is_typed_while_others_are_saved`.

**Cost.** None.
