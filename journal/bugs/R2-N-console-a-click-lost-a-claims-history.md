# R2-N: a click lost a claim's history

**State:** fixed. **Found by:** the review of the fixes for the console.

**How it showed.** A claim that was in all 6 versions, each time with another `ring_id`, was said to be in 1.

**Cause.** The fix for V7 put every id column into the key.

**Fix.** A click adds an id only if it tells the row from others of its version.

**Test.** `tests/test_console_values.py::test_a_click_follows_a_claim_whose_other_id_changes`.

**Cost.** A click on a row with several ids first makes up to one request for each. A first id that is unique in the clicked version may match other rows in another.
