# M8, K9: a `dart` regressor was beyond the promised bound

**State:** fixed. **Found by:** the round's opening check of models.

**How it showed.** Its scores were 7e-5 from `XGBRegressor`'s.

**Cause.** The class predicts with each tree alone, adding the base score and taking it off again in 32-bit floats. A `Booster` does not.

**Fix.** The leaves of a file that such a class has saved are rounded in the same way. The bound stays relative above 1, because XGBoost gives 32-bit floats: at 1,000 two neighbours are 6e-5 apart, and its `expf` is the host's own.

**Test.** `test_large_amounts_are_the_regressors_own` in `tests/test_model_files.py`.

**Cost.** None.
