# M2: a model that was trained further lost its new trees

**State:** fixed. **Found by:** the round's opening check of models.

**How it showed.** Every score was last month's.

**Cause.** The attributes `scikit_learn` and `best_iteration` were taken as proof that a classifier had saved the file. A `Booster` keeps both from a file that it has loaded.

**Fix.** If such a file has trees after its best round, the workflow must say `rounds: best` or `rounds: all`.

**Test.** `test_the_workflow_says_whether_rounds_after_the_best_count` in `tests/test_model_files.py`.

**Cost.** Every classifier that stopped early needs the option.

**Tried.** No field of the file tells the two apart: from version 2 on it does not hold `early_stopping_rounds`. The sums of the hessians change with the data, but that would be a guess.

The first version ignored `rounds: best` for a `Booster`'s own file, which the review of this fix found.
