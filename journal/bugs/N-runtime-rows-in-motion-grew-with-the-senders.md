# N: The rows that may wait at a worker grew with the number of senders

**State:** fixed. **Against:** P75.

**How it showed.** By reading the code. Bundles, and the rows in motion of a run on more than 64 workers, were said to
have no bound in bytes for each worker. No worker was seen to pass its budget.

**Cause.** Each channel had a smallest window: 8 KiB, and up to 96 KiB above 64 workers. So the credit into one worker
grew with the senders and with the edges. With 320 workers and 40 edges before the loop it was 1.2 GiB.

Bundles had a bound, though [it missed shared texts](N-runtime-a-bundle-grew-at-its-relay.md). `Topology::split_bundle` sends as ordinary rows, under credit, whatever would bring a receiver more
than a quiet channel may, going by the average size of a row. The quiet channels of all edges and all unfinished
versions share an eighth of the receiver's memory for tables (`Sizing::quiet_room_bytes`). Rows of very unequal sizes
can make that at most eight times as much.

**Fix.** The smallest windows into one worker now add up to at most a quarter of its memory for tables, or 64 MiB if
that is more. A sender may still pass its window by one frame, which has at least one row.

**Test.** `the_windows_into_a_worker_have_a_bound_however_many_send`, in crates/runtime/src/executor/topology.rs. It
checks the arithmetic. No such fleet was run.

**Cost.** A very wide run with many edges on small workers sends smaller packets. Not measured.
