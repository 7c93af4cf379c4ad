# `why` crashed for every run that delivers

**State:** fixed, before any release. **Found by:** the gate.

**How it showed.** `why` of a run with a PostgreSQL sink answered "showing these rows crashed".

**Cause.** [An earlier fix](R3-X-a-follower-waits-for-an-overtaken-run.md) gave a delivery the field `is_overtaken`, and left it out of the JSON while it was false. A sandbox gets the status in a binary form without names, where no field may be left out.

**Fix.** The field is always written.

**Test.** `tests/test_read_back.py::test_every_reader_gets_long_texts_that_sort_together`.

**Cost.** One more field in the JSON of each delivery.
