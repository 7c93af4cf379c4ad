# N: An offset that contradicts the zone beside it is dropped

**State:** open. **Against:** P5, P12.

**How it showed.** `to_timestamp('2024-07-01 01:30 +0200 GMT', '%F %R %z %Z')` is 01:30 in UTC. It should be an error, as it is for a zone
that is not at UTC's offset on that day. A text whose offset and zone agree is read rightly.

**Cause.** DataFusion reads such a text again in UTC. [The check for that](N-functions-a-format-dropped-the-zone.md) lets it pass if the named zone makes
no difference, and does not look at the offset.

**Fix.** None yet. `drops_zone` in `types/src/time_texts.rs` could also ask for an offset other than zero where there is a name.

**Test.** `test_an_offset_that_contradicts_its_zone_is_an_error` in `tests/test_functions.py`, which is expected to fail.

**Cost.** None.

**Attempts that failed.** None was made. It was found too late for a change to be tested.
