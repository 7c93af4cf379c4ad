# N: A map that holds structs failed the run for a key of a wider type

**State:** fixed. **Against:** P5, P12.

**How it showed.** An independent check aimed at [the last fix to keys](N-functions-a-key-or-a-text-was-still-cut.md).

- `map_extract(m, {a: 1})` failed the run if the keys' field was a `DECIMAL`. It had worked before that fix.
- So did `map_extract(m, 1)` for `INTEGER` keys if the values were structs, and `=` between two such maps with different types of key.
- The key `[1]` made the keys `['a']` and `['1']` be cast to numbers, which failed. That too had worked.
- A key `{a: 1, c: 2}` found the entry of `{a: 1, b: NULL}`, and times inside a list or a struct were still cut.

**Cause.** The map is cast to the type that its keys share with the wanted key. DataFusion's cast will not change the type of a map's keys once a
struct is involved. And for nested keys the shared type was DataFusion's, not the one that each part would have had alone.

**Fix.** Baton casts the keys first (`columns/src/plain/maps.rs`). A nested key is widened part by part, and one with a field that the map's
keys lack is refused (`query/map_keys.rs`).

**Test.** `test_a_map_with_structs_finds_an_equal_key_of_another_type` and `test_a_key_with_a_field_that_the_map_lacks_is_refused` in
`tests/test_functions.py`. Both fail without the fix.

**Cost.** Such a map is copied once more for the cast.

**Attempts that failed.** Casting only a map at the top missed those inside a list.
