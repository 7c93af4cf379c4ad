# An upgrade failed a stream with decimal commas

**State:** fixed. **Found by:** the review of the fixes for CSV.

**How it showed.** `13,50;1,250` failed a stream that a42355aa had begun with `12,50;0,5`.

**Cause.** That release's pins have no record of decimal signs, which was taken for a column that has shown none.

**Fix.** In such a run, a file with semicolons whose columns of numbers show only decimal commas is read with commas.

**Test.** In `tests/faults/test_upgraded_csv.py`: `test_a_csv_stream_goes_on_unless_its_options_have_another_meaning`.

**Cost.** In those runs one column still decides for another. Files with tabs get no such benefit.
