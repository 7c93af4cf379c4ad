# R2-K5: Damage that leaves a Parquet file readable gives wrong values

**State:** no fix is possible, if most machines have the damage before the submission.

**Found by** the round's opening check of the known issues.

**How it showed.** One bit turns 1500 into 1501, in a page without a checksum, and the sum is 4,501.

**Cause.** The damaged file is, byte for byte, the sound file that its writer makes of the other value. Nothing tells the two apart.

**Fix.** Damage after the submission, or on a minority of the machines, is found by digests and votes, and [those cover tables too](R2-A8-a-bad-bit-in-a-tables-file-changed-the-answer.md).
Checksums of pages are checked where a writer has stored them, and so is [what a footer says twice](N-inputs-a-damaged-footer-is-believed.md).

**Test.** `tests/lake/test_trust.py::test_a_bit_that_has_flipped_on_every_machine_before_the_submission_is_data`.

**Cost.** None.
