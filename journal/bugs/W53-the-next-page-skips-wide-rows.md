# W53: The console's "Next" skipped claims whose rows are wide

**State:** fixed. **Against:** P34.

**How it showed.** Of 40 claims of 3 MiB each, some were on no page.

**Cause.** A worker cuts a page short at 32 MiB, and the buttons always moved by 25 rows.

**Fix.** "Next" goes to the row after the last that is shown. "Previous" shows a page that reaches the row before the first.

**Test.** `tests/test_console.py::test_paging_skips_no_row_where_a_worker_cuts_pages_short`.

**Cost.** Over wide rows, "Previous" may take several requests.
