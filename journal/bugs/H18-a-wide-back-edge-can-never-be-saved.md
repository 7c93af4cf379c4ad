# H18: States of over 512 MiB can never be sent or saved

**State:** fixed. **Against:** P45, P48.

**How it showed.** A workflow within all documented limits is accepted, and can never save a version. The reason blames
the machines. The state takes about 9 MB, and 64 versions are in flight, on two healthy workers of 4 GiB. Version 1 is
computed and never saved. The run stays `paused` with `a checkpoint needs 2 machines, and only 0 could keep it`, and
twice a second breaks its connections for checkpoint files, which all other runs share. No number of machines helps. The
control is the same workflow with 16 in flight. A refusal at submission, or an error that names the limit, would also
keep the promise. All settings are the default ones. A single state of 520 MiB, with `max_state_bytes` of 1 GiB, makes
the run retry for ever, as it travels in one `Open` message.

**Cause.** No message could be longer than 512 MiB, and a longer one closed its link, which was taken for the loss of a worker. A
state travels in one `Open`, and the states of all versions in flight were saved in one file, the checkpoint's head.

**Fix.** Pending states of over 8 MiB are cut into files of their own, as segments are. A message may now hold the largest state
that a workflow is allowed. An open version's state counts towards the bound on unsaved bytes, so that several large `Open`s do
not overflow a link either.

The answer to a fetch and a sink's row had the same limit. They may now take 1 GiB. Beyond that the run
[says so](N-runtime-a-row-of-over-1-gib-asked-for-memory.md), and blames no machine. For a fetch, the next epoch takes a plan that does not fetch.

**Test.** `test_states_in_flight_are_saved_in_files_of_bounded_size` and `test_a_state_of_over_512_mib_is_sent_and_saved`, in
`tests/test_read_back.py`. The second takes about 10 GB, so it runs by itself. Answers of over 1 GiB are in `tests/test_huge_messages.py`.

**Cost.** The head has a new field, which changes the format on disk. Large pending states take more files, and so more fsyncs.
With large states, fewer versions are under way at once.

**Attempts that failed.** With the longer message alone, a state of 520 MiB took a worker of 3,000 MiB past its budget, as nothing
counted the copies that are made while it is sent and saved. Those are now claimed beyond the first 64 MiB, so such a run pauses
with `too little room`, and goes on with larger workers.
