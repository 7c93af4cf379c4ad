# M3: LightGBM's categories went to another feature

**State:** fixed. **Found by:** the round's opening check of models.

**How it showed.** With an ordered category beside a categorical column of plain integers, 998 of 1,000 scores were wrong.

**Cause.** The lists of categories were paired with the categorical features whenever there were equally many.

**Fix.** A pair stands only if the codes that training saw fit the list, and either no other feature fits it, or they alone reach its last label. Otherwise the workflow names the columns under `categories`. That also admits ordered categories, which were refused.

**Test.** `test_an_ordered_categorys_labels_go_to_no_other_feature` in `tests/test_model_files.py`.

**Cost.** A sound model needs the option if, say, a category of two numbers stands beside a flag, or its last label was too rare for training to see.

**A first attempt** asked only if another feature reached as high a code. The review of this fix trained on a part of a frame, and every score was wrong again.

**What the file cannot show.** If the plain integers run exactly to the list's last code, and the real category's codes do not, the file is that of an ordinary model. `categories` settles that too.
