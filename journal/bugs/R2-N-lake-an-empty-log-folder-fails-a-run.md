# An empty `_delta_log` fails a restored run

**State:** open. **Found by:** the fourth independent check of the operator's tools.

**How it showed.** The new data root had its folders but no file yet. The run failed for good, where it should pause.

**Cause.** Not traced. The folder probably passes for a mounted table that was vacuumed.

**Fix.** None has been tried. Restore only once the data is copied.

**Test.** The test that names this file is expected to fail.

**Cost.** None yet.
