# Leads on models and upgrades

| lead | outcome |
| --- | --- |
| XGBoost that was trained on sparse data differs when it is given zeros | Ruled out. The file does not say so, and the library gives Baton's scores for the same dense rows. The manual gives `nullif(x, 0)`. |
| LightGBM from a binary `Dataset` loses its categories | Reproduced, and fixed with [M7](R2-M7-a-file-without-its-end.md). |
| A cast gets swapped features past the check of names | Reproduced. The check looks through casts: `test_a_wrong_call_or_file_is_refused`. |
| The code -0.5 differs | Reproduced. LightGBM cuts it to 0, and XGBoost takes it for no category: `test_a_negative_code_is_no_category_of_xgboost`. |
| More changes of meaning pass an upgrade; two releases agree on a plan's digest | Fixed with [B9](R2-B9-an-upgraded-run-went-on-with-another-meaning.md). |
