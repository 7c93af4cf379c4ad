# A run with `retain` that was restored twice stopped delivering

**State:** fixed for the backups that this release makes.

**Found by:** the fourth independent check of the operator's tools.

**How it showed.** A restored cluster was backed up before it had reached the database, and that backup was restored. The first cluster's receipt could
not be compared, so delivery waited and `delete` was refused. No row was lost.

**Cause.** A backup named only its own cluster, so no receipt of an earlier one was trusted, and `retain` had removed the rows to compare it with.

**Fix.** A run's record in a backup also has the version that it had saved in each earlier cluster, and the restore keeps those as a copy does
(`BackedUpRecord`).

**Test.** `tests/test_delivery_histories.py::test_also_if_it_has_come_through_clusters_that_never_delivered`.

**Cost.** The backup of a restored cluster or a copy takes three more small reads of the catalog for each run. Earlier releases ignore the new field.
