# After an outage, one late record made rejects of sound ones

**State:** fixed.

**Found by** the review of the fix for A20, which caused it.

**How it showed.** A run was down for three hours. After two quiet ones came 50 claims with the true time, and one that was 90 minutes late. The 50 were rejects.

**Cause.** One record with an earlier date counted as proof that all before it were dated ahead.

**Fix.** No record is judged by another. The search for such proof is deleted.

**Test.** `tests/kafka/test_outages.py::test_late_records_make_no_rejects_of_sound_ones`.

**Cost.** See what is left of [A20](R2-A20-an-outage-decided-what-was-rejected.md).

**Attempts that failed.** To take the history by which fewer records are out of place. A backlog that followed one fresh record still made a reject of it.

**Since then.** That code has given way to [a fixed start](../kafka-starts-and-dates.md), and the test is `test_after_three_hours_each_record_is_a_row_whatever_its_date`.
