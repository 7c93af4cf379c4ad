# An acknowledged amendment was lost when the catalog came back empty

**State:** fixed. **Found by:** the first independent check of the core.

**How it showed.** `baton amend` succeeded, but the amendment was in no list and in no row. Its write had been staged when the catalog lost its disk, and another amendment followed.

**Cause.** After a restart a write counted as confirmed if the confirmed record had its gist. That had the count of orders, but not which they were, and the second amendment had taken the first one's number.

**Fix.** The gist has the amendments and the commands. The first command is then tried again.

**Test.** `no_order_vouches_for_another_that_had_its_number` in `crates/protocol/src/record.rs`.

**Cost.** None.
