//! The scripted histories, each with some seeds.

use baton_sim::{TWIN_SEED, first_seed_of, sweep};

/// Fails unless every promise is kept, and the story has come to `what` at least so often.
fn check(story: &str, seeds: u64, count: (&str, u64)) {
    check_from(first_seed_of(story), seeds, count);
}

fn check_from(first: u64, seeds: u64, (what, least): (&str, u64)) {
    let summary = sweep(first..first + seeds, None);
    assert!(summary.failures.is_empty(), "{summary}");
    assert!(summary.counts.get(what).is_some_and(|&count| count >= least), "too few {what}:\n{summary}");
}

#[test]
fn the_stories_of_two_survivors_lose_nothing_with_a_spare_machine() {
    for (story, what) in [
        ("restored_backup", "orders that outlived a restored backup"),
        ("impaired_witness", "orders that only an impaired witness had"),
        ("drained_witness", "holders that waited for the members that a drained worker knew of"),
        ("unjoined_witness", "recoveries in which empty disks waited for a witness without the catalog"),
        ("old_witness", "old disks that waited for a sound one"),
        ("wiped_witness", "recoveries of the catalog"),
        ("wiped_newcomer", "recoveries of the catalog"),
    ] {
        check_from(first_seed_of(story) + TWIN_SEED, 8, (what, 8));
    }
}

#[test]
fn a_run_waits_for_its_replicas() {
    check("absent_replicas", 30, ("runs that said that they wait for a replica", 10));
}

#[test]
fn an_endless_run_refreshes_and_retains_through_a_storm() {
    check("endless", 8, ("endless runs that were computed again from their oldest checkpoint", 8));
}

#[test]
fn runs_are_amended_and_forked_through_a_storm() {
    check("experiments", 16, ("amendments that were acknowledged", 50));
}

#[test]
fn the_workers_of_a_run_serve_it_while_half_the_fleet_is_cut_off() {
    check("half_cut_off", 5, ("pages served during a cut", 10));
}

#[test]
fn a_machine_that_passes_only_small_packets_is_left_out() {
    check("wrong_mtu", 18, ("runs that went on without a machine whose large packets vanish", 12));
}

#[test]
fn a_worker_without_the_catalog_learns_which_machines_could_keep_its_files() {
    check("unjoined_writer", 12, ("runs that saved with a worker which had not read the list of members", 6));
}

#[test]
fn workers_with_empty_disks_wait_for_a_witness_that_has_not_reached_the_catalog() {
    check("unjoined_witness", 12, ("recoveries in which empty disks waited for a witness without the catalog", 12));
}

#[test]
fn the_coordinator_relays_the_files_that_a_worker_cannot_reach() {
    let summary = sweep(first_seed_of("unreached_copies")..first_seed_of("unreached_copies") + 12, None);
    assert!(summary.failures.is_empty(), "{summary}");
    let count = |what| summary.counts.get(what).copied().unwrap_or(0);
    assert_eq!(count("runs that went on with a worker that reaches only its coordinator"), 12, "{summary}");
    // Without the relay these runs go on too, but only after some epochs have ended for want of a file.
    assert_eq!(count("reports that every copy of a file is out of reach"), 0, "{summary}");
}

#[test]
fn a_coordinator_that_cannot_save_makes_way_for_one_that_can() {
    check("unreached_disks", 10, ("runs that left a coordinator which could not save", 10));
}

#[test]
fn a_run_that_waits_for_its_stream_starves_no_other() {
    check("idle_stream", 20, ("streams that gave way while they waited", 10));
}

#[test]
fn a_new_scheduler_admits_no_fresh_run_that_does_not_fit() {
    check("new_scheduler", 20, ("runs that waited at a new scheduler", 40));
}

#[test]
fn a_coordinator_that_compares_plans_keeps_its_run_until_that_is_cancelled() {
    check("slow_planning", 20, ("runs that kept their coordinator through slow comparisons", 5));
}

#[test]
fn planning_ends_with_a_cancel() {
    check("cancelled_planning", 30, ("runs that were cancelled on slow processors", 30));
}

#[test]
fn the_tasks_of_a_worker_that_starts_share_their_reads_of_the_members() {
    let summary = sweep(first_seed_of("long_list")..first_seed_of("long_list") + 20, None);
    assert!(summary.failures.is_empty(), "{summary}");
    // Without sharing there are nine for each.
    assert!(summary.counts["reads of the members by a worker that starts"] <= 20 * 6, "{summary}");
}

#[test]
fn a_question_to_a_frozen_worker_holds_up_no_batch() {
    check("frozen_voter", 10, ("batches that were pinned beside a frozen worker", 10));
}

#[test]
fn a_recovery_gets_round_a_broken_path() {
    check("broken_path", 8, ("recoveries beside a broken path", 8));
}

#[test]
fn a_wiped_worker_that_few_had_heard_of_loses_no_order() {
    check("wiped_newcomer", 40, ("orders that a new worker has witnessed", 20));
}

#[test]
fn a_copy_on_a_worker_that_is_cut_off_begins_no_replay() {
    check("cut_off_copies", 8, ("runs that rested while their copies were cut off", 4));
}

#[test]
fn a_worker_that_is_cut_off_gives_queued_runs_no_false_reason() {
    check("cut_off_beside_a_queue", 6, ("looks at a queued run beside a worker that is cut off", 50));
}

#[test]
fn a_recovery_waits_for_a_witness_that_cannot_reach_the_catalog() {
    check("cut_off_from_the_catalog", 3, ("recoveries with a witness that lacks the catalog", 3));
}

#[test]
fn orders_come_back_from_a_witness_that_was_cut_off_from_the_catalog_or_cannot_write_to_its_disk() {
    check("impaired_witness", 30, ("orders that only an impaired witness had", 30));
}

#[test]
fn an_outage_is_named_in_time_whether_or_not_the_last_machine_was_cut_off_before() {
    check("cut_off_last_machine", 20, ("outages that were named after a roll call", 20));
}

#[test]
fn a_slow_catalog_does_not_make_a_cut_an_outage() {
    check("slow_roll_call", 8, ("cuts beside a slow catalog", 8));
}

#[test]
fn the_last_few_of_a_large_fleet_answer_a_roll_call_in_time() {
    check("few_survivors", 4, ("cuts among the last of a large fleet", 4));
}

#[test]
fn a_worker_of_a_large_fleet_that_was_cut_off_notices_the_outage_that_follows() {
    check("late_outage", 4, ("outages that a bystander named after it was cut off", 4));
}

#[test]
fn a_delete_and_a_drain_need_no_operator_after_power_cuts_beside_a_dead_machine() {
    check("freed_disks", 12, ("fleets that freed their disks beside a dead machine", 12));
}

#[test]
fn no_file_waits_for_a_worker_that_was_lost_as_it_joined() {
    check("lost_newcomer", 8, ("fleets that freed their disks beside a lost newcomer", 8));
}

#[test]
fn no_file_waits_for_a_retired_worker_whose_note_the_catalog_has_lost() {
    check("lost_note", 8, ("fleets that freed their disks without a retired worker's note", 8));
}

#[test]
fn the_first_files_of_a_worker_with_an_empty_disk_are_not_old() {
    check("unheard_member", 12, ("newcomers that freed their disks beside an unheard member", 12));
}

#[test]
fn no_file_waits_for_a_worker_that_was_lost_just_after_its_report() {
    check("awaited_member", 8, ("fleets that freed their disks without an operator", 8));
}

#[test]
fn a_worker_that_has_started_again_is_not_called_drained() {
    check("stale_drain_report", 6, ("restarted workers that were not called drained", 6));
}

#[test]
fn a_worker_that_is_drained_while_it_enrols_is_no_witness_afterwards() {
    check("second_drain", 12, ("workers that were drained again", 120));
}

#[test]
fn old_files_wait_for_the_members_that_only_a_drained_worker_knows_of() {
    check("drained_witness", 12, ("holders that waited for the members that a drained worker knew of", 12));
}

#[test]
fn peers_with_a_stale_record_keep_what_a_drain_hands_them() {
    check("stale_peers", 8, ("drains to peers with a stale record", 8));
}

#[test]
fn a_drain_keeps_its_files_if_another_term_has_begun_without_its_knowledge() {
    check("outdated_drain", 8, ("drains that began in an earlier term", 8));
}

#[test]
fn a_recovered_run_keeps_its_files_if_its_record_advances_during_a_round_of_repair() {
    check("advancing_record", 60, ("recovered runs whose records advanced", 60));
}

#[test]
fn versions_come_back_from_a_witness_that_was_cut_off_from_the_catalog_amid_restarts() {
    check("relayed_versions", 8, ("versions that only an impaired witness had", 8));
}

#[test]
fn the_last_machine_of_a_large_fleet_soon_names_the_outage() {
    check("lone_bystander", 4, ("outages that a bystander named", 4));
}

#[test]
fn a_coordinator_that_cannot_enrol_makes_way_for_one_that_reaches_two_witnesses() {
    check("unenrolled_coordinator", 30, ("runs that left a coordinator which could not enrol", 3));
}

#[test]
fn one_machines_bad_mount_costs_only_time() {
    check("bad_mounts", 60, ("bad mounts", 60));
}

#[test]
fn copies_that_lag_alike_are_outvoted() {
    check("lagging_copies", 20, ("runs beside lagging copies", 60));
}

#[test]
fn an_order_outlives_a_restored_backup() {
    check("restored_backup", 20, ("orders that outlived a restored backup", 20));
}

#[test]
fn a_run_waits_for_its_witnesses_however_late_they_are() {
    check("late_witnesses", 20, ("runs that said which witnesses they wait for", 15));
}

#[test]
fn a_witness_with_an_old_disk_does_not_outvote_a_sound_one() {
    check("old_witness", 20, ("old disks that waited for a sound one", 20));
}

#[test]
fn orders_outlive_old_disks_and_old_catalogs_while_witnesses_retire_and_return() {
    check("shifting_witnesses", 20, ("orders among shifting witnesses", 40));
}

#[test]
fn no_recovery_waits_for_machines_that_have_left() {
    check("long_dead", 15, ("fleets that did not wait for machines that had left", 15));
}

#[test]
fn a_large_fleet_does_without_one_machine_when_the_catalog_restarts() {
    check("large_fleet", 12, ("large fleets that did not wait for one machine", 12));
}

#[test]
fn one_full_disk_keeps_no_new_machines_out() {
    check("full_witness", 10, ("runs that did without a full disk", 10));
}

#[test]
fn a_witness_that_is_leaving_vouches_for_new_workers() {
    check("leaving_witness", 5, ("workers for which a leaving witness has vouched", 5));
}

#[test]
fn a_term_that_was_used_is_not_forgotten() {
    check("forgotten_term", 20, ("runs that outlived the return of a record that no one had acknowledged", 20));
}

#[test]
fn a_repeated_order_tells_of_an_error_as_a_status_does() {
    check("repeated_order", 10, ("orders that were repeated after the run had failed", 3));
}

#[test]
fn a_merge_undoes_no_order() {
    check("forgotten_witness", 20, ("orders that came back with a forgotten witness", 20));
}

#[test]
fn no_clock_erases_a_run() {
    check("leaping_clock", 10, ("runs that outlived a leap of the clocks", 10));
}

#[test]
fn a_second_copy_of_a_submission_does_not_replace_the_first() {
    check("twin_submissions", 20, ("twins that were about to write", 10));
}

#[test]
fn an_old_record_does_not_bring_a_deleted_run_back() {
    check("old_records", 20, ("power cuts that found a long deleted run on a disk", 10));
}

#[test]
fn a_catalog_that_keeps_losing_its_data_breaks_no_promise() {
    check("failing_catalog", 20, ("recoveries of the catalog", 40));
}

#[test]
fn a_run_that_crashes_workers_is_paused_and_its_neighbour_is_not() {
    check("runaway_run", 20, ("runs that were paused for crashing workers", 20));
}

#[test]
fn an_accepted_submission_outlives_the_catalog_and_the_machine_that_took_it() {
    check("lone_submission", 60, ("submissions that met a lone machine", 60));
}

#[test]
fn workers_with_empty_disks_do_not_take_an_emptied_catalog_for_a_new_cluster() {
    check("blank_workers", 20, ("workers with empty disks that said why they wait", 20));
}

#[test]
fn what_the_last_machine_has_shown_is_never_taken_back() {
    check("lone_reader", 20, ("versions that were withheld for lack of witnesses", 10));
}

#[test]
fn a_run_that_only_new_disks_have_outlives_the_catalog() {
    check("two_new_disks", 10, ("runs that only new disks had", 10));
}

#[test]
fn a_witness_does_not_take_a_failed_read_for_an_empty_disk() {
    check("flaky_witnesses", 60, ("orders that outlived failed reads", 60));
}

#[test]
fn a_recovery_learns_of_every_witness() {
    check("unknown_witness", 20, ("orders that a new worker has witnessed", 4));
}

#[test]
fn a_wiped_worker_and_one_witness_need_no_operator() {
    check("wiped_witness", 10, ("orders that a new worker has witnessed", 10));
}

#[test]
fn a_run_does_not_wait_for_ever_for_a_runaway_runs_planning() {
    for seed in [104, 213].map(|seed| first_seed_of("runaway_run") + seed) {
        let summary = sweep(seed..seed + 1, None);
        assert!(summary.failures.is_empty(), "{summary}");
    }
}

#[test]
fn new_workers_do_not_wait_for_a_dead_one_that_has_noted_them() {
    check("replaced_witnesses", 10, ("submissions that only new workers have witnessed", 10));
}

#[test]
fn a_congested_network_ends_no_epoch_and_hides_no_death() {
    check("congestion", 12, ("deaths that were noticed in a congested network", 12));
}

#[test]
fn what_workers_have_kept_changes_no_answer() {
    let forty_seeds = |block: u64| {
        let first = first_seed_of("kept_work") + 40 * block;
        let summary = sweep(first..first + 40, None);
        assert!(summary.failures.is_empty(), "{summary}");
        summary
    };
    let summary = forty_seeds(0);
    for what in ["read columns from disk", "restored tables from disk", "found a damaged file in their cache"] {
        assert!(summary.counts.contains_key(&format!("workers that have {what}")), "none has {what}:\n{summary}");
    }
    // Few seeds come to this, and any change of timing picks others. So further seeds are checked until one has.
    let mut summaries = [summary].into_iter().chain((1..8).map(forty_seeds));
    assert!(summaries.any(|summary| summary.counts.contains_key("workers that have resumed a shuffle")));
}

#[test]
fn a_run_that_waits_for_the_last_witness_pauses_and_keeps_its_coordinator() {
    check("last_witness", 10, ("runs that were paused for lack of witnesses", 10));
}

#[test]
fn what_a_drained_worker_has_shown_is_not_taken_back_without_the_catalog() {
    check("drained_coordinator", 10, ("runs that were asked for without their coordinator and the catalog", 10));
}

#[test]
fn a_narrow_run_does_not_wait_for_each_silent_worker_in_turn() {
    check("silent_fleet", 10, ("narrow runs that were left with one machine", 10));
}

#[test]
fn a_hub_notices_that_its_gateway_has_left_before_the_first_version() {
    check("restarted_gateway", 40, ("workers that were restarted as their epoch began", 40));
}

#[test]
fn a_bystander_does_not_replace_a_coordinator_that_renews_its_lease() {
    check("hasty_takeover", 10, ("coordinators that a bystander could not reach", 10));
}

#[test]
fn a_commit_waits_until_its_inherited_files_are_on_two_machines() {
    check("inherited_files", 20, ("runs that went on with an emptied machine", 20));
}

#[test]
fn a_second_fsync_after_a_failed_one_is_not_believed() {
    check("failed_fsync", 10, ("runs that outlasted failed fsyncs", 10));
}

#[test]
fn a_new_name_at_an_old_address_is_not_taken_for_the_old_one() {
    check("reused_addresses", 5, ("names that were forgotten though their address answers", 10));
}

#[test]
fn a_dead_or_stalled_disk_does_not_keep_the_others_from_repairing() {
    check("bad_disk", 6, ("repairs beside a bad disk", 6));
}

#[test]
fn a_worker_with_a_stalled_disk_is_left_out_until_that_is_back() {
    check("one_stalled_disk", 20, ("runs that did without a stalled disk", 20));
}

#[test]
fn a_run_soon_says_that_all_disks_but_one_have_stalled() {
    check("stalled_disks", 12, ("runs that blamed stalled disks", 12));
}

#[test]
fn a_version_that_waits_for_stalled_disks_blames_no_lack_of_workers() {
    check("stall_at_a_commit", 12, ("looks at a version whose record waits for stalled disks", 100));
}

#[test]
fn a_stalled_disk_does_not_keep_lost_results_from_being_computed_again() {
    check("stalled_bystander", 8, ("runs that were computed again beside a stalled disk", 3));
}

#[test]
fn disks_that_are_only_slow_end_no_epoch() {
    check("slow_disks", 10, ("runs that outlasted slow disks in one epoch", 10));
}

#[test]
fn two_drains_at_once_leave_two_machines() {
    check("twin_drains", 20, ("drains that were refused for another", 20));
}

#[test]
fn drains_of_all_at_once_leave_two_machines() {
    check("all_drain", 20, ("drains that were refused for another", 20));
}

#[test]
fn a_run_goes_on_from_a_record_whose_writer_has_died() {
    check("stray_record", 5, ("runs that went on from a record that no worker had heard of", 5));
}

#[test]
fn a_missed_deletion_and_a_lost_disk_are_found_among_many_ended_runs() {
    check("ended_runs", 3, ("old clusters that were promptly put in order", 3));
}

#[test]
fn a_large_catalog_is_copied_whole_and_by_few_mirrors() {
    check("large_catalog", 12, ("large catalogs that few mirrors have kept", 12));
}

#[test]
fn a_restarted_worker_does_not_vouch_for_a_record_that_it_got_as_a_mirror() {
    check("full_disk_restart", 4, ("runs whose status did not go back beside a full disk", 4));
}

#[test]
fn a_failed_run_names_its_last_batches_though_a_disk_has_refused_them() {
    check("full_disk_failure", 4, ("failed runs that named their last batches", 4));
}

#[test]
fn an_epoch_that_was_shown_outlives_the_catalog() {
    check("lost_epochs", 12, ("epochs without a version that outlived the catalog", 6));
}

#[test]
fn tombstones_are_copied_to_new_disks_however_many_workers_have_left() {
    check("former_replicas", 3, ("tombstones that outlasted their disks", 18));
}

#[test]
fn a_small_fleet_does_not_wait_for_the_many_workers_that_have_left() {
    check("former_members", 2, ("small fleets that did not wait for their former members", 2));
}

#[test]
fn an_epoch_that_was_shown_just_after_the_catalog_started_does_not_go_back() {
    check("lone_epochs", 12, ("statuses that left out an epoch which was not confirmed", 6));
}

#[test]
fn a_lost_runs_files_outlive_the_rescue_of_a_copy_that_lacks_it() {
    check("stale_copy", 12, ("runs whose holders waited for the newest copy of the catalog", 4));
}

#[test]
fn a_worker_with_an_old_tag_is_not_taken_for_silent() {
    check("old_tag", 8, ("slow outsiders that were not called silent", 8));
}

#[test]
fn a_busy_worker_that_was_cut_off_from_another_comes_back() {
    check("busy_pair", 8, ("busy workers that came back after a cut", 8));
}

#[test]
fn a_brief_run_gets_one_machine_that_does_not_drain_and_outlives_it() {
    check("brief_runs", 6, ("brief runs that outlived their only machine", 6));
}

#[test]
fn a_coordinator_that_drains_finds_its_successor() {
    check("drain_amid_a_run", 12, ("runs that a drained coordinator handed over", 7));
}

#[test]
fn machines_that_are_stale_one_after_the_other_make_no_majority() {
    check("moving_mount", 60, ("mounts that moved during a submission", 1200));
}

#[test]
fn a_drain_counts_on_a_machine_that_has_just_woken() {
    check("woken_stayer", 30, ("drains that counted on a machine which had just woken", 30));
}

#[test]
fn a_drain_counts_on_a_disk_that_is_only_slow() {
    check("slow_stayer", 200, ("drains that waited for a slow disk", 5));
}

#[test]
fn a_rolling_restart_hands_rows_over_and_loses_no_epoch() {
    let first = first_seed_of("rolling_restart");
    let summary = sweep(first..first + 12, None);
    let count = |what: &str| summary.counts.get(what).copied().unwrap_or(0);
    assert!(summary.failures.is_empty() && count("stops after which nothing was read again") >= 12, "{summary}");
    assert_eq!(count("stops that the versions under way outlasted"), 0, "{summary}");
}

#[test]
fn a_run_ends_amid_endless_faults_and_no_survivor_reads_anything_twice() {
    let first = first_seed_of("thrift");
    let summary = sweep(first..first + 12, None);
    let count = |what: &str| summary.counts.get(what).copied().unwrap_or(0);
    assert!(summary.failures.is_empty() && count("faults before the first save") >= 3, "{summary}");
    // A holder of columns alone may have too many splits, and another then reads one of those.
    let [thrifty, wasteful] =
        ["nothing", "some"].map(|it| count(&format!("faults after which the living had read {it} twice")));
    assert!(thrifty >= 20 && wasteful <= thrifty / 10, "{summary}");
}

#[test]
fn a_death_costs_no_scan_once_the_shards_have_second_copies() {
    check("second_copies", 12, ("deaths after which no one scanned", 3));
}

#[test]
fn a_fleet_that_is_replaced_whole_loses_nothing_and_needs_no_command() {
    check("replacements", 40, ("fleets that were replaced whole", 40));
}

#[test]
fn helpers_run_rows_of_a_slow_worker_once_each_whoever_fails() {
    check("shared_rows", 24, ("faults just after rows were borrowed", 24));
    check("shared_storm", 24, ("storms in which rows were copied", 6));
}

#[test]
fn a_standby_that_fails_or_whose_coordinator_is_deposed_harms_no_run() {
    let first = first_seed_of("stricken_standby");
    let summary = sweep(first..first + 40, None);
    assert!(summary.failures.is_empty(), "{summary}");
    let moments = ["faults during a standby", "faults at a switch", "faults after a switch"];
    for what in moments.into_iter().chain(["coordinators that woke deposed amid a standby"]) {
        assert!(summary.counts.contains_key(what), "no {what}:\n{summary}");
    }
}

#[test]
fn a_fork_outlasts_the_checkpoint_that_it_began_with() {
    check("racing_fork", 12, ("forks of a run that saved meanwhile", 6));
}

#[test]
fn a_crowded_fleet_narrows_a_run_which_stays_so_through_a_failure() {
    check("crowded_fleet", 3, ("narrowed runs that outlived a machine", 1));
}
