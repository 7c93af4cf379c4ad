# L7: A sink that had spilled was saved and could not be read

**State:** fixed. **Against:** P7, P18.

**How it showed.** A sink repeated a text of 4 KB in 200,000 rows. On workers that were short of memory the run finished, and
its rows could never be downloaded.

**Cause.** A batch in memory counted a text once for each row, but a spilled one counted it once. Ranges and files were then
cut by a size that was hundreds of times too small.

**Fix.** A batch's size is noted when it goes to disk, so it is the same wherever the rows are. The final cut of
[L6](L6-long-texts-that-sort-together.md) measures the sorted rows themselves, and would bound the files even without that.

**Test.** `tests/test_read_back.py::test_a_sink_that_repeats_a_text_and_has_spilled_can_be_read`

**Cost.** Spilling reads the lengths of the texts once more.

**Attempts that failed.** The size was also what a sort claimed of the worker's memory, so the true size at first paused a run that
used to finish. A sort does not copy a shared text, and now claims what it really holds.
