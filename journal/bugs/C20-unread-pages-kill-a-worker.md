# C20: Memory is not counted for pages of results that are not read

**State:** fixed. **Against:** P75.

**How it showed.** One analyst who asks for a page of results a few hundred times takes a worker far beyond its memory
budget. A secured worker has a budget of 512 MiB. An analyst with an ordinary token opens 400 connections, which is
within the limit of 512, asks on each for the first page of a small run, and is slow to read. Each answer takes 9 MB.
The worker passes three times its budget within seconds. The test stands in for the kernel, and kills it at that size.

**Cause.** `Worker::read` in crates/frontend/src/pages.rs loads and encodes a page for each request. crates/api/src/
counts a person's requests and the bytes of their bodies, but not the bytes of their answers.

**Fix.** A worker has a quarter of its budget, and at least 96 MiB, as room for answers (`crates/frontend/src/room.rs`).
A request reserves some before it loads anything, and every answer of over 32 KiB to a read keeps its part until the
client has taken the last byte. A request that finds no room within 5 s gets 503. Any request may use a third of the
room. Another third is kept for runs, and the last for callers, that have nothing under way, so one analyst's
connections hold up no one else.

**Test.** `tests/hostile/cases/requests/pages_that_nobody_reads.yaml`, and a unit test in `room.rs`.

**Cost.** On a worker with 512 MiB, one caller has about six pages or files of one run under way at once, and further
requests wait. A cluster that is not secured cannot tell callers apart, so there unread pages keep all readers of that
run waiting at that worker. The time was not measured.
