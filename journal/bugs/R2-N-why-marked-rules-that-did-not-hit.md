# `why` marked rules that did not hit the row shown

**State:** fixed. **Found by:** the fourth independent check of SQL and models.

**How it showed.** A step applied the rules to a changed amount of 100, and `why --not` marked `amount > 500`. Two rows with one hit each gave "2 of 2 rules hit the row".

**Cause.** The marks came from an earlier step's `rules_hit`. The command counts over all rows of the key.

**Fix.** No rule is marked if the step that drops the row applies that rule set itself. With several rows, the title says that the count is over all of them.

**Test.** `tests/test_why.py::test_no_rule_is_said_to_hit_a_row_that_it_does_not`.

**Cost.** Such a step gets no marks, even where the earlier ones would have been right.
