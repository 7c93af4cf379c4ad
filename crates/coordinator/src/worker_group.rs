//! Picks the workers of an epoch.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use baton_cluster::{Fleet, machines, partial_partitions};
use baton_protocol::{
    Digest, Rank,
    admission::WorkerRing,
    bounds::MAX_RUN_WORKERS,
    copies::{DURABLE_COPIES, Member},
    partial_partitions::workers_to_exclude,
    reasons::{Code, Reason},
    record::RunRecord,
};
use baton_runtime::RetryableFailure;
use baton_store::LocalStores;
use baton_submission::Submission;
use futures::{
    StreamExt,
    future::{join, join_all},
    stream::FuturesUnordered,
};
use tokio::time::{Instant, sleep, timeout};

use crate::{CoordinatorService, other_plans::OtherPlans};

/// A worker that is alive, and yet has had a part in this many retryable failures, is left out for a while.
const FAILURES_TO_BLOCK: u32 = 2;
/// A coordinator cannot leave itself out. After this many it lets another coordinator.
const FAILURES_TO_RESIGN: u32 = 4;
const BLAME_TIME: Duration = Duration::from_secs(30);
/// If no other machine has answered after this long, all members are called at once.
const CALL_ALL_AFTER: Duration = Duration::from_millis(500);
/// A worker gets only this long to answer if another of its machine has just been lost.
const NEIGHBOUR_TIMEOUT: Duration = Duration::from_millis(300);

/// Any recovery does without up to one in so many of a run's workers. That of a large run may do without a quarter.
const MISSING_DIVISOR: usize = 16;

/// How many workers an epoch should have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Width {
    /// If so many of the run's own answer, it takes no others. All would wait while those get the replicated tables,
    /// so they are left to a standby.
    pub enough: usize,
    /// It takes no more.
    pub wanted: usize,
}

impl Width {
    /// That of the run's next epoch.
    pub fn of(fleet: &Fleet, record: &RunRecord, submission: &Submission) -> Self {
        Self::sparing(fleet, record, submission, record.layout.is_fine())
    }

    /// The fewest workers that it may keep when it leaves slow ones out.
    pub fn least(fleet: &Fleet, record: &RunRecord, submission: &Submission) -> usize {
        Self::sparing(fleet, record, submission, true).enough
    }

    fn sparing(fleet: &Fleet, record: &RunRecord, submission: &Submission, may_spare: bool) -> Self {
        let (layout, demand) = (&record.layout, &submission.demand);
        // The demand is a generous guess.
        let (homes, to_fit) =
            (layout.homes.len(), (demand.bytes / 2).max(submission.footprint_bytes) / fleet.me.table_bytes.max(1));
        let spare = if may_spare { homes.saturating_sub((homes - homes / 4).max(to_fit as usize + 1)) } else { 0 };
        let asks = record.workers_wanted(demand.workers, fleet.host.now_ms());
        Self::new(asks.min(MAX_RUN_WORKERS), (homes, spare), fleet.size())
    }

    pub fn exactly(workers: usize) -> Self {
        Self { enough: workers, wanted: workers }
    }

    /// For a run that `asks` for so many of the `listed` workers, and whose shards have so many `homes` so far. A few
    /// workers more than that would cost it all its shards. The others have room for the rows of so many `spare` ones.
    fn new(asks: usize, (homes, spare): (usize, usize), listed: usize) -> Self {
        let wanted = if (homes + 1..homes + homes / 4).contains(&asks.min(listed)) { homes } else { asks };
        let may_lack = if wanted.min(listed) <= homes { spare.max(homes / MISSING_DIVISOR) } else { 0 };
        Self { enough: if may_lack > 0 { homes - may_lack } else { wanted }, wanted }
    }
}

/// What becomes of the workers of a placement that stop or drain.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Leavers {
    /// They have rows that the loop would otherwise wait for. A standby will relieve them.
    Stay,
    Go,
}

/// A worker may say this only if [`Fleet::is_outage`].
pub(crate) fn one_machine() -> Reason {
    Reason::new(Code::TooFewWorkers, "too few workers: a run needs two machines to be saved, and only one is in reach")
}

/// Blame for retryable failures that no death explains, nor any partial partition: a link that only loses packets, or a
/// machine's own fault.
#[derive(Clone, Default)]
pub(crate) struct Blocklist {
    blame: BTreeMap<String, (u32, Instant)>,
    /// After a power cut every disk may have a torn table, and each would otherwise cost an epoch of its own.
    pub has_damaged_cache: bool,
    /// See [`RetryableFailure::Overestimated`].
    pub has_overestimated: bool,
    pub other_plans: OtherPlans,
}

impl Blocklist {
    pub fn note(
        &mut self,
        fleet: &Fleet,
        worker_group: &[Member],
        reporter: Rank,
        retryable_failure: &RetryableFailure,
    ) {
        let mut blamed = Vec::new();
        match retryable_failure {
            RetryableFailure::Lost { worker, is_dead, .. } => {
                let lost = worker_group.get(*worker).unwrap_or(&worker_group[reporter]);
                // A suspect has only a moment to answer. One that missed it would be left out as if it had died, also after its cut has healed.
                if *is_dead || !fleet.has_just_answered(&lost.name) {
                    fleet.suspect(&lost.name);
                }
                if !is_dead {
                    blamed.extend(
                        [lost, &worker_group[reporter]].into_iter().filter(|member| member.name != fleet.me.name),
                    );
                }
            }
            RetryableFailure::Local(_) | RetryableFailure::OtherPlan | RetryableFailure::DamagedSpill => {
                blamed.push(&worker_group[reporter])
            }
            RetryableFailure::DamagedCache => self.has_damaged_cache = true,
            RetryableFailure::Overestimated => self.has_overestimated = true,
            // The reporter has already tried for many seconds.
            RetryableFailure::Unreadable(_) | RetryableFailure::CannotSpill(_) => {
                self.block(&worker_group[reporter].name)
            }
            RetryableFailure::Missing(_)
            | RetryableFailure::NoRoom(_)
            | RetryableFailure::Halted(_)
            | RetryableFailure::OtherRelease(_)
            | RetryableFailure::PrunedColumn
            | RetryableFailure::UnbrokenTie
            | RetryableFailure::UntrackedError
            | RetryableFailure::FetchTooLarge
            | RetryableFailure::Regroup => {}
        }
        for member in blamed {
            self.blame.insert(member.name.clone(), (self.against(&member.name) + 1, Instant::now()));
        }
    }

    pub fn block(&mut self, name: &str) {
        self.blame.insert(name.into(), (self.against(name).max(FAILURES_TO_BLOCK), Instant::now()));
    }

    pub fn should_resign(&self, name: &str) -> bool {
        self.against(name) >= FAILURES_TO_RESIGN
    }

    fn against(&self, name: &str) -> u32 {
        self.blame.get(name).filter(|(_, newest)| newest.elapsed() < BLAME_TIME).map_or(0, |(count, _)| *count)
    }
}

/// If two workers have lost each other while the coordinator reaches both, has the worker group find out how far the
/// cut goes.
pub(crate) async fn look_for_partial_partitions(
    fleet: &Fleet,
    worker_group: &[Member],
    reporter: Rank,
    retryable_failure: &RetryableFailure,
) {
    let RetryableFailure::Lost { worker, is_dead: false, .. } = retryable_failure else { return };
    let Some(lost) = worker_group.get(*worker) else { return };
    let pair = [&worker_group[reporter], lost];
    if pair.iter().all(|member| member.name != fleet.me.name) && fleet.health_check(lost).await.is_some() {
        partial_partitions::find_extent(fleet, worker_group, pair).await;
    }
}

pub(crate) fn names(worker_group: &[Member]) -> Vec<String> {
    worker_group.iter().map(|member| member.name.clone()).collect()
}

/// The workers for an epoch.
pub(crate) struct Gathered {
    pub worker_group: Vec<Member>,
    /// Those of it that stop or drain.
    pub leavers: Vec<Rank>,
    /// Whether the coordinator is the only one of it that cannot read the run's inputs.
    pub needs_another_coordinator: bool,
    /// The workers that were asked and did not answer, as they were listed before that.
    pub absent: Vec<Member>,
    /// What to tell the user, if there are too few workers and some machines were left out for their failures.
    pub left_out: Option<Reason>,
    /// Who should rather coordinate, if this worker stops, its machine keeps failing or its disk does not answer.
    pub successor: Option<Member>,
}

/// Why an epoch has fewer workers than it wants.
#[derive(Clone)]
pub(crate) enum Shortage {
    /// Machines that keep failing are left out.
    LeftOut(Reason),
    /// No other machine answers, so the epoch can work but not save.
    OneMachine,
}

/// This worker reaches no other machine.
pub(crate) struct Alone;

/// This worker and others that answer and have no partial partition, in the order of their names.
/// Those of `placement`, which is in order, come first: the scheduler has chosen them, or they have the last
/// epoch's prepared tables. Machines that are in their back-off come last, and are used only if most machines are.
pub(crate) async fn gather(
    service: &CoordinatorService,
    placement: &[String],
    width: Width,
    submission: &Submission,
    blocklist: &Blocklist,
    leavers: Leavers,
) -> Result<Gathered, Alone> {
    let fleet = &service.fleet;
    let members = fleet.refresh().await.unwrap_or_else(|_| fleet.known());
    let has_second_machine = AtomicBool::new(false);
    let ask = |leavers| {
        ask_in_turn(service, &members, (placement, leavers), width, submission, blocklist, &has_second_machine)
    };
    let asking = async {
        let gathered = Box::pin(ask(leavers)).await?;
        // They could hand their rows over to no epoch that can save.
        let stayers = gathered.worker_group.iter().enumerate().filter(|(rank, _)| !gathered.leavers.contains(rank));
        let is_in_vain = !gathered.leavers.is_empty() && machines(stayers.map(|(_, it)| it)) < DURABLE_COPIES;
        if is_in_vain { Box::pin(ask(Leavers::Go)).await } else { Ok(gathered) }
    };
    tokio::select! {
        biased;
        gathered = asking => gathered,
        () = until_found_alone(fleet, &members, &has_second_machine) => Err(Alone),
    }
}

/// Returns only if no other machine is in reach. A narrow run asks few workers at a time, and would wait for each silent
/// one in turn. Called all at once, they become suspects together, and so cost little when their turns come.
async fn until_found_alone(fleet: &Fleet, members: &[Member], has_second_machine: &AtomicBool) {
    sleep(CALL_ALL_AFTER).await;
    if !has_second_machine.load(Relaxed) {
        let others = members.iter().filter(|member| !member.draining && member.machine != fleet.me.machine);
        let answers = join_all(Vec::from_iter(others.map(|member| fleet.is_available(member))));
        let (answers, _) = join(answers, fleet.open_roll_call()).await;
        if !answers.contains(&true) && !has_second_machine.load(Relaxed) {
            return;
        }
    }
    std::future::pending().await
}

/// Whether a worker of another machine answers. In a healthy fleet this takes one call.
pub(crate) async fn reaches_second_machine(fleet: &Fleet) -> bool {
    let is_other = |member: &&Member| !member.draining && member.machine != fleet.me.machine;
    let members = fleet.known();
    if let Some(likely) = members.iter().filter(is_other).find(|member| !fleet.is_suspect(member))
        && timeout(CALL_ALL_AFTER, fleet.is_available(likely)).await == Ok(true)
    {
        return true;
    }
    let members = fleet.refresh().await.unwrap_or(members);
    let mut search = pin!(first_available(fleet, members.iter().filter(is_other).collect()));
    match timeout(CALL_ALL_AFTER, &mut search).await {
        Ok(found) => found.is_some(),
        Err(_) => join(search, fleet.open_roll_call()).await.0.is_some(),
    }
}

/// Does the work of [`gather`], and asks no more workers at a time than are still wanted.
async fn ask_in_turn(
    service: &CoordinatorService,
    members: &[Member],
    (placement, leavers): (&[String], Leavers),
    Width { enough, wanted }: Width,
    submission: &Submission,
    blocklist: &Blocklist,
    has_second_machine: &AtomicBool,
) -> Result<Gathered, Alone> {
    let fleet = &service.fleet;
    let is_placed = |member: &Member| placement.binary_search(&member.name).is_ok();
    let placed = members.iter().filter(|member| is_placed(member));
    let doubted = labels(placed.filter(|member| member.machine != fleet.me.machine && fleet.is_suspect(member)));
    let may_be_leaving = |member: &Member| leavers == Leavers::Stay && is_placed(member);
    let health_check = async |member: &Member| {
        let time_limit = if doubted.contains(&*member.machine) { NEIGHBOUR_TIMEOUT } else { Duration::MAX };
        let answer = timeout(time_limit, fleet.health_of(member)).await;
        let answer = answer.inspect_err(|_| fleet.suspect(&member.name)).ok().flatten();
        let answer = answer.filter(|(is_leaving, _)| !is_leaving || may_be_leaving(member));
        has_second_machine.fetch_or(
            answer.as_ref().is_some_and(|(is_leaving, _)| !is_leaving) && member.machine != fleet.me.machine,
            Relaxed,
        );
        answer
    };
    // The gaps in a placement are filled as the scheduler fills them, so that later runs find this one's tables.
    let mut others = Vec::from_iter(WorkerRing::new(members, &submission.demand).around(placement));
    others.retain(|member| (!member.draining || may_be_leaving(member)) && member.name != fleet.me.name);

    let mut worker_group = vec![fleet.me.clone()];
    let (mut untried, mut reports) = (others.clone(), BTreeMap::new());
    let mut leaving = BTreeSet::new();
    let (definition, mut unable) = (&submission.definition, Vec::new());
    untried.retain(|member| !member.gone && blocklist.against(&member.name) < FAILURES_TO_BLOCK);
    untried.retain(|member| !blocklist.other_plans.include(member));
    let backed_off = fleet.backed_off();
    let failures = |member: &Member| backed_off.failures(&member.machine);
    // The run depends on this machine anyway, for as long as this worker coordinates it.
    let is_failing = |member: &Member| member.machine != fleet.me.machine && failures(member) > 0;
    let mut failing = Vec::from_iter(untried.extract_if(.., |member| is_failing(member)));
    let (mut absent, mut tolerated) = (Vec::new(), None);
    let mut time_limit = baton_scheduler::time_limit(&service.fleet, &submission.demand);
    while worker_group.len() < wanted {
        let placed = untried.iter().take_while(|member| is_placed(member)).count();
        if placed == 0 && worker_group.len() >= enough && worker_group.iter().all(is_placed) {
            break;
        }
        if untried.is_empty() && tolerated.is_none() {
            let most = backed_off.tolerated(labels(worker_group.iter().chain(failing.iter().copied())));
            untried.extend(failing.extract_if(.., |member| failures(member) <= most));
            tolerated = Some(most);
        }
        if untried.is_empty() {
            break;
        }
        let most = if placed > 0 && enough < wanted { placed } else { untried.len() };
        let asked: Vec<_> = untried.drain(..most.min(wanted - worker_group.len())).collect();
        let answers = asked.iter().map(|member| timeout(time_limit, health_check(member)));
        let answers = join_all(answers.collect::<Vec<_>>()).await;
        // If the next are as slow, the fault may well be this worker's.
        time_limit = Duration::MAX;
        for (member, answer) in asked.into_iter().zip(answers) {
            let Ok(Some((is_leaving, (partial_partitions, outages)))) = answer else {
                absent.push(member.clone());
                continue;
            };
            leaving.extend(is_leaving.then_some(&member.name));
            reports.insert(member.name.clone(), partial_partitions);
            if definition.is_among(&outages) { &mut unable } else { &mut worker_group }.push(member.clone());
        }
        let excluded = workers_to_exclude(&reports);
        reports.retain(|name, _| !excluded.contains(name));
        worker_group.retain(|member| !excluded.contains(&member.name));
        unable.retain(|member| !excluded.contains(&member.name));
    }
    // If so many cannot read, the store itself is down. The run waits for it with the worker group that has its tables.
    // Mounts fail machine by machine, so a run over a folder goes on for as long as two machines can read it.
    let is_store_down = match baton_connectors::is_folder(&definition.data) {
        Ok(true) => {
            let is_unable = definition.is_among(&service.inputs.outages());
            machines(worker_group.iter().filter(|member| !is_unable || member.name != fleet.me.name)) < DURABLE_COPIES
        }
        _ => unable.len() > worker_group.len() / 2,
    };
    if is_store_down {
        worker_group.extend(unable.drain(..).take(wanted.saturating_sub(worker_group.len())));
    }
    let needs_another_coordinator =
        !is_store_down && worker_group.len() > 1 && definition.is_among(&service.inputs.outages());

    // With a second machine in the worker group, its loss is noticed at once, and so is the coordinator's.
    // A brief run does without, as long as there is one to save to.
    let is_content = || worker_group.len() >= wanted && submission.demand.suits_one_machine(members);
    // Mostly the scheduler has just answered.
    let has_heard_one = || members.iter().any(|it| it.machine != fleet.me.machine && fleet.has_just_answered(&it.name));
    if machines(&worker_group) < DURABLE_COPIES
        && !(is_content() && (has_heard_one() || reaches_second_machine(fleet).await))
    {
        others.retain(|member| member.machine != fleet.me.machine);
        let blame = |member: &Member| {
            (blocklist.other_plans.include(member), failures(member), blocklist.against(&member.name))
        };
        let least_blame = others.iter().map(|member| blame(member)).min();
        let (likely, unlikely) = others.iter().partition(|member| Some(blame(member)) == least_blame);
        let second = match first_available(fleet, likely).await {
            None => first_available(fleet, unlikely).await,
            found => found,
        };
        let second = second.ok_or(Alone)?;
        // One that keeps failing still holds the second copy of what is saved. But it gets none of the work, or each of
        // its failures would end an epoch.
        if failures(&second) <= failures(&fleet.me) && !blocklist.other_plans.include(&second) {
            failing.retain(|member| member.machine != second.machine);
            worker_group.push(second);
        }
    }
    // These have answered, so they are not lost.
    let mut stalled = Vec::from_iter(absent.extract_if(.., |member| fleet.has_stalled_disk(member)));
    stalled.retain(|member| !worker_group.contains(member));
    let left_out = backed_off.reason(&Vec::from_iter(labels(failing))).map(|it| Reason::new(Code::MachineLeftOut, it));
    let left_out = left_out.or_else(|| stalled_reason(&stalled));
    let left_out = left_out.filter(|_| worker_group.len() < wanted);
    leaving.extend((!fleet.takes_work()).then_some(&fleet.me.name));
    let is_stopping = |member: &Member| leaving.contains(&member.name);
    let unfitness = |member: &Member| (is_stopping(member), fleet.has_stalled_disk(member), failures(member));
    let steadiest = worker_group.iter().min_by_key(|member| (unfitness(member), lot(fleet, member)));
    let mut successor = steadiest.filter(|member| unfitness(member) < unfitness(&fleet.me)).cloned();
    if successor.is_none() && (worker_group.len() < wanted || machines(&worker_group) < DURABLE_COPIES) {
        successor = first_available(fleet, blocklist.other_plans.outnumbering(members, &worker_group)).await;
    }
    // A failure in this epoch is counted on from here, and a worker's own entry may not have its machine's last one
    // yet.
    worker_group.iter_mut().for_each(|member| member.failures = fleet.failures_of(&member.machine));
    worker_group.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(Gathered {
        leavers: (0..worker_group.len()).filter(|&rank| is_stopping(&worker_group[rank])).collect(),
        needs_another_coordinator,
        absent,
        left_out,
        successor,
        worker_group,
    })
}

/// Decides among equally fit successors of this worker. By name it would often be the one that an upgrade stops next.
pub(crate) fn lot(fleet: &Fleet, successor: &Member) -> Digest {
    Digest::of_parts([&fleet.me.name, &successor.name])
}

fn stalled_reason(stalled: &[Member]) -> Option<Reason> {
    let (Member { name, .. }, others) = stalled.split_first()?;
    let text = match others.len() {
        0 => format!("{name} is left out, as its disk does not answer"),
        more => format!("{name} and {more} more are left out, as their disks do not answer"),
    };
    Some(Reason::new(Code::DiskStalled, text))
}

/// The machines that these workers are on.
fn labels<'a>(members: impl IntoIterator<Item = &'a Member>) -> BTreeSet<&'a str> {
    members.into_iter().map(|member| member.machine.as_str()).collect()
}

/// One whose disk does not answer is the last resort. With it an epoch can work, and say why it cannot save.
pub(crate) async fn first_available(fleet: &Fleet, members: Vec<&Member>) -> Option<Member> {
    let mut asked = FuturesUnordered::new();
    for member in members {
        asked.push(async move { fleet.is_available(member).await.then(|| member.clone()) });
    }
    let mut last_resort = None;
    while let Some(answer) = asked.next().await {
        match answer {
            Some(member) if !fleet.has_stalled_disk(&member) => return Some(member),
            answer => last_resort = last_resort.or(answer),
        }
    }
    last_resort
}

#[test]
fn a_wide_run_keeps_its_layout_and_does_without_a_few_workers() {
    let width =
        |asks, homes, listed| Some(Width::new(asks, (homes, 0), listed)).map(|it| (it.enough, it.wanted)).unwrap();
    assert_eq!([width(2048, 0, 400), width(2048, 400, 400)], [(2048, 2048), (375, 2048)]);
    assert_eq!([width(2048, 384, 400), width(2048, 200, 400)], [(360, 384), (2048, 2048)]);
    assert_eq!([width(14, 14, 400), width(4, 3, 4)], [(14, 14), (4, 4)]);
    assert_eq!(Width::new(8, (8, 3), 8), Width { enough: 5, wanted: 8 });
}
