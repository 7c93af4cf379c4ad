# N: A line break in a row made a line of its own in a failed run's error

**State:** fixed. **Against:** P98.

**Found by.** The independent tester who checked the promises.

**How it showed.** A cast failed on a text with a line break. `status --follow`, `state --follow` and `results` printed what came after it as a line of their own.

**Cause.** The printer of errors keeps line breaks, for messages of several lines. The run's reason was put into such a message as it was, and so was a delivery's.

**Fix.** Both are escaped first, as in `baton status RUN`.

**Test.** `tests/test_text.py::test_a_row_makes_no_line_of_its_own_in_the_error_of_a_command`.

**Cost.** A reason of several lines is shown on one.

**Attempts that failed.** None.
