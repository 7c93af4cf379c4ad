//! Work stealing before the loop. The coordinator holds back part of each worker's splits, and hands them out as they
//! are asked for: a worker's own first, and then those of the worker that is furthest behind.
//!
//! A split that its worker has in its cache is never held back, as any other would have to read it from the source.

use std::collections::BTreeMap;

use baton_plan::{StageId, TableId};
use baton_protocol::Rank;
use baton_runtime::{Piece, SplitKey, Start, Work};
use parking_lot::Mutex;

use crate::{balance::Slack, handover::Transfer, splits::Assignment};

/// See the module. It also knows who ends up with each split whose rows are kept.
#[derive(Default)]
pub(crate) struct SplitPool(Mutex<BTreeMap<StageId, Pool>>);

/// The worker of a split, its key in each table that keeps its rows, and its size.
pub(crate) type Owned = (Rank, Vec<(TableId, SplitKey)>, u64);

/// Of one stage.
struct Pool {
    splits: Vec<Owned>,
    /// By wave and rank, each with its position in `splits`. The next is the last.
    held_back: BTreeMap<(usize, Rank), Vec<(usize, Piece)>>,
    /// By rank, how many splits it was dealt to read from the source.
    to_read: Vec<usize>,
    /// See [`Assigned::to_copy`](crate::splits::Assigned::to_copy).
    to_copy: Vec<Transfer>,
    /// The size of all splits that are scanned, from the source or not.
    scanned_bytes: u64,
    /// That of the splits among them of which their worker has nothing.
    unread_bytes: u64,
    /// By rank, if rows stay where they are read.
    shares: Option<Vec<Share>>,
}

/// Rows that stay are worked on in every iteration, so an uneven share costs more than the wait that it saves. Only a
/// worker that is clearly behind is stolen from, and a thief takes no more than a later epoch would leave it.
struct Share {
    /// It is stolen from once another is done while more than so many of its splits are held back.
    tolerated: usize,
    fair_bytes: u64,
    bytes: u64,
}

impl Share {
    /// With few splits to a worker, a single one is more than the slack.
    fn has_room_for(&self, bytes: u64) -> bool {
        self.bytes <= self.fair_bytes + self.fair_bytes / 32
            || u128::from(self.bytes + bytes) <= Slack::SMALL.added_to(self.fair_bytes.into())
    }
}

impl SplitPool {
    /// Lists the splits that the stage must read in their workers' `own` work, but for those that it holds back. Gives
    /// whether there are such.
    pub(crate) fn deal(
        &self,
        start: &Start,
        stage: StageId,
        assignment: Assignment,
        wanted: usize,
        own: &mut [Work],
    ) -> bool {
        let Assignment { splits, waves, stays } = assignment;
        let owners =
            Vec::from_iter(splits.iter().map(|split| (split.rank, split.in_tables.clone(), split.split.bytes())));
        let scanned_bytes = splits.iter().filter(|it| it.kept_in.len() < wanted).map(|it| it.split.bytes()).sum();
        let unread_bytes = splits.iter().filter(|it| !it.is_cached).map(|it| it.split.bytes()).sum();
        let to_copy = splits.iter().flat_map(|it| it.to_copy.iter().copied()).collect();
        let mut lists = BTreeMap::<(usize, Rank), (Vec<Piece>, Vec<(usize, Piece)>)>::new();
        for (position, split) in splits.into_iter().enumerate().filter(|(_, split)| split.kept_in.len() < wanted) {
            let (cached, uncached) = lists.entry((split.wave, split.rank)).or_default();
            let piece = Piece::Split(split.input, split.split);
            if split.is_cached { cached.push(piece) } else { uncached.push((position, piece)) }
        }

        let (percent, mut held_back) = (start.tuning.given_percent, BTreeMap::new());
        let mut to_read = vec![0; own.len()];
        for wave in 0..waves.values().next().map_or(1, |waves| waves.count) {
            let unread = lists.range((wave, 0)..(wave + 1, 0)).map(|(_, (_, uncached))| uncached.len());
            let mean = unread.sum::<usize>().div_ceil(own.len());
            for (rank, (work, member)) in own.iter_mut().zip(&start.worker_group).enumerate() {
                let (cached, mut uncached) = lists.remove(&(wave, rank)).unwrap_or_default();
                to_read[rank] += uncached.len();
                let given = given(uncached.len(), mean, percent, member.threads);
                let rest = Vec::from_iter(uncached.drain(given..).rev());
                held_back.extend((!rest.is_empty()).then_some(((wave, rank), rest)));
                let pieces = (wave > 0).then_some(Piece::EndOfWave).into_iter().chain(cached);
                work.stages
                    .entry(stage)
                    .or_default()
                    .extend(pieces.chain(uncached.into_iter().map(|(_, piece)| piece)));
            }
        }
        let (is_holding_back, shares) = (!held_back.is_empty(), stays.then(|| shares(start, &owners)));
        self.0
            .lock()
            .insert(stage, Pool { splits: owners, held_back, to_read, to_copy, scanned_bytes, unread_bytes, shares });
        is_holding_back
    }

    /// Forgets what has been dealt, for work that was never opened.
    pub fn clear(&self) {
        self.0.lock().clear();
    }

    /// How many splits were dealt to be read from the source: in all, and at most to one worker in one stage.
    pub fn to_read(&self) -> (usize, usize) {
        let pools = self.0.lock();
        let counts = pools.values().flat_map(|pool| &pool.to_read).copied();
        (counts.clone().sum(), counts.max().unwrap_or(0))
    }

    /// The rows that workers have of splits which were dealt to others.
    pub fn to_copy(&self) -> Vec<Transfer> {
        self.0.lock().values().flat_map(|pool| pool.to_copy.iter().copied()).collect()
    }

    /// How much input all stages scan.
    pub fn scanned_bytes(&self) -> u64 {
        self.0.lock().values().map(|pool| pool.scanned_bytes).sum()
    }

    /// How much of that surely comes from the source. Unlike a count of splits, it does not change as they are halved.
    pub fn unread_bytes(&self) -> u64 {
        self.0.lock().values().map(|pool| pool.unread_bytes).sum()
    }

    /// Each split is given out once. A worker is told that a wave has no more only when none of its own is left.
    pub fn take(&self, stage: StageId, wave: usize, rank: Rank) -> Option<Piece> {
        self.0.lock().get_mut(&stage)?.take(wave, rank)
    }

    /// For each stage, its splits that have rows in one of these `tables`, with their keys in those alone.
    pub fn owned(&self, tables: &[TableId]) -> Vec<Vec<Owned>> {
        let in_tables = |(owner, keys, bytes): &Owned| {
            let keys = Vec::from_iter(keys.iter().copied().filter(|(table, _)| tables.contains(table)));
            (!keys.is_empty()).then_some((*owner, keys, *bytes))
        };
        self.0.lock().values().map(|pool| pool.splits.iter().filter_map(in_tables).collect()).collect()
    }
}

impl Pool {
    fn take(&mut self, wave: usize, rank: Rank) -> Option<Piece> {
        let has_own = self.held_back.get(&(wave, rank)).is_some_and(|own| !own.is_empty());
        let from = if has_own { rank } else { self.victim(wave, rank)? };
        let (position, piece) = self.held_back.get_mut(&(wave, from))?.pop()?;
        let (owner, _, bytes) = &mut self.splits[position];
        *owner = rank;
        if let Some(shares) = &mut self.shares {
            shares[from].bytes -= *bytes;
            shares[rank].bytes += *bytes;
            shares[from].tolerated *= usize::from(has_own);
        }
        Some(piece)
    }

    fn victim(&self, wave: usize, thief: Rank) -> Option<Rank> {
        let share = |rank: Rank| self.shares.as_ref().and_then(|shares| shares.get(rank));
        let has_room = |bytes| self.shares.is_none() || share(thief).is_some_and(|share| share.has_room_for(bytes));
        let fits = |left: &[(usize, Piece)]| left.last().is_some_and(|(next, _)| has_room(self.splits[*next].2));
        let all = self.held_back.range((wave, 0)..(wave + 1, 0)).filter(|(_, left)| fits(left));
        let behind = all.map(|(&(_, rank), left)| (left.len(), rank));
        behind.filter(|&(left, rank)| left > share(rank).map_or(0, |share| share.tolerated)).max().map(|(_, rank)| rank)
    }
}

/// How many of its `unread` splits a worker gets at once. One that takes a dead worker's place has far more than the `mean`, and
/// the others would stand idle while it read those.
fn given(unread: usize, mean: usize, percent: usize, threads: usize) -> usize {
    (unread.min(mean) * percent / 100).max(threads).min(unread)
}

fn shares(start: &Start, splits: &[Owned]) -> Vec<Share> {
    let (all_bytes, all_capacity) =
        (splits.iter().map(|split| split.2).sum::<u64>(), start.capacities.iter().sum::<u64>());
    let share = |&capacity: &u64| {
        let fair = |all: u64| (u128::from(all) * u128::from(capacity) / u128::from(all_capacity)) as u64;
        let tolerated = (fair(splits.len() as u64) as usize / 8).max(1);
        Share { tolerated, fair_bytes: fair(all_bytes), bytes: 0 }
    };
    let mut shares = Vec::from_iter(start.capacities.iter().map(share));
    splits.iter().for_each(|&(owner, _, bytes)| shares[owner].bytes += bytes);
    shares
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three workers of so many splits `each`, of which the first has so many held back. Gives how many each then has,
    /// after the others have taken all that they can.
    fn after_stealing(each: usize, held_back: usize, stays: bool) -> [usize; 3] {
        let share = |_| Share { tolerated: 2, fair_bytes: each as u64, bytes: each as u64 };
        let mut pool = Pool {
            splits: (0..3 * each).map(|split| (split / each, Vec::new(), 1)).collect(),
            held_back: [((0, 0), (0..held_back).map(|split| (split, Piece::EndOfWave)).collect())].into(),
            to_read: Vec::new(),
            to_copy: Vec::new(),
            scanned_bytes: 0,
            unread_bytes: 0,
            shares: stays.then(|| (0..3).map(share).collect()),
        };
        while pool.take(0, 1).is_some() | pool.take(0, 2).is_some() {}
        [0, 1, 2].map(|rank| pool.splits.iter().filter(|split| split.0 == rank).count())
    }

    #[test]
    fn rows_that_stay_are_stolen_only_from_a_slow_worker_and_within_a_bound() {
        assert_eq!([after_stealing(16, 2, true), after_stealing(16, 8, true)], [[16, 16, 16], [12, 18, 18]]);
        assert_eq!(after_stealing(16, 8, false), [8, 20, 20]);
    }

    #[test]
    fn a_slow_worker_is_relieved_of_all_that_it_has_not_begun_however_few_the_splits() {
        assert_eq!([after_stealing(16, 3, true), after_stealing(7, 3, true)], [[13, 18, 17], [5, 8, 8]]);
    }

    #[test]
    fn a_newcomer_among_warm_workers_need_not_read_half_of_its_share_alone() {
        assert_eq!([given(16, 16, 50, 1), given(16, 1, 50, 1), given(0, 1, 50, 1)], [8, 1, 0]);
    }
}
