//! Lets a worker that is ahead in a version run rows of one that is behind. [`baton_protocol::sharing`] has the protocol.
//!
//! What is shared is a stage's prepared table, in the versions that run all of it. Rows in doubt are too few to repay that.
//!
//! | file | what it has |
//! | --- | --- |
//! | `ties` | which stages may run a row on any worker |
//! | `lots` | an owner's table, cut into lots, and its answers to those who copy them |
//! | `waiting` | whether the loop keeps this worker waiting, or is kept waiting by it |
//! | `copies` | the task that fetches and renews a helper's copy of one lot |
//! | `round` | one stage in one version: the lanes' rows, and the messages |

mod copies;
mod lots;
mod round;
mod ties;
mod waiting;

use std::{collections::BTreeMap, sync::Arc};

use baton_plan::StageId;
use baton_protocol::{
    Rank, Version,
    sharing::{Balance, Grant, Partners, Unasked},
};
use baton_submission::Sharing as Policy;
use parking_lot::Mutex;
use tokio::time::Instant;

pub(super) use self::round::Round;
use self::{
    copies::{Known, Need},
    lots::Lots,
    waiting::Waiting,
};
use super::{Executor, lane::Slot, topology::Topology};
use crate::{
    memory::Parts,
    message::{Body, Effort, Fault, ShareStep, Start},
};

/// A worker with fewer rows of a table has too few batches to share them out evenly, and helps no one with it.
const LEAST_ROWS: usize = 16 * baton_columns::BATCH_ROWS;

/// One worker's part in that, for one epoch.
pub(super) struct Sharing {
    partners: Partners,
    /// By stage. Those whose rows stay with their owners have none.
    stages: Vec<Option<Mutex<SharedStage>>>,
    waiting: Waiting,
    /// Of the versions that are under way.
    balances: Mutex<BTreeMap<Version, Balance>>,
}

struct SharedStage {
    phases: BTreeMap<Version, Phase>,
    /// The newest version that it has closed.
    closed: Version,
    /// Whether the version that has begun last may share its rows.
    is_on_offer: bool,
    /// They are made when they are first wanted.
    lots: Option<Arc<Lots>>,
    /// By lot, how many pieces its helper had when it last asked.
    held: Vec<usize>,
    /// By lot, what its owner has offered.
    known: Vec<Option<Arc<Known>>>,
    /// By lot, how much of that its owner wants copied.
    needs: Vec<Need>,
    is_copying: bool,
}

enum Phase {
    /// It has not begun here, and these have come for it, each with its lot.
    Early(Vec<(usize, ShareStep)>),
    /// Without a round, it neither lends nor borrows.
    Begun(Instant, Option<Arc<Round>>),
}

impl Sharing {
    pub fn new(topology: &Topology, start: &Start) -> Self {
        let Topology { plan, machines, rank, .. } = topology;
        let partners = Partners::new(&machines.listed(), machines.most_neighbours(), *rank);
        let lots = partners.owners.len();
        let is_on = lots > 0 && start.tuning.sharing != Policy::Never && !start.is_tight && !start.is_frugal;
        let stage = || SharedStage {
            phases: BTreeMap::new(),
            closed: start.first - 1,
            is_on_offer: false,
            lots: None,
            held: vec![0; lots],
            needs: vec![Need::default(); lots],
            known: vec![None; lots],
            is_copying: false,
        };
        let untied = if is_on { ties::untied_stages(plan) } else { Vec::new() };
        Self {
            stages: (0..plan.stages.len()).map(|id| untied.contains(&id).then(|| Mutex::new(stage()))).collect(),
            waiting: Waiting::default(),
            balances: Mutex::default(),
            partners,
        }
    }

    fn stage(&self, stage: StageId) -> Option<&Mutex<SharedStage>> {
        self.stages.get(stage)?.as_ref()
    }

    /// The stage has closed this version, and so all before it.
    pub fn end_stage(&self, id: StageId, version: Version) {
        let Some(mut stage) = self.stage(id).map(Mutex::lock) else { return };
        stage.closed = stage.closed.max(version);
        let Some(Phase::Begun(began, round)) = stage.phases.remove(&version) else { return };
        if stage.is_copying {
            self.waiting.add_scan(id, began.elapsed());
        }
        if let Some(round) = round {
            self.balances.lock().entry(version).or_default().merge(round.balance());
        }
    }

    /// Gives what the version's `Checkpoint` is to bring.
    pub fn end_version(&self, version: Version, effort: Effort) -> Balance {
        self.waiting.end_version(version, effort);
        self.balances.lock().remove(&version).unwrap_or_default()
    }
}

/// A stage that reads this table begins its lanes. They take their rows from the result, if there is one. Other workers wait
/// for this call, so it must not wait for them. `is_tied` says that each lane needs the rows that it had before.
pub(super) fn begin(slot: &Slot, table: &Parts, is_tied: bool) -> Result<Option<Arc<Round>>, Fault> {
    let (executor, version, id) = (&slot.opened.executor, slot.opened.version, slot.stage);
    let Some(mut stage) = executor.sharing.stage(id).map(Mutex::lock) else { return Ok(None) };
    let table_rows: usize = table.iter().map(|part| part.rows()).sum();
    let skips_rows = slot.remainders.iter().any(Option::is_some);
    stage.is_on_offer = !is_tied && !skips_rows && slot.has_lasting_source && table_rows > 0;
    let is_worthwhile = table_rows >= LEAST_ROWS || executor.start.tuning.sharing == Policy::Always;
    if is_worthwhile && stage.is_on_offer && executor.may_use_cache && !stage.is_copying {
        stage.is_copying = true;
        (0..stage.known.len()).for_each(|lot| executor.spawn(copies::keep(executor.clone(), id, lot)));
    }
    let is_wanted = stage.is_on_offer && (stage.lots.is_some() || stage.known.iter().any(Option::is_some));
    let lots = is_wanted.then(|| stage.lots.get_or_insert_with(|| Lots::new(executor, id)).clone());
    let round = lots.map(|lots| Round::begin(executor, (version, id), lots, &stage.held, stage.known.clone()));
    if let Some(Phase::Early(steps)) = stage.phases.insert(version, Phase::Begun(Instant::now(), round.clone())) {
        steps.into_iter().try_for_each(|(lot, step)| stage.take(executor, (version, id, lot), step))?;
    }
    Ok(round)
}

/// A version, a stage and a lot.
type Topic = (Version, StageId, usize);

impl SharedStage {
    fn take(&mut self, executor: &Arc<Executor>, topic: Topic, step: ShareStep) -> Result<(), Fault> {
        let (version, _, lot) = topic;
        if version > self.closed {
            match self.phases.entry(version).or_insert(Phase::Early(Vec::new())) {
                Phase::Early(steps) => {
                    steps.push((lot, step));
                    return Ok(());
                }
                Phase::Begun(_, Some(round)) => return round.take_step(executor, lot, step),
                Phase::Begun(_, None) => {}
            }
        }
        match step {
            ShareStep::Ask(_) => executor.send_grant(topic, Grant::NO_MORE),
            ShareStep::Grant(grant) if grant.pieces.is_empty() => {}
            ShareStep::Grant(_) => return Err(Fault::garbled(Unasked)),
        }
        Ok(())
    }
}

impl Executor {
    pub(super) fn receive_share(self: &Arc<Self>, from: Rank, topic: Topic, step: ShareStep) -> Result<(), Fault> {
        let (Partners { helpers, owners }, (version, stage, lot)) = (&self.sharing.partners, topic);
        let partners = if matches!(step, ShareStep::Ask(_)) { helpers } else { owners };
        let stage = self.sharing.stage(stage).filter(|_| partners.get(lot) == Some(&from));
        let mut stage = stage.ok_or_else(|| Fault::garbled("a message about shared rows went astray"))?.lock();
        match &step {
            ShareStep::Ask(ask) => stage.held[lot] = ask.held,
            ShareStep::Grant(grant) => stage.needs[lot].note(version, grant.wanted),
        }
        stage.take(self, topic, step)
    }

    fn send_grant(self: &Arc<Self>, (version, stage, lot): Topic, grant: Grant) {
        let step = ShareStep::Grant(grant);
        self.send(self.sharing.partners.helpers[lot], Body::Share { version, stage, lot, step });
    }
}
