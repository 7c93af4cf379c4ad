# M3: LightGBM's categories went to another feature

**State:** fixed. **Found by:** the round's opening check of models.

**How it showed.** With an ordered category beside a categorical column of plain integers, 998 of 1,000 scores were wrong.

**Cause.** The lists of categories were paired with the categorical features whenever there were equally many.

**Fix.** A pair stands only if the codes that training saw fit the list, and no other feature could have it: its values in training are no such codes, or it is given as a `BOOLEAN` and the list has over two labels. A list of texts needs a text, so a wrong pair cannot be called. Otherwise the workflow names the columns under `categories`. That also admits ordered categories, which were refused.

**Test.** `test_an_ordered_categorys_labels_go_to_no_other_feature` in `tests/test_model_files.py`.

**Cost.** A sound model needs the option if a category of numbers stands beside a feature of small integers. The refusal has the line to paste.

**A first attempt** asked only if another feature reached as high a code. The review of this fix trained on a part of a frame, and every score was wrong again.

**A second** let a pair stand if its feature alone reached the list's last code. But if plain integers run to that code, and the real category's codes do not, the file is that of an ordinary model (`test_nor_where_plain_integers_run_to_its_last_code`).

**Not taken.** Asking for `categories` with every list of numbers. That is as safe, and also refuses the models in which only one pairing is possible.
