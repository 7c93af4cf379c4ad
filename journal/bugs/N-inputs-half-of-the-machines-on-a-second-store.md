# N: Exactly half of the machines were believed on a second store, while all others were down

**State:** fixed. **Against:** P2, P58, P62.

**How it showed.** Two of four machines shared a store that lacked a file, and the other two were down. They took a submission over
that store. With all four up it is refused, as neither side has a majority.

**Cause.** It is what was left of [a second shared store](N-inputs-a-second-shared-store.md). In `inputs/src/tally.rs`, half of the machines
decided on a submission if they saw the very same files and all others were down. No other view could win, but theirs was no majority.

**Fix.** That rule is gone. Half of the machines now need what any minority needs: an earlier vote in which most shared those very files.

**Test.** `tests/faults/test_inputs.py::test_two_machines_alone_take_no_submission_over_files_that_only_they_have_seen[4]`;
`half_of_the_machines_decide_only_on_files_that_most_have_shared` in `tally.rs`.

`test_a_follower_leaves_workers_that_reach_no_copy` cut six machines in halves, and then submitted over files that no machine had seen, to
prepare its scene. That is this bug: a half cannot tell a cut from the death of machines with another store. The test now has the whole
fleet compare the files first, by way of a draft that is refused, and submits through the worker that was given the draft. The cut still
comes before the first run. All that it demands of the follower is unchanged. `test_a_follower_whose_list_begins_with_the_wrong_half` prepared its
scene in the same way, and has the same change.

In the simulator's seed 93, two of four machines are lost for good, and a stream that is submitted then waits for most to confirm its first batch.
Its status asks for `baton forget`. The simulated operator did that only if a refusal asked for it, and now heeds a status too. It still forgets
only machines that are lost, and only if no majority is left.

**Cost.** A fleet of four, six or any larger even number takes no run over new or changed files in a folder while exactly half of it is down or cut off,
until those are back or forgotten. A stream that is submitted then is accepted, and waits. That was already so with more than half. Nothing changes for two machines, which need each other for any
submission, for an odd number, for a bucket, or for runs that are under way.

**Attempts that failed.** None. The votes of a half that is only cut off could be collected through the catalog. That was not tried: it
would be a new protocol, and would do nothing for machines that are down.
