# An insider's delivery stopped for good

**State:** fixed.

**Found by:** the review of the fix for a closed run that went on delivering.

**How it showed.** A folder was restricted, and its analyst was given the group. She could read her earlier run, but nobody could make it deliver.

**Cause.** Delivery went only by the groups that were stored at submission.

**Fix.** `resume`, by an admin or by the owner with a token that may read the run, waives the restrictions that the run then falls under, even if it
has ended. They are kept in a mirrored key. A later restriction stops delivery again. An admin's `resume` that ends a pause or a halt waives nothing,
as it may be for an outsider; a second one does.

**Test.** `tests/test_real_sources.py::test_resume_by_one_who_may_read_the_run_lets_it_deliver`.

**Cost.** A backup lacks the key, so a restored run needs another `resume`. A deleted run's key stays until the catalog is tidied.
