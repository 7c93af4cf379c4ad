# R2-V1: a fork from the console had another version's state

**State:** fixed. **Found by:** the round's opening check of the console.

**How it showed.** One cutoff was edited in version 99, and version 5 was then chosen. The fork got version 99's other cutoffs.

**Cause.** A box that has been typed in does not follow its default text, and `update` in `console/lib/dom.js` reset only inputs.

**Fix.** A text box is reset whenever the text that it began with changes, and the page says whose edits that has replaced. The form cannot be sent while another version loads.

**Test.** `tests/test_console_changes.py::test_an_edit_of_one_version_is_not_given_to_a_fork_of_another`.

**Cost.** Choosing another version drops the edits of tables that differ in it.
