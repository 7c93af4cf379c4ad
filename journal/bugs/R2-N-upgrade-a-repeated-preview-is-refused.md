# A preview that is repeated after an upgrade can be refused

**State:** fixed. **Found by:** the fourth independent check of the core.

**How it showed.** In one seeded history, a42355aa answered a preview. After the upgrade and the loss of all saved files, the same preview said that its versions came out differently. The run and its other previews were right.

**Cause.** `finish_scratch` reuses the old scratch run, whose replay differs, probably because it now skips batches that it does not read.

**Fix.** A scratch run's key has the edition, and a run of another edition has no previews.

**Test.** `tests/test_upgrade.py::test_a_finished_run_is_read_whole_and_never_computed_again`. No reduction of the history itself showed it.

**Cost.** None yet.
