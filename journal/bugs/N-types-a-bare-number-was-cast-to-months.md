# N: A text without a unit was cast to an interval of months

**State:** fixed. **Against:** P5.

**Found by.** An independent tester of the core.

**How it showed.** `'3'::INTERVAL` was three months, and `INTERVAL '3'` three seconds.

**Cause.** Arrow's cast and DataFusion's constant have different default units.

**Fix.** The cast adds the unit (`types/src/interval_texts.rs`).

**Test.** `tests/test_functions.py::test_a_number_without_a_unit_is_seconds_in_any_interval`.

**Cost.** Such a cast copies its texts. It was not timed.

**Attempts that failed.** An independent tester showed that the first fix missed `date_bin('900', ts)`. `test_a_half_and_a_width_are_read_as_they_are_written` has it.
