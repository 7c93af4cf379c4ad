# R2-V2: the console's form changed what was not edited

**State:** fixed. **Found by:** the round's opening check of the console.

**How it showed.** A parameter lost its line break. Editing one cell made 0.0 of another's -0.0, and reordered a map with integer keys.

**Cause.** A one-line input drops line breaks, and so counted as edited. Rows went through JavaScript's numbers and objects.

**Fix.** Such a parameter gets a text box, and is compared as a box holds it. Numbers keep their digits, and keys their order.

**Test.** `tests/test_console_changes.py::test_a_fork_keeps_the_parameters_that_were_not_edited` and `test_an_edit_of_one_cell_leaves_the_others_as_they_are`.

**Cost.** A browser without `JSON.rawJSON` is refused when it sends rows.
