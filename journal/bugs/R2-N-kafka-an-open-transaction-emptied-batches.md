# R2-N: An open transaction emptied the batches of other producers' records

**State:** fixed.

**Found by** the first independent check of the connectors.

**How it showed.** A producer died in a transaction. A run over 30 acknowledged records behind it finished with none.

**Cause.** A partition was cut at its last stable offset, as if it ended there.

**Fix.** It is cut at its high watermark, so the cut waits until the transactions before that have ended.

**Test.** `tests/kafka/test_positions.py::test_a_transaction_may_stay_open_for_longer_than_brokers_may_be_silent`.
`test_batches.py::test_only_committed_records_count` demanded that a run finishes past an open transaction. It demands
the wait, and then each record in the batch of its timestamp.

**Cost.** A batch is as late as the longest transaction that is open at its end. The brokers abort a dead producer's
after its `transaction.timeout.ms`.
