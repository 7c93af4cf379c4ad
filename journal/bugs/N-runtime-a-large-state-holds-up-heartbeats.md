# N: A large state held up heartbeats, and so ended epochs

**State:** fixed. **Against:** P77.

**How it showed.** With a state of 540 MB or more on a loaded host, healthy workers were taken for lost, and such runs finished only
in their second to sixth epoch. A state of 160 MB did the same to two workers that shared one core with seven busy processes.

**Cause.** A state was copied into messages, checksummed, decoded and digested on the one thread that also answers probes.

**Fix.** From 4 MiB on, none of that holds the thread.

- The coordinator's task also renews the lease, so it has a compute thread make the `Open` messages, decode the state for `until`,
  and encode and digest the checkpoint's files.
- Elsewhere the work stays where it is, and another thread takes over the other tasks meanwhile (`baton_host::in_place`). That
  covers the checksum of any frame, whatever is done on receiving one, the loading of saved files, and a client's page.
- A connection gives other tasks a turn after each large read or write.

**Test.** `calls_are_answered_while_a_large_message_is_taken_in`, in `crates/net/tests`. The case with seven busy processes now
finishes in its first epoch. It is not in CI, where its outcome would depend on the host's load, so the coordinator's part has no test.

**Cost.** A thread more while such work lasts. The effect on speed was not measured.
