# N: A zone that a text names still has no summer time after 2099 in a CSV file and in some functions

**State:** fixed. **Against:** P5, P12.

**How it showed.** It was found by [an independent check](attempts-trust-recovery-and-late-summers.md). `2150-07-01 19:30:00 America/New_York` is 23:30 in UTC.
It is read an hour later in a CSV file, in `to_date`, and as a constant that is given to `date_part`, `extract`, `date_trunc` or `date_bin`.

**Cause.** [The fix for casts and `to_timestamp`](N-functions-a-zone-in-a-text-has-no-summer-after-2099.md) does not reach these readers of a text.

**Fix.** CSV files and `to_date` now call `with_fixed_offset` too. Such a constant is kept from DataFusion's coercion, so that Baton's own cast reads it
(`shield_constants` in `sql/src/query/texts_for_times.rs`).

**Test.** `test_a_csv_file_has_summer_time_after_2099` and `test_a_function_that_is_given_a_text_has_summer_time_after_2099` in `tests/test_functions.py`.
Both fail without the fix.

**Cost.** One more look at the last letter of each timestamp in a CSV file. With a format, `to_date` of a summer after 2099 is an error in a zone that is
not a whole number of hours from UTC.

**Attempts that failed.** None.
