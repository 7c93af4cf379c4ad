# H18: States of over 512 MiB can never be sent or saved

**State:** open. **Against:** P45, P48.

**How it showed.** A workflow within all documented limits is accepted, and can never save a version. The reason blames
the machines. The state takes about 9 MB, and 64 versions are in flight, on two healthy workers of 4 GiB. Version 1 is
computed and never saved. The run stays `paused` with `a checkpoint needs 2 machines, and only 0 could keep it`, and
twice a second breaks its connections for checkpoint files, which all other runs share. No number of machines helps. The
control is the same workflow with 16 in flight. A refusal at submission, or an error that names the limit, would also
keep the promise. All settings are the default ones. A single state of 520 MiB, with `max_state_bytes` of 1 GiB, makes
the run retry for ever, as it travels in one `Open` message. The test does not cover that.

**Cause.** `Saver::write` (coordinator/src/saver.rs) puts all `in_flight` pending states into the head, and writes the
head as one file, where segments are cut into several. Above `MAX_MESSAGE_BYTES` (net/src/frame.rs, 512 MiB),
`Backlog::admit` closes the connection, even the one to the worker itself. The cause comes from reading the code, and
may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/recovery/a-wide-back-edge-can-never-be-saved.py`, which is expected to fail:
`scripts/known-bugs H18`.
