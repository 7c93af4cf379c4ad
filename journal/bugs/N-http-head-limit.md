# N-http-head-limit: A request's head of somewhat over 32 KiB was served

**State:** fixed. **Against:** P89.

**How it showed.** Heads of 33,000 and 40,000 bytes got 200, where docs/security.md says 431.

**Cause.** Only the size of hyper's buffer was limited, and one read could take the buffer beyond that.

**Fix.** hyper's `max_header_size` is set too.

**Test.** `tests/test_servers.py::test_a_head_has_at_most_32_kib`.

**Cost.** None known.
