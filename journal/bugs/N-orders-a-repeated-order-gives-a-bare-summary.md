# N: The answer to a repeated order gave the summary of an error as if it were the message

**State:** fixed. **Against:** P45.

**How it showed.** In seed 7700369 a client repeated an order whose answer was lost, and the run had failed meanwhile. The answer's
reason differed from that of a status, and did not say that it was only a summary.

**Cause.** A repeated order is answered with the record as it is now, and that answer did not look for the full message.

**Fix.** It does, as the answer to a repeated submission does.

**Test.** The story `repeated_order`.

**Cost.** None known.
