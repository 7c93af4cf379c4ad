# N: `down` in a copy of a cluster's folder stopped the original

**State:** fixed. **Against:** P81.

**Found by.** An independent tester of the clients and connectors.

**How it showed.** In a copy of a running cluster's folder, `up` started nothing and said that it was ready, and `down` killed the original's nodes.

**Cause.** The copy of `cluster.json` names the same processes.

**Fix.** Both refuse if a live node works in another folder that has a `cluster.json` (`open` in `cli/src/launch/background.rs`). A folder that was moved still works.

**Test.** `tests/test_launcher.py::test_a_copy_of_a_folder_does_not_command_the_original`.

**Cost.** None.

**Attempts that failed.** None.
