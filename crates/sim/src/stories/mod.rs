//! Histories that random faults seldom bring about, one to a file.
//!
//! A story fixes the order of events, and its seed decides the rest. Each story has a range of seeds to itself, so it
//! is swept and replayed like any other seed.

mod absent_replicas;
mod bad_disk;
mod bad_mounts;
mod blank_workers;
mod brief_runs;
mod busy_pair;
mod cancelled_failure;
mod cancelled_planning;
mod congestion;
mod crowded_fleet;
mod cut_off_worker;
mod departed_members;
mod doubtful_stayers;
mod drained_coordinator;
mod endless;
mod experiments;
mod failed_fsync;
mod flaky_witnesses;
mod forgotten_term;
mod forgotten_witness;
mod frozen_voter;
mod full_witness;
mod half_cut_off;
mod handovers;
mod hasty_takeover;
mod idle_stream;
mod impaired_witness;
mod inherited_files;
mod kept_work;
mod lagging_copies;
mod large_fleet;
mod last_witness;
mod late_witnesses;
mod leaping_clock;
mod leaving_witness;
mod lone_reader;
mod lone_submission;
mod long_dead;
mod long_list;
mod lost_epochs;
mod new_scheduler;
mod old_files;
mod old_records;
mod old_witness;
mod outages;
mod racing_fork;
mod refusing_disks;
mod repeated_order;
mod replaced_witnesses;
mod replacements;
mod restarted_drain;
mod restarted_gateway;
mod restored_backup;
mod reused_addresses;
mod roll_calls;
mod runaway_run;
mod shared_rows;
mod shifting_witnesses;
mod silent_fleet;
mod slow_planning;
mod stalled_disks;
mod standbys;
mod stray_record;
mod thrift;
mod twin_drains;
mod twin_submissions;
mod unenrolled_coordinator;
mod unjoined_worker;
mod unknown_witness;
mod unreached_copies;
mod wrong_mtu;
mod years;

use std::{sync::Arc, time::Duration};

use baton_protocol::view::Refusal;
use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use tokio::time::sleep;

use crate::{
    checks::pauses,
    clients::ask,
    cluster::{Cluster, name},
    data::{self, Arriving, DAYS},
    run::Run,
    scenario::{in_time, stormy_story},
    workflows,
    world::NodeId,
};

const FIRST_STORY_SEED: u64 = 3_000_000_000;
const SEEDS_PER_STORY: u64 = 1_000_000;

type Story = fn(Arc<Cluster>, u64) -> BoxFuture<'static, ()>;

/// A new story goes at the end, so that the others keep their seeds.
const STORIES: &[(&str, Story)] = &[
    ("absent_replicas", |cluster, seed| absent_replicas::story(cluster, seed).boxed()),
    ("half_cut_off", |cluster, seed| half_cut_off::story(cluster, seed).boxed()),
    ("bad_mounts", |cluster, seed| bad_mounts::story(cluster, seed).boxed()),
    ("restored_backup", |cluster, seed| restored_backup::story(cluster, seed).boxed()),
    ("late_witnesses", |cluster, seed| late_witnesses::story(cluster, seed).boxed()),
    ("twin_submissions", |cluster, seed| twin_submissions::story(cluster, seed).boxed()),
    ("old_records", |cluster, seed| old_records::story(cluster, seed).boxed()),
    ("failing_catalog", |cluster, seed| stormy_story(cluster, seed, true).boxed()),
    ("runaway_run", |cluster, seed| runaway_run::story(cluster, seed).boxed()),
    ("lone_submission", |cluster, seed| lone_submission::story(cluster, seed).boxed()),
    ("blank_workers", |cluster, seed| blank_workers::story(cluster, seed).boxed()),
    ("lone_reader", |cluster, seed| lone_reader::story(cluster, seed).boxed()),
    ("flaky_witnesses", |cluster, seed| flaky_witnesses::story(cluster, seed).boxed()),
    ("unknown_witness", |cluster, seed| unknown_witness::story(cluster, seed).boxed()),
    ("replaced_witnesses", |cluster, seed| replaced_witnesses::story(cluster, seed).boxed()),
    ("congestion", |cluster, seed| congestion::story(cluster, seed).boxed()),
    ("kept_work", |cluster, seed| kept_work::story(cluster, seed).boxed()),
    ("last_witness", |cluster, seed| last_witness::story(cluster, seed).boxed()),
    ("drained_coordinator", |cluster, seed| drained_coordinator::story(cluster, seed).boxed()),
    ("silent_fleet", |cluster, seed| silent_fleet::story(cluster, seed).boxed()),
    ("restarted_gateway", |cluster, seed| restarted_gateway::story(cluster, seed).boxed()),
    ("hasty_takeover", |cluster, seed| hasty_takeover::story(cluster, seed).boxed()),
    ("inherited_files", |cluster, seed| inherited_files::story(cluster, seed).boxed()),
    ("failed_fsync", |cluster, seed| failed_fsync::story(cluster, seed).boxed()),
    ("reused_addresses", |cluster, seed| reused_addresses::story(cluster, seed).boxed()),
    ("bad_disk", |cluster, seed| bad_disk::story(cluster, seed).boxed()),
    ("twin_drains", |cluster, seed| twin_drains::story(cluster, seed).boxed()),
    ("all_drain", |cluster, seed| twin_drains::of_all(cluster, seed).boxed()),
    ("lagging_copies", |cluster, seed| lagging_copies::story(cluster, seed).boxed()),
    ("old_witness", |cluster, seed| old_witness::story(cluster, seed).boxed()),
    ("shifting_witnesses", |cluster, seed| shifting_witnesses::story(cluster, seed).boxed()),
    ("long_dead", |cluster, seed| long_dead::story(cluster, seed).boxed()),
    ("full_witness", |cluster, seed| full_witness::story(cluster, seed).boxed()),
    ("leaping_clock", |cluster, seed| leaping_clock::story(cluster, seed).boxed()),
    ("forgotten_witness", |cluster, seed| forgotten_witness::story(cluster, seed).boxed()),
    ("leaving_witness", |cluster, seed| leaving_witness::story(cluster, seed).boxed()),
    ("forgotten_term", |cluster, seed| forgotten_term::story(cluster, seed).boxed()),
    ("repeated_order", |cluster, seed| repeated_order::story(cluster, seed).boxed()),
    ("one_stalled_disk", |cluster, seed| stalled_disks::one(cluster, seed).boxed()),
    ("stalled_disks", |cluster, seed| stalled_disks::all_but_one(cluster, seed).boxed()),
    ("stalled_bystander", |cluster, seed| stalled_disks::bystander(cluster, seed).boxed()),
    ("slow_disks", |cluster, seed| stalled_disks::only_slow(cluster, seed).boxed()),
    ("wrong_mtu", |cluster, seed| wrong_mtu::story(cluster, seed).boxed()),
    ("unreached_copies", |cluster, seed| unreached_copies::reading(cluster, seed).boxed()),
    ("unreached_disks", |cluster, seed| unreached_copies::writing(cluster, seed).boxed()),
    ("large_fleet", |cluster, seed| large_fleet::story(cluster, seed).boxed()),
    ("idle_stream", |cluster, seed| idle_stream::story(cluster, seed).boxed()),
    ("wiped_witness", |cluster, seed| unknown_witness::story_of_a_wiped_worker(cluster, seed).boxed()),
    ("broken_path", |cluster, seed| outages::broken_path(cluster, seed).boxed()),
    ("lone_bystander", |cluster, seed| outages::lone_bystander(cluster, seed).boxed()),
    ("unenrolled_coordinator", |cluster, seed| unenrolled_coordinator::story(cluster, seed).boxed()),
    ("wiped_newcomer", |cluster, seed| unknown_witness::story_of_a_wiped_newcomer(cluster, seed).boxed()),
    ("cut_off_copies", |cluster, seed| cut_off_worker::with_a_copy(cluster, seed).boxed()),
    ("cut_off_beside_a_queue", |cluster, seed| cut_off_worker::beside_a_queue(cluster, seed).boxed()),
    ("cut_off_from_the_catalog", |cluster, seed| cut_off_worker::from_the_catalog(cluster, seed).boxed()),
    ("frozen_voter", |cluster, seed| frozen_voter::story(cluster, seed).boxed()),
    ("impaired_witness", |cluster, seed| impaired_witness::story(cluster, seed).boxed()),
    ("stall_at_a_commit", |cluster, seed| stalled_disks::at_a_commit(cluster, seed).boxed()),
    ("cut_off_last_machine", |cluster, seed| cut_off_worker::until_the_others_die(cluster, seed).boxed()),
    ("slow_roll_call", |cluster, seed| roll_calls::slow_catalog(cluster, seed).boxed()),
    ("few_survivors", |cluster, seed| roll_calls::few_survivors(cluster, seed).boxed()),
    ("late_outage", |cluster, seed| roll_calls::late_outage(cluster, seed).boxed()),
    ("freed_disks", |cluster, seed| old_files::after_ordinary_faults(cluster, seed).boxed()),
    ("advancing_record", |cluster, seed| old_files::of_a_record_that_advances(cluster, seed).boxed()),
    ("relayed_versions", |cluster, seed| impaired_witness::with_many_records(cluster, seed).boxed()),
    ("lost_newcomer", |cluster, seed| old_files::beside_a_lost_newcomer(cluster, seed).boxed()),
    ("lost_note", |cluster, seed| old_files::after_a_lost_note(cluster, seed).boxed()),
    ("stale_peers", |cluster, seed| handovers::to_stale_peers(cluster, seed).boxed()),
    ("outdated_drain", |cluster, seed| handovers::from_an_earlier_term(cluster, seed).boxed()),
    ("unheard_member", |cluster, seed| old_files::beside_an_unheard_member(cluster, seed).boxed()),
    ("new_scheduler", |cluster, seed| new_scheduler::story(cluster, seed).boxed()),
    ("slow_planning", |cluster, seed| slow_planning::story(cluster, seed).boxed()),
    ("drained_witness", |cluster, seed| old_files::beside_a_drained_witness(cluster, seed).boxed()),
    ("awaited_member", |cluster, seed| old_files::after_a_member_has_reported(cluster, seed).boxed()),
    ("stale_drain_report", |cluster, seed| restarted_drain::during_the_report(cluster, seed).boxed()),
    ("second_drain", |cluster, seed| restarted_drain::and_drained_again(cluster, seed).boxed()),
    ("cancelled_planning", |cluster, seed| cancelled_planning::story(cluster, seed).boxed()),
    ("long_list", |cluster, seed| long_list::story(cluster, seed).boxed()),
    ("heard_member", |cluster, seed| old_files::after_a_member_was_heard(cluster, seed).boxed()),
    ("unjoined_writer", |cluster, seed| unjoined_worker::in_a_run(cluster, seed).boxed()),
    ("unjoined_witness", |cluster, seed| unjoined_worker::in_a_recovery(cluster, seed).boxed()),
    ("unjoined_blank", |cluster, seed| unjoined_worker::without_a_disk(cluster, seed).boxed()),
    ("stray_record", |cluster, seed| stray_record::story(cluster, seed).boxed()),
    ("lost_epochs", |cluster, seed| lost_epochs::story(cluster, seed).boxed()),
    ("former_replicas", |cluster, seed| departed_members::and_new_disks(cluster, seed).boxed()),
    ("former_members", |cluster, seed| departed_members::and_a_power_cut(cluster, seed).boxed()),
    ("lone_epochs", |cluster, seed| lost_epochs::just_after_an_opening(cluster, seed).boxed()),
    ("experiments", |cluster, seed| experiments::story(cluster, seed).boxed()),
    ("two_new_disks", |cluster, seed| last_witness::and_two_new_disks(cluster, seed).boxed()),
    ("endless", |cluster, seed| endless::story(cluster, seed).boxed()),
    ("ended_runs", |cluster, seed| years::of_ended_runs(cluster, seed).boxed()),
    ("large_catalog", |cluster, seed| years::of_a_large_catalog(cluster, seed).boxed()),
    ("stale_copy", |cluster, seed| old_files::beside_a_stale_copy(cluster, seed).boxed()),
    ("old_tag", |cluster, seed| unjoined_worker::with_an_old_tag(cluster, seed).boxed()),
    ("busy_pair", |cluster, seed| busy_pair::story(cluster, seed).boxed()),
    ("brief_runs", |cluster, seed| brief_runs::story(cluster, seed).boxed()),
    ("drain_amid_a_run", |cluster, seed| drained_coordinator::amid_its_run(cluster, seed).boxed()),
    ("full_disk_restart", |cluster, seed| refusing_disks::through_a_restart(cluster, seed).boxed()),
    ("full_disk_failure", |cluster, seed| refusing_disks::at_a_failure(cluster, seed).boxed()),
    ("moving_mount", |cluster, seed| bad_mounts::amid_a_vote(cluster, seed).boxed()),
    ("woken_stayer", |cluster, seed| doubtful_stayers::just_woken(cluster, seed).boxed()),
    ("slow_stayer", |cluster, seed| doubtful_stayers::with_a_slow_disk(cluster, seed).boxed()),
    ("cancelled_failure", |cluster, seed| cancelled_failure::story(cluster, seed).boxed()),
    ("rolling_restart", |cluster, seed| standbys::rolling_restart(cluster, seed).boxed()),
    ("stricken_standby", |cluster, seed| standbys::stricken(cluster, seed).boxed()),
    ("shared_rows", |cluster, seed| shared_rows::story(cluster, seed).boxed()),
    ("shared_storm", |cluster, seed| shared_rows::in_a_storm(cluster, seed).boxed()),
    ("racing_fork", |cluster, seed| racing_fork::story(cluster, seed).boxed()),
    ("crowded_fleet", |cluster, seed| crowded_fleet::story(cluster, seed).boxed()),
    ("replacements", |cluster, seed| replacements::story(cluster, seed).boxed()),
    ("thrift", |cluster, seed| thrift::story(cluster, seed).boxed()),
    ("second_copies", |cluster, seed| thrift::of_shards(cluster, seed).boxed()),
];

/// In these, two machines carry on after the sudden loss of more. That takes a cluster without spare machines.
const OF_TWO_SURVIVORS: [&str; 7] = [
    "restored_backup",
    "old_witness",
    "wiped_witness",
    "wiped_newcomer",
    "impaired_witness",
    "drained_witness",
    "unjoined_witness",
];
/// From this one of its seeds on, such a story is played with the default, and as many machines as that needs.
pub const TWIN_SEED: u64 = SEEDS_PER_STORY / 2;

/// How many spare machines the workers of this seed are told to have.
pub(crate) fn spare_machines(seed: u64) -> Option<usize> {
    OF_TWO_SURVIVORS.map(first_seed_of).iter().any(|&first| (first..first + TWIN_SEED).contains(&seed)).then_some(0)
}

/// The first seed of the story with this name.
pub fn first_seed_of(story: &str) -> u64 {
    let place = STORIES.iter().position(|(name, _)| *name == story).expect("there is such a story");
    FIRST_STORY_SEED + place as u64 * SEEDS_PER_STORY
}

/// The story that this seed belongs to, if any.
pub(crate) fn of_seed(seed: u64) -> Option<Story> {
    STORIES.get((seed.checked_sub(FIRST_STORY_SEED)? / SEEDS_PER_STORY) as usize).map(|(_, story)| *story)
}

/// Starts one worker on each of so many machines, and waits until all have joined.
async fn start_machines(cluster: &Cluster, machines: usize) {
    let nodes = Vec::from_iter((0..machines).map(|machine| cluster.add(machine)));
    join_all(nodes.into_iter().map(|node| cluster.request(node, |worker| async move { worker.ready().await }.boxed())))
        .await;
}

/// Checks that the recovery waits for a node that is cut off from the catalog, and says so.
async fn check_wait_for_cut_off(cluster: &Cluster, node: NodeId) {
    let (world, words) = (&cluster.world, format!("cannot reach this catalog or were given another: {}", name(node)));
    sleep(Duration::from_secs(60)).await;
    in_time(cluster, "the reason for the wait", async {
        loop {
            match ask(cluster, world.chance.pick(&cluster.nodes()), async |worker| worker.runs().await).await {
                Some(Ok(_)) => return world.violate(pauses::RULE, format!("runs are listed, and w{node} is unheard")),
                Some(Err(Refusal::Unavailable(reason))) if reason.ends_with(&words) => return,
                _ => sleep(Duration::from_secs(1)).await,
            }
        }
    })
    .await;
}

/// How many epochs the run has begun, by the catalog. A status leaves out those that are not confirmed.
fn epochs_begun(cluster: &Cluster) -> u64 {
    handovers::record(cluster).attempts()
}

/// Runs so many short runs to their ends.
async fn finish_runs(cluster: &Arc<Cluster>, count: usize) {
    for number in 0..count {
        let run = Run::new(cluster, format!("run-{number}"), workflows::named("settles"), data::complete(), None);
        in_time(cluster, "a run without faults", async {
            run.submit().await;
            run.follow().await;
        })
        .await;
    }
}

/// Starts a run over a stream, and waits until it has saved all the days that there are so far.
async fn stream_up_to(cluster: &Arc<Cluster>, seed: u64, day: u64) -> (Arriving, Arc<Run>) {
    let stream = Arriving::new(seed).expect("/tmp can be written");
    (2..=day).for_each(|day| stream.deliver(day).expect("/tmp can be written"));
    let run = Run::new(cluster, "run".into(), workflows::named("history"), stream.root(), None);
    in_time(cluster, "the first versions", async {
        run.submit().await;
        while run.status().await.saved_version < day {
            sleep(Duration::from_millis(200)).await;
        }
    })
    .await;
    (stream, run)
}

/// Delivers the days from `first` on, and reads all of the run.
async fn finish_stream(cluster: &Cluster, stream: &Arriving, run: &Run, first: u64) {
    (first..=DAYS).for_each(|day| stream.deliver(day).expect("/tmp can be written"));
    in_time(cluster, "the rest of the stream", run.follow()).await;
}
