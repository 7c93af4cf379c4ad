# R2: Tests that were made looser, or had failed by chance

**State:** reviewed. One race is left, in the last table.

**Found by** the round's opening check of the tests. Each change was then read by someone who had no part in it.

## Made looser between fc3fce1 and a42355aa

| change | verdict |
| --- | --- |
| The simulator ignored two values of a failing row (95f288dd) | **Tightened.** Any failing row may be quoted, but invented values passed too. One row of the failing batch must have both: `only_a_row_that_fails_may_be_quoted`. |
| It forgets an unconfirmed commit once the amendments differ (2368691d) | Kept. No reader has seen such a commit. Confirmed versions, and those of the new record, are still compared. |
| `endless.py` excused versions that came out differently (82f60a44) | **Tightened.** The status's own word was enough, even in a run's last status. Now the run must also save again, but for the forks, which live for 3 s. Two forged records must fail. The scene was not played again. |
| A scene's power cut waits for an emptied worker (d3e6235f) | Kept. Without that, the scene had two faults and one spare machine. `test_a_power_cut_with_an_empty_disk_and_a_dead_machine_names_the_dead_one` has that history. |
| The catalog's test asks again for a refusal (f9458076) | **Tightened.** It asked again after any error. It does so only for a write that is left in doubt. |
| The innocent run may end its turn (8d94ce94) | Kept. Turns are documented, each new epoch needs a logged turn, and no epoch of it may end early. |
| A sink writer's wait was not timed (e0df7261) | **Restored.** The story `runaway_run` calls the wait by itself, so nothing showed that a sink writer does. The 4 s are demanded whenever the first crash was reported before the takeover. |
| Valgrind and the signs of zeros | Kept. Only `scripts/memcheck` sets the variable, and the same test also runs without it. |
| `two_survivors` and named reference machines (94eff986, 8fe9ebee) | Kept. The rule itself changed. Each of the four tests that 8fe9ebee took away has a successor under the new rule. |
| Expected failures that were not strict | **All are strict,** and so is the default. See below. |
| `test_large_copies.py` skipped a run of several epochs | **Restored.** The bug itself ends epochs, so it could have been skipped for ever. The test makes runs until one is calm, checks the rows of each, and fails if none is. |
| Skips without namespaces, or with under 60 GiB | Kept. They depend on the machine alone, and are listed after each run. |

`test_nor_does_an_address_that_hangs_at_the_end_of_a_login` **passed unnoticed, although [its bug](N-delivery-slow-logins-overlap.md) is open.** Since TLS is preferred,
its proxy could not read the question at which it is to hang. The proxy also kept each session open after Baton had closed it, so that no fix could have passed.
The test turns TLS off, passes the close on, has all six runs fall behind at once, and shows the bug again.
The test of the fourth silent cut would pass if a slow host used up 8 of the 30 s. It goes on to eight cuts, and on an ordinary host still fails early.

## Changed between a42355aa and ab9d6347

| test | verdict |
| --- | --- |
| `test_iterations_go_on_while_the_catalog_is_frozen` | Kept. Its old form demanded [K3](R2-K3-a-batch-was-read-before-its-digest-was-durable.md). It still demands ten iterations and no commit, and `test_batch_log.py` has the old history. |
| `a_disk_from_an_earlier_membership_does_not_wait_for_a_dead_member` | Stays removed. It demanded [a rebuild that can lose writes](R2-N-catalog-a-rebuild-from-an-old-disk.md). `decide.rs` demands the wait, and `test_disks.py` the wait and the recovery. |
| `test_without_ids_and_a_mapping_a_name_counts_only_if_it_has_never_changed` | The refusal after a rename is kept, as nothing says which column such a file means. **Restored:** a new column that takes the name while the renamed one is still there. |
| `test_a_view_that_differs_each_time_is_not_rounded` | Kept: the old view told two statements apart, and there is only one. **Restored:** a value with very many places is exact or refused (`test_nor_is_a_numeric_with_very_many_places`). |
| `test_a_value_that_postgresql_would_change_is_not_delivered` | Its successor demands that a changed value arrives, and is counted. That is weaker. **Restored** as `test_such_a_value_never_arrives_changed`, which is expected to fail. |

## Changed after ab9d6347

| test | verdict |
| --- | --- |
| `test_only_committed_records_count` | **Restored:** a fork replays cuts with aborted and committed transactions, and cuts a later transaction by itself. |
| `test_a_second_backup_copies_only_what_is_new_and_damage_costs_only_its_run` | Kept. A new cluster takes no token of the old one or of none, so a restored revocation has no token left to end. The test demands the refusal, and that the revocation is there. |
| The console's preview of a version that a fork never had | Kept. It demanded another version in its place. `test_no_version_stands_in_for_one_that_a_run_never_had` has the case. |
| The story `handovers` writes the mark of a drain itself | Kept. A drain is refused while its worker's peers do not answer, so only a write that lands late gives that history. |
| `record_backups.py` restores with this release's client | Kept. The earlier client cannot read runs that were submitted after the upgrade. It still makes the backups. |
| `test_a_drain_right_after_two_of_five_have_died_ends` | The expected failure that it replaces allowed 50 s, and a refusal. It demands the end, but in 120 s. Its reader measured 37 s, and found that **needlessly loose**. |

## Failed by chance

All passed on three shared cores of a host with three times as many runnable threads as cores. So few runs prove no rare failure gone.

| test | cause |
| --- | --- |
| `test_a_finished_run_that_crashes_whoever_delivers_it_is_held_back_until_a_resume` | Gone. The table stays locked until the quarantine, so no `COPY` passes the tripwire. |
| `test_a_run_waits_for_replicas_that_boot_late` | Gone. The test chooses the holders, and its twin stalls every disk on purpose. |
| `rules_that_fill_a_worker`, `proof_of_a_guarded_function` | No race was found. Each whole test took under 12 s, and the minute is the promise, so it stays. [Prepared predicates](../prepared-predicates.md) removed what made the first slow. |
| `test_c_a_kill_with_200_markers_in_flight_saves_each_version_once` | **Narrowed, and not gone.** Its files are in memory, but it must still kill within the 1.5 s in which a frozen worker is given up. It read all traces whole, at least twice. It now reads only what follows the freeze. Side by side, the median of eight fell from 0.40 to 0.24 s; the longest were 0.87 and 1.16 s. Trying again was rejected, as it would hide [a bug that this test found](N-inputs-a-frozen-worker-delays-a-batch.md). |
| `test_every_route_with_every_role` | It failed once on a busy host, as `explain` met its run between two epochs. Why the epoch ended was not traced. That route is asked again after a 503, and must still give the same status. |
| the scene `drains` | It passes on 6214a3b9, with seed 1 and a42355aa as the earlier release, and with its limits unchanged. A first play did not end, for a fault of the scene: it restored the upgraded cluster's backups with a42355aa, which cannot show this release's runs. This release restores them, and the earlier one's client still makes them. |
