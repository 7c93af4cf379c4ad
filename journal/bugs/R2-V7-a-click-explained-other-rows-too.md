# R2-V7: a click explained other rows too

**State:** fixed. **Found by:** the round's opening check of the console.

**How it showed.** "2 of 2 rules hit the row", of a claim that one had hit.

**Cause.** The first id column, a provider's, was taken for a unique key.

**Fix.** A click asks for all of a row's id columns. Where a key still has several rows, the panel says that the rules hit at least one of them.

**Test.** `tests/test_console_values.py::test_a_click_explains_its_own_claim_and_not_all_of_its_providers`.

**Cost.** The history of a clicked row has only the versions in which all its ids agree.
