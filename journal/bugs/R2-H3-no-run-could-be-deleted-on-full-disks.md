# H3: no run could be deleted on full disks

**State:** fixed. **Found by:** the round's opening check of the operator's tools.

**How it showed.** Runs filled three disks of 16 MiB. `baton delete` then failed every time, as no worker could sync the run's
record.

**Cause.** A run's files go only once the mirrors have synced its deletion, and no room was kept for that.

**Fix.** `crates/host/src/reserve.rs`. Durable files leave a sixteenth of the disk free, up to 256 MiB, which only the records may
use (`Disk::write_record`). Other programs keep to no margin, so each worker also holds 512 KiB in a file without a name, and
gives them up when a record finds no room.

That alone failed: submissions are records too, and 205 of them used up the reserve. So a worker whose records have reached its
margin takes a new run only if two machines can keep a file (`Room::check`). One that has room itself does not ask.

**Test.** `tests/faults/test_operator_orders.py`: `test_a_run_can_be_deleted_once_it_has_filled_the_disks` and
`test_or_once_another_program_has`.

**Cost.** That much of each disk, and two `fstatvfs` for each saved file. The 512 KiB are given once until there is room again, so
a program that goes on filling the disk can take them. The catalog holds none for itself: if another program fills its disk, the
operator must make room there.
