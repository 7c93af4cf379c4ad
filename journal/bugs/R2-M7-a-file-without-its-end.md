# M7: a LightGBM file without its end lost its categories

**State:** fixed. **Found by:** the round's opening check of models.

**How it showed.** A file that lacked its last 1,000 bytes was accepted, and its categories were taken for codes.

**Cause.** Only `end of trees` was demanded.

**Fix.** The file must reach its list of categories, or end with its parameters. In the second case, and for a `Dataset` from a binary file, categorical features need `codes`.

**Test.** `test_a_lightgbm_file_that_is_cut_off_anywhere_after_its_trees_is_refused`, `test_a_binary_dataset_has_forgotten_its_categories` in `tests/test_model_files.py`.

**Cost.** Models of LightGBM's command line or of R need `codes` for their categorical features.
