//! Fetches and renews a helper's copy of one lot, beside the loop. The copy is in the cache, which may drop it at any time.
//!
//! A helper copies as much as its owner has lately been behind. Where bytes turn out to be cheap, it also **insures** an
//! owner that is not behind, so that the next slowness costs nothing.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_columns::Batch;
use baton_plan::{Source, StageId, Table};
use baton_protocol::{BEFORE_LOOP, Digest, Version};
use baton_submission::Sharing as Policy;
use parking_lot::MutexGuard;
use tokio::time::Instant;

use super::SharedStage;
use crate::{
    executor::{Executor, effort::Purpose},
    memory::{Key, Memory, SpillBuffer, Stored},
    message::{Fault, Reply, Request},
};

/// A copy costs about as much as running its rows a few times, so at least so many versions must be left.
const LEAST_VERSIONS_LEFT: u64 = 8;
/// An owner is behind if it has said so twice within so many versions, and for as many after that.
const NEED_VERSIONS: u64 = 4;
/// Insurance is for this part of a lot, and goes on while that would arrive within so many iterations.
const INSURED_DIVISOR: usize = 2;
const INSURING_ITERATIONS: u32 = 5;
/// After an attempt has failed, twice as many versions pass before the next, up to so many.
const MOST_PAUSE: u64 = 1024;
/// More pieces are not named in one request.
const MOST_ASKED: usize = 256;

/// What an owner has offered, and where this worker keeps its copy of that.
pub(super) struct Known {
    names: Vec<Digest>,
    key: Key,
}

impl Known {
    /// The copy, and how many of the lot's first pieces it begins with.
    pub fn hold(&self, memory: &Memory) -> Option<(Arc<Stored>, usize)> {
        let copy = memory.copy(self.key)?;
        let is_named = |(buffer, name): &(&Arc<SpillBuffer>, &Digest)| buffer.name.get() == Some(&name.0);
        let held = copy.spill_buffers.iter().zip(&self.names).take_while(is_named).count();
        Some((copy, held))
    }
}

/// How many of a lot's pieces its owner wants copied.
#[derive(Clone, Copy, Default)]
pub(super) struct Need {
    /// The last two versions in which it has wanted any, and how many.
    said: [(Version, usize); 2],
}

impl Need {
    pub fn note(&mut self, version: Version, wanted: usize) {
        let [_, latest] = self.said;
        if wanted > 0 {
            self.said = if version > latest.0 { [latest, (version, wanted)] } else { self.said };
        }
    }

    fn pieces(self, version: Version) -> usize {
        let [(before, first), (latest, second)] = self.said;
        if latest <= before + NEED_VERSIONS && version <= latest + NEED_VERSIONS { first.min(second) } else { 0 }
    }
}

/// When something that has failed may be tried again.
#[derive(Default)]
struct Pause {
    until: Version,
    versions: u64,
}

impl Pause {
    fn begin(&mut self, version: Version) {
        self.versions = (2 * self.versions).clamp(1, MOST_PAUSE);
        self.until = version + self.versions;
    }
}

struct Keeper {
    executor: Arc<Executor>,
    stage: StageId,
    lot: usize,
    /// How many pieces the copy had at the last look.
    last_held: usize,
    insuring: Pause,
}

pub(super) async fn keep(executor: Arc<Executor>, stage: StageId, lot: usize) {
    let (mut due, mut pause, waiting) = (executor.start.first, Pause::default(), &executor.sharing.waiting);
    let mut keeper = Keeper { executor: executor.clone(), stage, lot, last_held: 0, insuring: Pause::default() };
    loop {
        let version = waiting.after(due).await;
        if keeper.renew(version).await.is_none() {
            pause.begin(waiting.version());
        }
        due = pause.until.max(version + 1);
    }
}

impl Keeper {
    /// Gives nothing if the owner has nothing to offer, or this worker's memory is wanted.
    async fn renew(&mut self, version: Version) -> Option<()> {
        let executor = self.executor.clone();
        let (memory, waiting) = (&executor.memory, &executor.sharing.waiting);
        let known = match self.known() {
            Some(known) => known,
            None if self.wants_rows(version) || memory.copy(self.key()).is_some() => self.learn().await?,
            None => return Some(()),
        };
        let (names, mut has_fetched) = (&known.names, false);
        loop {
            let (version, held) = (waiting.version(), known.hold(memory).map_or(0, |(_, held)| held));
            let before = std::mem::replace(&mut self.last_held, held);
            // The cache has dropped it.
            if held < before || (has_fetched && held == before) {
                return None;
            } else if !self.wants_rows(version) {
                self.shared_stage().known[self.lot].take_if(|_| held == 0);
                break;
            }
            let needed = if self.is_eager() { usize::MAX } else { self.shared_stage().needs[self.lot].pieces(version) };
            let may_insure = version >= self.insuring.until && waiting.has_time_to_insure();
            let insured = if may_insure { names.len() / INSURED_DIVISOR } else { 0 };
            let wanted = needed.max(insured).min(names.len());
            if held >= wanted {
                break;
            }
            let time_each = self.fetch(&known, wanted).await?;
            if held >= needed && time_each * insured as u32 > INSURING_ITERATIONS * waiting.iteration() {
                self.insuring.begin(waiting.version() + u64::from(INSURING_ITERATIONS));
            }
            has_fetched = true;
        }
        Some(())
    }

    fn known(&self) -> Option<Arc<Known>> {
        self.shared_stage().known[self.lot].clone()
    }

    fn is_eager(&self) -> bool {
        self.executor.start.tuning.sharing == Policy::Always
    }

    fn wants_rows(&self, version: Version) -> bool {
        let Executor { plan, sharing, .. } = &*self.executor;
        self.is_eager()
            || (version + LEAST_VERSIONS_LEFT <= plan.graph.iterations && sharing.waiting.has_time_to_help(self.stage))
    }

    async fn learn(&self) -> Option<Arc<Known>> {
        let request = Request::Lot { fence: self.executor.start.fence, stage: self.stage, lot: self.lot };
        let Reply::Lot(names) = self.call(&request).await? else { return None };
        let known = Arc::new(Known { key: self.key(), names });
        self.arrange(&known, Vec::new());
        self.shared_stage().known[self.lot] = Some(known.clone());
        Some(known)
    }

    /// Copies the next few of so many first pieces. Gives how long each has taken to arrive.
    async fn fetch(&self, known: &Known, wanted: usize) -> Option<Duration> {
        let (executor, names) = (&self.executor, &known.names);
        let present = self.present(known);
        let missing = (0..wanted).filter(|&position| !present.contains_key(&names[position].0));
        let positions = Vec::from_iter(missing.take(MOST_ASKED));
        drop(present);
        let asked = Vec::from_iter(positions.iter().map(|&position| names[position].0));
        // The other lots are copied meanwhile, and each chunk is there twice while it is decoded.
        let wanted_bytes = 2 * executor.sharing.partners.owners.len() * executor.chunk_bytes();
        executor.memory.make_room_for_copies(wanted_bytes).then_some(())?;
        let (fence, stage, lot, began) = (executor.start.fence, self.stage, self.lot, Instant::now());
        let Reply::Rows(pieces) = self.call(&Request::Pieces { fence, stage, lot, positions }).await? else {
            return None;
        };
        let (memory, time_each) = (executor.memory.clone(), began.elapsed().checked_div(pieces.len() as u32)?);
        let decode = move || {
            let buffer = |(bytes, name)| Some(memory.buffer_copy(Batch::decode(bytes).ok()?, name));
            Ok::<_, Fault>(pieces.into_iter().zip(asked).map(buffer).collect::<Option<Vec<_>>>())
        };
        // That waits until no version has work for a thread, which also paces the requests.
        let buffers = executor.compute_for(Purpose::Giving, BEFORE_LOOP, None, decode).await.ok()??;
        self.arrange(known, buffers);
        Some(time_each)
    }

    /// By name, the pieces that the cache has.
    fn present(&self, known: &Known) -> BTreeMap<u128, Arc<SpillBuffer>> {
        by_name(self.executor.memory.copy(known.key).iter().flat_map(|copy| copy.spill_buffers.clone()))
    }

    /// Leaves the cache with those of its pieces and of the `new` ones that are on offer, in order.
    fn arrange(&self, known: &Known, new: Vec<Arc<SpillBuffer>>) {
        let mut present = self.present(known);
        present.extend(by_name(new));
        let buffers = Vec::from_iter(known.names.iter().filter_map(|name| present.get(&name.0).cloned()));
        self.executor.memory.keep_copy(known.key, self.table().schema.clone(), buffers);
    }

    /// A table's pieces serve any stage, epoch and run.
    fn key(&self) -> Key {
        let Executor { start, sharing, .. } = &*self.executor;
        let owner = &start.worker_group[sharing.partners.owners[self.lot]].name;
        Key::copy(self.table(), Digest::of_value((owner, self.lot)))
    }

    fn table(&self) -> &Table {
        let plan = &self.executor.plan;
        let Source::Table(table) = plan.stages[self.stage].source else { unreachable!("only a table is shared") };
        &plan.tables[table]
    }

    fn shared_stage(&self) -> MutexGuard<'_, SharedStage> {
        self.executor.sharing.stage(self.stage).expect("only a shared stage has copies").lock()
    }

    async fn call(&self, request: &Request) -> Option<Reply> {
        let Executor { fleet, start, sharing, .. } = &*self.executor;
        fleet.call(&start.worker_group[sharing.partners.owners[self.lot]], request).await.ok()
    }
}

fn by_name(buffers: impl IntoIterator<Item = Arc<SpillBuffer>>) -> BTreeMap<u128, Arc<SpillBuffer>> {
    buffers.into_iter().filter_map(|buffer| Some((*buffer.name.get()?, buffer))).collect()
}
