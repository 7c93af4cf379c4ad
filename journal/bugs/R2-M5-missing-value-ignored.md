# M5: XGBoost's `missing=-999` was ignored

**State:** fixed. **Found by:** the round's opening check of models.

**How it showed.** Claims with -999 were scored as very small ones.

**Cause.** The estimator's attribute was never read.

**Fix.** It is read, and that number counts as missing.

**Test.** `test_a_missing_value_that_the_file_names_is_missing` in `tests/test_model_files.py`.

**Cost.** One comparison for each value.

**What the file cannot show.** From version 2 on XGBoost does not save the value, and a class that loads the file forgets it too. So the manual promises what the loaded file predicts, and gives `nullif`.
