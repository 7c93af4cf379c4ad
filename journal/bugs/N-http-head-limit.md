# N-http-head-limit: A request's head of somewhat over 32 KiB is served

**State:** open. **Against:** P89.

**How it showed.** docs/security.md, "Floods", says that a head of over 32 KiB gets 431. Heads of 33,000 and 40,000 bytes
got 200, five times out of five. From 50,000 bytes on they got 431. So there is a bound, but it is not the listed one.

**Cause.** crates/http/src/lib.rs gives `MAX_HEAD_BYTES` to hyper's `max_buf_size`, and does not measure the head itself.
Probably hyper looks at that size only while a head is incomplete, and one read can take its buffer beyond it.

**Fix.** None yet.

**Test.** `tests/known_bugs/hostile/a-head-over-its-limit-is-served.py`, which is expected to fail:
`scripts/known-bugs N-http-head-limit`.
