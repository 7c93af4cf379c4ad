# R2-V4: one version stood in for another in the console

**State:** fixed. **Found by:** the round's opening check of the console.

**How it showed.** A link to a version that was let go, came before a fork, or had failed showed the nearest saved one.

**Cause.** `Place.number` and the picker clamped.

**Fix.** Neither does. The cluster is asked for the very version, and its refusal is shown beside the picker. An unknown sink is refused too.

**Test.** `tests/test_console_versions.py::test_no_version_stands_in_for_one_that_retain_has_let_go` and the two after it. Three checks that relied on the clamp were replaced, in `tests/test_console.py`.

**Cost.** None.
