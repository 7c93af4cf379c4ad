# M1: XGBoost's categories were taken for their codes

**State:** fixed. **Found by:** the round's opening check of models.

**How it showed.** After `save_best`, 982 of 1,000 scores were wrong: region 1 was scored as the category with the code 1.

**Cause.** A categorical feature whose file lists no categories got no labels, and a feature without labels took any number as it came.

**Fix.** Such a feature has `Labels::Codes`, and the model is refused until the workflow names it under `codes`.

**Test.** `test_categories_that_the_file_does_not_list_are_not_taken_for_codes` in `tests/test_model_files.py`.

**Cost.** A workflow that rightly gave codes must say so. A model that was trained on an array has the same file.
