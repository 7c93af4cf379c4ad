# N: An offset that contradicts the zone beside it is dropped

**State:** fixed. **Against:** P5, P12.

**How it showed.** `to_timestamp('2024-07-01 01:30 +0200 GMT', '%F %R %z %Z')` is 01:30 in UTC. It should be an error, as it is for a zone
that is not at UTC's offset on that day. A text whose offset and zone agree is read rightly.

**Cause.** DataFusion reads such a text again in UTC. [The check for that](N-functions-a-format-dropped-the-zone.md) lets it pass if the named zone makes
no difference, and does not look at the offset.

**Fix.** `drops_zone` in `types/src/time_texts.rs` looks at the offset too. That check had also taken an offset for a name, which DataFusion does not,
and so refused a text that a later format reads. It no longer does.

**Test.** `test_an_offset_that_contradicts_its_zone_is_an_error` in `tests/test_functions.py`, which fails without the fix, and
`test_an_offset_is_no_name_of_a_zone_so_the_next_format_reads_it`.

**Cost.** Such a text now fails the run.

**Attempts that failed.** None.
