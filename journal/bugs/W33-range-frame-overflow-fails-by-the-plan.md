# W33: The plan decided whether an overflow in a `RANGE` bound failed the run

**State:** fixed. **Against:** P14.

**How it showed.** A window with `RANGE 30 PRECEDING` over the date `infinity` failed the run wherever a plan happened to
compute it, even if the partition was dropped later.

**Cause.** The window added the offset in the type of its key, and failed as a whole if that overflowed. The tracking of
errors knew nothing of that.

**Fix.** The bound is no value of the query, so it need not fit the key's type. For dates and timestamps it is now computed
in nanoseconds of 128 bits (`shifted_instants`), as it already was in a wider type for numbers. It cannot fail.

**Test.** `tests/cases/sql/range_frame_at_the_end_of_time.yaml`.

**Cost.** The keys of such a window take 16 bytes each while its frames are found. The time was not measured.
