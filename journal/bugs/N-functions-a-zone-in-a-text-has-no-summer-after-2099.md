# N: A zone that a text names has no summer time after 2099

**State:** fixed. **Against:** P5, P12.

**How it showed.** `'2150-07-01 12:00:00 America/New_York'` is read as 17:00 in UTC, and should be 16:00. So it is in a cast, and in `to_timestamp`
with or without a format. `AT TIME ZONE` of a timestamp is right.

**Cause.** The library of zones lists their changes only through 2099. [The fix for that](W47-summer-time-ends-in-2100.md) corrects the zone of a type.
Arrow and DataFusion look up a zone in a text themselves.

**Fix.** Before such a text is read, its zone's name gives way to the offset that `Zone` finds (`with_fixed_offset` in `types/src/time_texts.rs`).
That is done in casts to timestamps and dates, also of constants and inside lists, and in `to_timestamp` and `to_unixtime`.

**Test.** `test_a_zone_that_a_text_names_has_summer_time_after_2099` in `tests/test_functions.py`, which fails without the fix.

**Cost.** One more look at the last letter of each such text. With a format, a summer after 2099 is an error in the few zones that are not a whole
number of hours from UTC, as `%Z` takes no offset.

**Attempts that failed.** The first fix made a time that the zone skips unreadable, which it is not in earlier years. It also caused
[a failure for NULL structs](N-functions-a-cast-reads-the-fields-of-a-null-struct.md), and [missed some readers of texts](N-functions-some-texts-still-have-no-summer-after-2099.md).
