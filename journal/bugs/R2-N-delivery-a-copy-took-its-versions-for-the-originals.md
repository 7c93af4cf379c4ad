# N: A copy took its own versions for the original's

**State:** fixed.

**Found by.** The review of the fix for K11.

**How it showed.** A copy delivered on top of the original's other rows, and its status said that all was delivered.

**Cause.** Runs went on before the copy had written its site. Each worker that looked meanwhile noted the handovers again, at the versions that the
copy had reached.

**Fix.** No run of a copy gets a coordinator until the site is confirmed, and handovers are written only while the site is still the original's.

**Test.** `tests/faults/test_copied_deliveries.py::test_a_copy_that_is_followed_from_its_start_takes_none_of_its_versions_for_the_originals`.

**Cost.** A copy's runs begin up to 2 s later, once.
