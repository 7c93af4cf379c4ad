# B3: A restored run with `retain` never delivered again

**State:** fixed.

**Found by.** The round's opening check of backups.

**How it showed.** Its status said that it differed, and advised removing all delivered rows.

**Cause.** The receipt is one digest from the first version on, and `retain` had removed the rows to compute it from.

**Fix.** The sink writer keeps a copy of the receipt in the database with the first page that shows the last copy to be older than the run's oldest
version. So one lies between the oldest and the newest version of any backup, and the comparison starts there. A run that does differ is told the
version up to which its rows are right.

**Test.** `tests/test_delivery_histories.py::test_a_restored_run_with_retain_is_compared_and_goes_on`.

**Cost.** One row of `baton_progress` for each run, and one for each span of retained versions.

**Left.** If a42355aa delivered beyond the backup, there is no such copy, and nothing to compare. The status says so, and how to go on without
removing a delivered row. No fix is possible, as equal and different deliveries leave the same to compare
(`tests/test_open_cases.py::test_a_restored_run_with_retain_waits_for_a_step_by_hand_without_copies_of_its_receipt`).
