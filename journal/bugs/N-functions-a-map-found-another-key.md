# N: `map_extract` found the entry of another key

**State:** fixed. **Against:** P5.

**How it showed.** `map_extract(m, 1.5)` gave the entry of 1, and a timestamp at noon gave the entry of its date. An independent check found it.

**Cause.** DataFusion casts the key to the type of the map's keys, which cuts off the rest.

**Fix.** Integers, decimals, dates and timestamps are compared in the type that `=` would use (`query/map_keys.rs`).

**Test.** `test_a_map_finds_only_an_equal_key` in `tests/test_functions.py`.

**Cost.** A map's keys are cast if their type is the narrower one.

**Attempts that failed.** None.
