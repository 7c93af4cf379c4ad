# N: A map's key, and a text that meets a time of day, were still cut in places

**State:** fixed. **Against:** P5.

**How it showed.** An independent check aimed at the fixes for [keys of maps](N-functions-a-map-found-another-key.md) and for
[times of day](N-functions-times-in-two-units-were-refused.md).

- `map_extract` found the entry of `[1]` for `[1.5]`, that of a `FLOAT` 1 for 1.00000001, and that of 00:00:01 for 00:00:01.5.
- For a time in milliseconds, `t = '00:00:00.0015'` used all the digits, but `IS DISTINCT FROM` and a simple `CASE` cut them off.

**Cause.** Both fixes listed the types and the forms that they covered, and these were not among them.

**Fix.** They are now (`query/map_keys.rs`, `query/times_of_day.rs`).

**Test.** New conditions in `test_a_map_finds_only_an_equal_key` and `test_times_of_day_are_compared_in_any_units` in `tests/test_functions.py`,
which fail at 66be8e8.

**Cost.** A map with `FLOAT` keys no longer has an entry for the `DOUBLE` 0.1, just as `=` tells those two apart. A cast of the key helps.
The fix also [broke some keys that are structs](N-functions-a-map-with-structs-failed-for-a-wider-key.md), which is mended.

**Attempts that failed.** None.
