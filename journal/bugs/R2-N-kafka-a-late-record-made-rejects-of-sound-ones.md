# After an outage, one late record made rejects of sound ones

**State:** fixed where the late records are fewer than the sound ones before them, and open otherwise.

**Found by** the review of the fix for A20, which caused it.

**How it showed.** A run was down for three hours. After two quiet ones came 50 claims with the true time, and one that was 90 minutes late. The 50 were rejects.

**Cause.** One record with an earlier date counted as proof that all before it were dated ahead.

**Fix.** Both histories leave the same bytes, so `kafka/ahead.rs` takes the one by which fewer records are out of place. A tie goes to "dated ahead".

**Test.** `tests/kafka/test_positions.py::test_nor_does_a_late_record_make_rejects_of_those_before_it`. `test_not_even_of_a_single_one` is expected to fail.

**Cost.** After such an outage, records that were dated ahead and outnumber the sound ones behind them are rows of the batch that they are dated in,
and hold those back until then.
