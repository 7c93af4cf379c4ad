# M9: two kinds of sound model were refused

**State:** fixed. **Found by:** the round's opening check of models.

**How it showed.** A no-break space in a name counted as one more feature, and a threshold of `Infinity` as damage.

**Cause.** Names were split at any white space, and only a bare `NaN` was allowed for.

**Fix.** Names are split where LightGBM splits them. Bare words are quoted outside of texts only, and each threshold is parsed from its own digits.

**Test.** `test_a_name_may_have_any_space_or_word`, `test_a_threshold_may_be_infinite` in `tests/test_model_files.py`.

**Cost.** None.
