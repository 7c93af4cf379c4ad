//! Counts what each worker does in a run, for `baton explain RUN` and the console.
//!
//! A worker counts for itself, once for each step of a lane, and tells no one until it is asked (`gather`). So an
//! iteration sends nothing on this account. The real clock is read here, but what it says is only ever reported.

mod explain;
mod gather;
mod reading;
mod timeline;

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use baton_columns::Batch;
use baton_operators::OperatorStats;
use baton_plan::{EdgeId, Plan, Source, StageId, Target};
use baton_protocol::{BEFORE_LOOP, Epoch, Rank, Version, checkpoint::RunKey, explanation::Scanned};
use parking_lot::Mutex;

pub(crate) use self::gather::gather;
pub use self::{explain::explain, gather::Survey, reading::Reading};
use self::{
    reading::{OperatorReading, Standing, Suspect, Totals, WorkerReading},
    timeline::Timeline,
};
use crate::message::Start;

/// A worker keeps the meters of so many runs that it has left.
const MAX_IDLE_METERS: usize = 64;

/// A worker's meters, the oldest first.
#[derive(Default)]
pub(crate) struct Meters(Mutex<VecDeque<Arc<Meter>>>);

/// One worker's counts for one run, as of one epoch.
pub(crate) struct Meter {
    run: RunKey,
    epoch: Epoch,
    first: Version,
    rank: Rank,
    began: Instant,
    counts: Mutex<Counts>,
}

#[derive(Clone)]
struct Counts {
    reading: Reading,
    worker: WorkerReading,
    is_prepared: bool,
    /// The time up to here has been counted as elapsed.
    since: Instant,
}

/// What one step of a lane has read and sent. It is added to the meter at once, so that lanes seldom meet at the lock.
#[derive(Default)]
pub(crate) struct Tally {
    /// Sizing a text column takes a pass over it. Beside decoding an input that is nothing, but in the loop it is not.
    sizes_source: bool,
    rows: u64,
    bytes: u64,
    reading: Duration,
    sent: Vec<Sent>,
}

struct Sent {
    edge: EdgeId,
    rows: usize,
    bytes: usize,
    network_bytes: usize,
    encoding: Duration,
}

impl Meters {
    /// The meter of a new epoch. It goes on from that of the run's last one, if the plan is the same.
    pub fn start(&self, start: &Start, rank: Rank, plan: &Plan) -> Arc<Meter> {
        let mut meters = self.0.lock();
        let earlier = meters.iter().position(|other| other.run == start.run && other.epoch <= start.epoch);
        let earlier = earlier.and_then(|earlier| meters.remove(earlier)).map(|meter| meter.counts.lock().clone());
        // A refreshed input may change the plan too.
        let has_same_plan = |Counts { reading, .. }: &Counts| {
            reading.sizing == plan.sizing && reading.revision == plan.replan && reading.fits(plan)
        };
        let (reading, mut worker) = match earlier.filter(has_same_plan) {
            Some(Counts { reading, worker, .. }) => (reading.continued(start.epoch), worker),
            None => {
                let worker = WorkerReading { name: start.worker_group[rank].name.clone(), ..WorkerReading::default() };
                (Reading::new(plan, start.epoch, start.first), worker)
            }
        };
        worker.timeline = Timeline::new(rank == start.coordinator, start.worker_group[rank].threads);
        let began = Instant::now();
        let counts = Mutex::new(Counts { reading, worker, is_prepared: false, since: began });
        let meter =
            Arc::new(Meter { run: start.run.clone(), epoch: start.epoch, first: start.first, rank, began, counts });

        let idle: Vec<_> = (0..meters.len()).filter(|&other| Arc::strong_count(&meters[other]) == 1).collect();
        if idle.len() >= MAX_IDLE_METERS {
            meters.remove(idle[0]);
        }
        meters.push_back(meter.clone());
        meter
    }

    fn read(&self, run: &RunKey, epoch: Epoch) -> Option<Reading> {
        let meter = self.0.lock().iter().find(|meter| meter.run == *run && meter.epoch == epoch)?.clone();
        let counts = meter.counts.lock();
        let mut reading = counts.reading.clone();
        for stage in &mut reading.stages {
            stage.slowest = Suspect::new(meter.rank, stage.busy_s);
            stage.behind = stage.slowest;
        }
        reading.workers.insert(meter.rank, counts.worker.clone());
        Some(reading)
    }
}

impl Meter {
    /// Does a little work on the spot, and counts its time.
    pub fn time<T>(&self, version: Version, work: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let result = work();
        self.add_job(version, None, began.elapsed());
        result
    }

    /// A job has had a thread for so long. While it gave way to others it had none.
    pub fn add_job(&self, version: Version, stage: Option<StageId>, on_a_thread: Duration) {
        let (mut counts, busy_s) = (self.counts.lock(), on_a_thread.as_secs_f64());
        counts.totals(version).busy_s += busy_s;
        counts.worker.timeline.add_job(version, busy_s);
        stage.into_iter().for_each(|stage| counts.reading.stages[stage].busy_s += busy_s);
    }

    /// Does a version's work on a stage or a table, and counts the version as begun and then as finished.
    pub async fn follow<E>(
        &self,
        target: Target,
        version: Version,
        work: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        let began = Instant::now();
        self.counts.lock().standing(target).begin(version, self.first);
        work.await?;
        let mut counts = self.counts.lock();
        counts.standing(target).finish(version);
        if let Target::Stage(stage) = target {
            let stage = &mut counts.reading.stages[stage];
            stage.slots += 1;
            stage.done_after_s += (began.elapsed().as_secs_f64() - stage.done_after_s) / stage.slots as f64;
        }
        Ok(())
    }

    /// Sends a lane's rows, and counts the wait as back-pressure unless it is for an earlier version's turn.
    pub async fn send(&self, stage: StageId, edge: EdgeId, version: Version, sending: impl Future<Output = ()>) {
        let mut sending = std::pin::pin!(sending);
        if futures::poll!(&mut sending).is_ready() {
            return;
        }
        if self.counts.lock().reading.stages[stage].standing.oldest() != Some(version) {
            return sending.await;
        }
        let began = Instant::now();
        self.counts.lock().reading.edges[edge].blocked_lanes += 1;
        sending.await;
        let edge = &mut self.counts.lock().reading.edges[edge];
        edge.blocked_lanes -= 1;
        edge.blocked_s += began.elapsed().as_secs_f64();
    }

    pub fn add_step(&self, stage: StageId, version: Version, tally: Tally) {
        let mut counts = self.counts.lock();
        let stage = &mut counts.reading.stages[stage];
        stage.rows += tally.rows;
        stage.bytes += tally.bytes;
        stage.reading_s += tally.reading.as_secs_f64();
        for sent in &tally.sent {
            let edge = &mut counts.reading.edges[sent.edge];
            edge.rows += sent.rows as u64;
            edge.bytes += sent.bytes as u64;
            edge.network_bytes += sent.network_bytes as u64;
            edge.encoding_s += sent.encoding.as_secs_f64();
        }
        counts.totals(version).network_bytes += tally.sent.iter().map(|sent| sent.network_bytes as u64).sum::<u64>();
    }

    pub fn add_scan(&self, stage: StageId, scanned: &Scanned) {
        self.counts.lock().reading.stages[stage].scanned.add(scanned);
    }

    pub fn add_lane(&self, stage: StageId, stats: &[OperatorStats]) {
        for (operator, stats) in self.counts.lock().reading.stages[stage].operators.iter_mut().zip(stats) {
            let busy_s = Duration::from_nanos(stats.nanoseconds).as_secs_f64();
            operator.add(OperatorReading {
                rows_in: stats.rows_in,
                rows_out: stats.rows_out,
                network_bytes: 0,
                rows_in_doubt: stats.rows_in_doubt,
                rows_in_program: stats.rows_in_program,
                busy_s,
            });
        }
    }

    /// Work for a fetch, apart from its lanes' own. If it was a holder's, no job of the stage has counted its time.
    pub fn add_fetch(&self, stage: StageId, operator: usize, network_bytes: usize, busy: Duration, is_holders: bool) {
        let (mut counts, network_bytes, busy_s) = (self.counts.lock(), network_bytes as u64, busy.as_secs_f64());
        counts.totals(BEFORE_LOOP).network_bytes += network_bytes;
        let stage = &mut counts.reading.stages[stage];
        stage.busy_s += if is_holders { busy_s } else { 0.0 };
        stage.operators[operator].add(OperatorReading { network_bytes, busy_s, ..OperatorReading::default() });
    }

    /// Rows of a sink have gone to another worker. They count for the edge that brought them to the sink's table.
    pub fn add_sink_bytes(&self, edge: EdgeId, network_bytes: usize) {
        let mut counts = self.counts.lock();
        counts.worker.in_loop.network_bytes += network_bytes as u64;
        counts.reading.edges[edge].network_bytes += network_bytes as u64;
    }

    pub fn add_sorted_rows(&self, rows: usize) {
        self.counts.lock().worker.in_loop.sinks.rows += rows as u64;
    }

    /// Does a job for a sink, and counts its time as that. It is in the totals already, as that of any job.
    pub fn time_sink_work<T>(&self, job: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let result = job();
        self.counts.lock().worker.in_loop.sinks.busy_s += began.elapsed().as_secs_f64();
        result
    }

    /// A lane has done its part of a pass that settles rows.
    pub fn add_settling(&self, stage: StageId, nanoseconds: u64) {
        self.counts.lock().reading.stages[stage].settling_s += Duration::from_nanos(nanoseconds).as_secs_f64();
    }

    /// A pass over so many rows begins.
    pub fn add_pass(&self, stage: StageId, rows: usize) {
        self.counts.lock().reading.stages[stage].settling_rows += rows as u64;
    }

    /// A version's `Open` has come.
    pub fn open_version(&self, version: Version) {
        if version != BEFORE_LOOP {
            self.counts.lock().worker.timeline.open(version, self.began.elapsed().as_secs_f64());
        }
    }

    /// A version's `Checkpoint` has passed through this worker.
    pub fn add_version(&self, version: Version) {
        let mut counts = self.counts.lock();
        counts.totals(version);
        if version == BEFORE_LOOP {
            counts.is_prepared = true;
        } else {
            counts.worker.versions += 1;
            counts.worker.timeline.end(version, self.began.elapsed().as_secs_f64());
        }
    }
}

impl Counts {
    /// The totals that work for `version` belongs to, with their elapsed time brought up to now.
    fn totals(&mut self, version: Version) -> &mut Totals {
        let WorkerReading { once, in_loop, .. } = &mut self.worker;
        let current = if self.is_prepared { &mut *in_loop } else { &mut *once };
        let now = Instant::now();
        current.elapsed_s += (now - std::mem::replace(&mut self.since, now)).as_secs_f64();
        // `until` runs under the number of the work before the loop.
        if version == BEFORE_LOOP && !self.is_prepared { once } else { in_loop }
    }

    fn standing(&mut self, target: Target) -> &mut Standing {
        match target {
            Target::Stage(stage) => &mut self.reading.stages[stage].standing,
            Target::Table(table) => &mut self.reading.tables[table],
        }
    }
}

impl Tally {
    pub fn new(source: &Source) -> Self {
        Self { sizes_source: matches!(source, Source::Inputs { .. }), ..Self::default() }
    }

    /// Gets the next batch of a lane's source.
    pub fn read<E>(&mut self, next: impl FnOnce() -> Result<Option<Batch>, E>) -> Result<Option<Batch>, E> {
        let began = Instant::now();
        let batch = next()?;
        self.reading += began.elapsed();
        self.rows += batch.as_ref().map_or(0, Batch::rows) as u64;
        self.bytes += batch.as_ref().filter(|_| self.sizes_source).map_or(0, Batch::bytes) as u64;
        Ok(batch)
    }

    /// Decodes a batch that a lane will count when it gets it.
    pub fn read_early<T>(&mut self, next: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let batch = next();
        self.reading += began.elapsed();
        batch
    }

    /// Addresses and encodes so many rows of so many bytes. `route` gives how much of that leaves this worker.
    pub fn send(&mut self, edge: EdgeId, rows: usize, bytes: usize, route: impl FnOnce() -> usize) {
        let began = Instant::now();
        let network_bytes = route();
        self.sent.push(Sent { edge, rows, bytes, network_bytes, encoding: began.elapsed() });
    }
}
