# R2-V3: Compare called an old answer the newest

**State:** fixed. **Found by:** the round's opening check of the console.

**How it showed.** An unchanged fork that had finished was shown as running, with 244 differences "in the newest saved versions".

**Cause.** The view asked once, and could not know which versions were compared.

**Fix.** It follows both runs, asks for the versions by number (`version` and `other_version`), and names them. A column that only one run has is not shown as changed.

**Test.** `tests/test_console_versions.py::test_a_comparison_follows_its_runs_and_names_their_versions`.

**Cost.** Up to one comparison a second while the runs save versions and the tab is seen.
