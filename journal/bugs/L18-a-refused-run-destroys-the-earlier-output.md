# L18: `run --overwrite` removed the earlier output, and then refused the workflow

**State:** fixed. **Against:** docs/commands.md.

**How it showed.** A mistyped column or `--data` left an empty folder, with the words "nothing was run".

**Cause.** The folder was cleared before the submission.

**Fix.** The folder is locked and checked at the start, and cleared when the new run's first page arrives.

**Test.** `tests/test_client.py::test_a_refused_run_leaves_the_output_that_it_was_to_replace`.

**Cost.** None known.
