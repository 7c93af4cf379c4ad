# M4: text categories of digits were taken for codes

**State:** fixed. **Found by:** the round's opening check of models.

**How it showed.** A CSV file whose region codes happened to be all digits was read as numbers, and every score was wrong.

**Cause.** A number for a category of texts was its code.

**Fix.** Such a feature takes only a text, unless the workflow names it under `codes`.

**Test.** `test_a_number_is_not_the_code_of_a_text_unless_the_workflow_says_so` in `tests/test_model_files.py`.

**Cost.** A workflow that gave codes must say so.
