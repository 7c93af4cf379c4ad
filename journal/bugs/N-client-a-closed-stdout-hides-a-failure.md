# N: A command that failed exited with 0 if its stdout was closed

**State:** fixed. **Against:** P33, P71.

**How it showed.** An independent check closed the pipe of a command's stdout, as `head -1` does. `baton run` then exited with 0 for a
run that had failed, and for a workflow that was refused. So did `status --follow` and `state --follow`. A script with `pipefail` took
that for success.

**Cause.** A write to a broken pipe ended the command at once, with 0, whatever was to come.

**Fix.** It ends with 141, which is what a shell reports for other programs in that case. There is still no message.

**Test.** `test_a_command_that_fails_does_not_exit_with_0_because_its_reader_has_gone` in `tests/test_commands.py`.
Two tests in `tests/test_client.py` had closed the pipe of `results` and then demanded 0, which the bug gave them. They now read it to its end.

**Cost.** With `pipefail`, a pipeline such as `baton state RUN --follow | head -1` now fails also if the run is fine.

**Attempts that failed.** None.
