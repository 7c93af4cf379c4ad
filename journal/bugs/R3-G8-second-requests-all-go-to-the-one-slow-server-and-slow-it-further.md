# G8: Second requests all go to the one slow server, and slow it further

**State:** fixed. **Found by:** an independent check of 3edf4c75.

**How it showed.** With one slow server among 24, a load took over 1.3 times as long as with `BATON_S3_HEDGES=0`.

**Cause.** Second requests were earned on all reads, and nothing noted whether they helped. A copy goes to the server of its original.

**Fix.** A copy counts as lost until it has won, and the next goes only for a read that is four times as late. One that is late itself is withdrawn. [The reasons](../a-slow-store-is-no-fault.md#copies).

**Test.** `a_slow_server_gets_few_copies_as_they_lose` and `copies_take_little_of_the_time_of_a_store_that_is_slow_for_all`, in `crates/connectors/src/store/s3/hedge.rs`.

**Cost.** A read that stalls twice takes 0.8 s, where it took 0.2. After copies have lost, a real stall is sat out for longer.
