//! The scheduler's side. Every worker has an admission queue, and the one that is applied to is the scheduler.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use baton_cluster::{Fleet, Registry};
use baton_host::Shared;
use baton_protocol::{
    Epoch,
    admission::{Application, CHOOSY_FROM_WORKERS, Policy, RENEWAL_GAP, Scheduler, Standing, Verdict},
    checkpoint::RunKey,
    copies::Member,
    reasons::Reason,
    record::RunRecord,
    view::Phase,
};
use baton_store::LocalStores;
use futures::future::{join_all, join5};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    Reply, Request,
    client::{candidates, is_passed_over, succession},
    speed_probe::report_speed_probes,
};

const TICK: Duration = Duration::from_millis(250);
/// After a pass through the queue the scheduler rests for so many times as long, within these bounds.
const REST_FACTOR: u32 = 8;
const LEAST_REST: Duration = Duration::from_millis(2);
const LONGEST_REST: Duration = Duration::from_millis(20);
const MEMBERS_LOOK_GAP: Duration = Duration::from_secs(1);
const DISK_LOOK_GAP: Duration = Duration::from_secs(1);
/// The scheduler's clock begins here, so that a run can have arrived before the process started.
const CLOCK_START: Duration = Duration::from_secs(1 << 30);

/// The runs that wait and those that are admitted. Every worker has a queue, and the scheduler's is the one in use.
pub struct AdmissionQueue {
    scheduler: Shared<Scheduler>,
    /// As of the last look. See [`Fleet::lack_of_disks`].
    lack_of_disks: Shared<Option<Reason>>,
    /// The workers that answer but take no work, although the catalog does not say so: they are about to stop.
    unwilling: Shared<BTreeSet<String>>,
    /// The applicants that wait for their answers.
    held: Mutex<Vec<(Application, oneshot::Sender<Verdict>)>>,
    /// How many passes through the queue there have been, and when the next may be.
    passes: Mutex<(u64, Instant)>,
    opened: Instant,
    fleet: Arc<Fleet>,
    registry: Arc<Registry>,
}

impl AdmissionQueue {
    /// An empty queue. Nothing expires until [`AdmissionQueue::start`].
    pub fn new(policy: Policy, fleet: Arc<Fleet>, registry: Arc<Registry>) -> Arc<Self> {
        let scheduler = Shared::new(Scheduler::new(policy));
        let ((lack_of_disks, unwilling, held), passes) = (Default::default(), Mutex::new((0, Instant::now())));
        Arc::new(Self { scheduler, lack_of_disks, unwilling, held, passes, opened: Instant::now(), fleet, registry })
    }

    /// Starts the background tasks. `on_expiry` gets the id of each run whose coordinator has stopped renewing its
    /// reservation.
    pub fn start(self: &Arc<Self>, on_expiry: impl Fn(&str) + Send + Sync + 'static) {
        let this = self.clone();
        self.fleet.host.spawn(async move {
            let time = keep_time(&this, on_expiry);
            _ = join5(time, clear_ended(&this), follow_members(&this), clear_suspects(&this), watch_disks(&this)).await
        });
        self.fleet.host.spawn(report_speed_probes(self.fleet.clone()));
    }

    /// Answers another worker, or this one.
    pub async fn answer(self: &Arc<Self>, request: Request) -> Reply {
        match request {
            Request::Apply { application, members } => return Reply::Verdict(self.apply(*application, members).await),
            Request::Queue { id } => {
                let places = self.scheduler.peek(|it| it.queue(id.as_deref()).collect());
                return Reply::Queue { places, lack_of_disks: self.lack_of_disks.peek(Clone::clone) };
            }
            Request::Foresee(demand) => {
                let members = self.fleet.known();
                let absent = self.absent(&members);
                return Reply::Placement(self.scheduler.peek(|it| it.foresee(&demand, &members, &absent)));
            }
            Request::Leave { run, epoch } => self.leave(&run, epoch).await,
            Request::SpeedProbe { worker, time } => self.scheduler.update(|it| it.note_speed_probe(worker, time)),
        }
        Reply::Nothing
    }

    /// Holds an applicant that has to wait until it may begin, or it is time to ask again. It knows of so many members.
    async fn apply(self: &Arc<Self>, application: Application, members: usize) -> Verdict {
        if self.fleet.known().len() < members {
            let _ = timeout(RENEWAL_GAP, self.fleet.refresh()).await;
        }
        self.inquire_after_absentees(&application);
        if self.scheduler.update(|scheduler| scheduler.note_call(self.now(), &application)) {
            self.fleet.host.spawn(self.clone().reconcile());
        }
        if self.scheduler.update(|scheduler| scheduler.hear(self.now(), application.clone())) {
            self.admit().await;
        }
        let verdict = self.scheduler.peek(|scheduler| scheduler.verdict(&application));
        // A first application is answered at once, so that silence tells of a fault.
        if verdict != Verdict::Wait || application.standing == Standing::Waiting(Duration::ZERO) {
            return verdict;
        }
        let (sender, decided) = oneshot::channel();
        self.held.lock().push((application.clone(), sender));
        // A pass may have come in between.
        let verdict = self.scheduler.peek(|scheduler| scheduler.verdict(&application));
        if verdict != Verdict::Wait {
            return verdict;
        }
        timeout(RENEWAL_GAP, decided).await.ok().and_then(Result::ok).unwrap_or(Verdict::Wait)
    }

    /// Tells the scheduler which runs another may have known of.
    async fn reconcile(self: Arc<Self>) {
        // Without the catalog no run can begin anyway.
        let records = self.registry.active().await.unwrap_or_default();
        let holds = |record: &RunRecord| {
            record.wants_coordinator() && (record.coordinator.is_some() || record.phase == Phase::Queued)
        };
        let holders = records.into_iter().filter(holds).map(|record| record.run).collect();
        self.scheduler.update(|scheduler| scheduler.expect(holders));
        self.admit().await;
    }

    async fn leave(&self, run: &RunKey, epoch: Epoch) {
        self.scheduler.update(|scheduler| scheduler.leave(run, epoch));
        self.admit().await;
    }

    /// Returns once the queue has been gone through since the call. That takes longer the more runs there are, so after a long
    /// pass the news of a while shares the next.
    async fn admit(&self) {
        let (passes, next_at) = *self.passes.lock();
        if next_at > Instant::now() + LEAST_REST {
            sleep_until(next_at).await;
            if self.passes.lock().0 > passes {
                return;
            }
        }
        let (began, members) = (Instant::now(), self.fleet.known());
        let absent = self.absent(&members);
        self.scheduler.update(|scheduler| {
            scheduler.admit(self.now(), &members, &absent);
            let mut held = self.held.lock();
            for (application, sender) in std::mem::take(&mut *held).into_iter().filter(|it| !it.1.is_closed()) {
                match scheduler.verdict(&application) {
                    Verdict::Wait => held.push((application, sender)),
                    verdict => _ = sender.send(verdict),
                }
            }
            let mut passes = self.passes.lock();
            *passes = (passes.0 + 1, Instant::now() + LONGEST_REST.min(began.elapsed() * REST_FACTOR));
        });
    }

    fn absent(&self, members: &[Member]) -> BTreeSet<String> {
        // No coordinator would take these, so a placement with them would not be the one that the run gets.
        let backed_off = self.fleet.backed_off();
        let is_there = |member: &Member| match member.name == self.fleet.me.name {
            true => self.fleet.takes_work(),
            false => !member.gone && !self.fleet.is_suspect(member),
        };
        let machines = members.iter().filter(|it| is_there(it) && !it.draining).map(|it| it.machine.as_str());
        let tolerated = backed_off.tolerated(BTreeSet::from_iter(machines));
        let absent =
            members.iter().filter(|member| !is_there(member) || backed_off.failures(&member.machine) > tolerated);
        absent.map(|member| member.name.clone()).chain(self.unwilling.peek(Clone::clone)).collect()
    }

    /// A coordinator that does without a worker of its placement has probably found it dead. It is passed over until it
    /// takes work again.
    fn inquire_after_absentees(self: &Arc<Self>, application: &Application) {
        let Standing::Running { placement, .. } = &application.standing else { return };
        let absentees = self.scheduler.peek(|scheduler| scheduler.dropped_from(&application.run, placement));
        for member in self.fleet.known().iter().filter(|member| absentees.contains(&member.name)) {
            if self.unwilling.update(|names| names.insert(member.name.clone())) {
                self.fleet.host.spawn(self.clone().await_willingness(member.clone()));
            }
        }
    }

    /// It also ends once the worker is passed over for another reason.
    async fn await_willingness(self: Arc<Self>, member: Member) {
        let fleet = &self.fleet;
        let is_absent = || fleet.is_suspect(&member) || fleet.named(&member.name).is_none_or(|it| it.draining);
        while !fleet.is_available(&member).await && !is_absent() {
            sleep(RENEWAL_GAP).await;
        }
        self.unwilling.update(|names| names.remove(&member.name));
    }

    fn now(&self) -> Duration {
        CLOCK_START + self.opened.elapsed()
    }
}

async fn keep_time(queue: &AdmissionQueue, on_expiry: impl Fn(&str)) {
    loop {
        queue.scheduler.until(|scheduler| !scheduler.is_idle()).await;
        sleep(TICK).await;
        queue.scheduler.update(|scheduler| scheduler.expire(queue.now())).iter().for_each(|id| on_expiry(id));
        queue.admit().await;
    }
}

/// Frees the reservations and places of runs whose `Leave` has not arrived, sooner than their leases would.
async fn clear_ended(queue: &AdmissionQueue) {
    loop {
        queue.scheduler.until(|scheduler| !scheduler.is_idle()).await;
        sleep(TICK).await;
        for (run, epoch) in queue.scheduler.peek(|scheduler| scheduler.overdue(queue.now())) {
            let Ok(entry) = queue.registry.get(&run.id).await else { break };
            if entry.record.is_none_or(|record| record.run != run || !record.wants_coordinator()) {
                queue.leave(&run, epoch).await;
            }
        }
    }
}

/// In a large fleet a worker's own rounds are most of a minute apart. Runs would be placed on machines that drain, and none on
/// those that are back.
async fn follow_members(queue: &AdmissionQueue) {
    let fleet = &queue.fleet;
    loop {
        sleep_until(fleet.tick(MEMBERS_LOOK_GAP)).await;
        let is_first = || candidates(fleet, &fleet.known()).next().is_some_and(|it| it.name == fleet.me.name);
        let is_scheduler = || !queue.scheduler.peek(Scheduler::is_idle) || is_first();
        if fleet.size() >= CHOOSY_FROM_WORKERS && is_scheduler() && fleet.until_changed().await.is_ok() {
            let _ = fleet.refresh().await;
        }
    }
}

/// A scheduler must know who is back, and any other worker whether one is back that comes before its scheduler.
async fn clear_suspects(queue: &AdmissionQueue) {
    loop {
        sleep_until(queue.fleet.tick(RENEWAL_GAP)).await;
        let (members, is_scheduler) = (queue.fleet.known(), queue.scheduler.peek(|scheduler| !scheduler.is_idle()));
        let mut suspects = BTreeMap::new();
        for member in succession(&members) {
            if !is_scheduler && !is_passed_over(&queue.fleet, member) {
                break;
            } else if queue.fleet.is_suspect(member) {
                suspects.insert(&member.name, queue.fleet.is_available(member));
            }
        }
        join_all(suspects.into_values()).await;
    }
}

/// A run that waits has no workers to tell it of stalled disks. The scheduler looks once for all, however many wait.
async fn watch_disks(queue: &AdmissionQueue) {
    let fleet = &queue.fleet;
    let is_other = |member: &&Member| member.machine != fleet.me.machine && !member.draining && !member.has_left();
    loop {
        if queue.scheduler.peek(Scheduler::is_idle) {
            queue.lack_of_disks.update(|lack| *lack = None);
            queue.scheduler.until(|scheduler| !scheduler.is_idle()).await;
        }
        sleep(DISK_LOOK_GAP).await;
        let (members, has_queue) = (fleet.known(), queue.scheduler.peek(|it| it.queue(None).next().is_some()));
        // The last run has left the queue some time before its epoch can give the reason.
        let is_wanted = has_queue || queue.lack_of_disks.peek(Option::is_some);
        let reason = match members.iter().filter(is_other).find(|member| !fleet.is_suspect(member)) {
            Some(other) if is_wanted => fleet.lack_of_disks(other).await,
            _ => None,
        };
        queue.lack_of_disks.update(|lack| *lack = reason);
    }
}
