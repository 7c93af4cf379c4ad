# M6: categories passed through inexact doubles

**State:** fixed. **Found by:** the round's opening check of models.

**How it showed.** Twenty providers with ids of 18 digits were scored as one, and some rates counted as unseen.

**Cause.** Labels were doubles, and the JSON parser may miss a long fraction by one bit.

**Fix.** Each label is parsed from its own digits. Long integers stay integers, in the model and in the argument.

**Test.** `test_categories_stay_exact` in `tests/test_model_files.py`.

**Cost.** A float is refused for a category of such integers.
