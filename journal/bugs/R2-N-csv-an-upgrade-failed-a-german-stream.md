# An upgrade failed a stream with decimal commas

**State:** fixed. **Found by:** the review of the fixes for CSV.

**How it showed.** `13,50;1,250` failed a stream that a42355aa had begun with `12,50;0,5`.

**Cause.** That release's pins have no record of decimal signs, which was taken for a column that has shown none.

**Fix.** In such a run a file is read with commas if no column of numbers shows a point, and one that had fractions in the
first batch shows a comma, by a value that is no list such as `1,2`.

**Test.** In `tests/faults/test_upgraded_csv.py`: `test_a_csv_stream_goes_on_unless_its_options_have_another_meaning`,
`test_only_a_column_of_fractions_stands_in_for_signs_that_are_not_on_record`.

**Cost.** In those runs a column of fractions still vouches for another, as it did when they were accepted.

**An attempt that failed.** Any column of numbers could vouch, and only between semicolons. A list in a column of counts then
made thousands a fraction, and sound files with tabs failed.
