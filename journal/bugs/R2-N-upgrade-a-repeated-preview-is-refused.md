# A preview that is repeated after an upgrade can be refused

**State:** open. **Found by:** the fourth independent check of the core.

**How it showed.** In one seeded history, a42355aa answered a preview. After the upgrade and the loss of all saved files, the same preview said that its versions came out differently. The run and its other previews were right.

**Cause.** `finish_scratch` reuses the old scratch run, whose replay differs, probably because it now skips batches that it does not read.

**Fix.** None has been tried. By the code, it heals when the scratch run expires, after 10 minutes.

**Test.** None: no reduction of that history showed it.

**Cost.** None yet.
