# A compaction during a pause lost records

**State:** fixed.

**Found by** the second independent check of the inputs and clients.

**How it showed.** While a run was paused, its topic was compacted, and then set back to `cleanup.policy=delete`. The run went on with 3 of 51 records.

**Cause.** A gap in the offsets was put down to transactions, unless the topic was compacted at that moment.

**Fix.** `kafka/gaps.rs`. Each offset of a gap must still have an aborted record or a marker. Otherwise the run fails, and names the offsets. `fork --refresh` goes on with what is left.

**Test.** In `tests/kafka/test_changes.py`, `test_also_if_it_has_been_switched_off_again`, `test_a_new_run_does_not_pass_over_a_compacted_start` and `test_the_gaps_of_many_transactions_are_no_loss_even_across_a_restart_of_the_broker`.

**Cost.** The coordinator fetches a partition with transactions twice. That was not measured. A new run fails too, if its `from` is before such a gap.

**Attempts that failed.** On paper, to allow only short gaps for the markers. Any number of transactions can end together, and one may have no record.
