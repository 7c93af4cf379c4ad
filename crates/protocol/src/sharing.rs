//! Work moves within a version: who runs which piece of a stage's rows.
//!
//! A worker's rows are pieces, in a few **lots**. Each lot has a **helper**: another worker, which may
//! hold a copy of its first pieces. The owner is the only arbiter. It takes its pieces from the end, and grants them from the
//! front to a helper that is about to run dry. A helper runs what it is granted before its own `Close`, and that waits for
//! the owner's last word. So each piece runs once, and a lost message or a death only ends the epoch, as any other does.
//!
//! An owner answers at once, whatever it is waiting for. So no worker waits for another's progress, and nothing can deadlock.
//! Each `Checkpoint` brings a [`Balance`], and a version that has run a piece twice or never is not saved.

use std::{collections::VecDeque, ops::Range};

use serde::{Deserialize, Serialize};

use crate::Rank;

/// How many machines further on a worker's helpers are. All their differences differ, so two owners have one helper in
/// common at most; and they are small, so most helpers stay when a machine comes or goes.
const STRIDES: [usize; 6] = [1, 2, 5, 11, 13, 18];
/// A helper first asks when this part of its own pieces is left, so that the answer is there before it runs dry.
const LEAD_DIVISOR: usize = 16;

/// Why an epoch ends whose [`Balance`] is not even.
pub const MISCOUNTED: &str = "some rows have run twice or never in one version";

/// By lot, the workers that one has to do with.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Partners {
    /// Those that may hold its rows.
    pub helpers: Vec<Rank>,
    /// Those whose rows it may hold.
    pub owners: Vec<Rank>,
}

impl Partners {
    /// Those of `rank`. The workers are `listed` machine by machine, and a machine has at most `most_neighbours`.
    pub fn new(listed: &[Rank], most_neighbours: usize, rank: Rank) -> Self {
        let (count, mut offsets) = (listed.len(), Vec::new());
        for offset in STRIDES.into_iter().chain(1..count).map(|stride| stride * most_neighbours).chain(1..count) {
            if offset % count > 0 && !offsets.contains(&(offset % count)) && offsets.len() < STRIDES.len() {
                offsets.push(offset % count);
            }
        }
        let own = listed.iter().position(|&other| other == rank).expect("it is among them");
        Self {
            helpers: offsets.iter().map(|offset| listed[(own + offset) % count]).collect(),
            owners: offsets.iter().map(|offset| listed[(own + count - offset) % count]).collect(),
        }
    }
}

/// From a helper to an owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    /// It has so many of the lot's first pieces, and keeps them until the version ends. If it has none, it only wants to
    /// know how many it should copy, and does not wait for the answer.
    pub held: usize,
    /// How many pieces it has yet to run.
    pub backlog: usize,
}

/// From an owner to a helper: an answer, or unasked its last word.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// The positions in the lot that the helper must run.
    pub pieces: Range<usize>,
    /// Whether no more will come in this version.
    pub is_last: bool,
    /// If the helper has too few of the lot's first pieces: how many it should have.
    pub wanted: usize,
}

impl Grant {
    /// It may be sent any number of times.
    pub const NO_MORE: Self = Self { pieces: 0..0, is_last: true, wanted: 0 };
}

/// A piece to run: a lot, and a position in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    /// Of this worker's.
    Own(usize, usize),
    /// Of the owner whose lot with that number this worker helps with.
    Borrowed(usize, usize),
}

/// Pieces were granted that the helper has not asked for, or does not hold.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("rows were granted that had not been asked for")]
pub struct Unasked;

/// One stage in one version on one worker, as an owner and as a helper.
#[derive(Clone, Debug)]
pub struct Claims {
    lots: Vec<Lot>,
    /// By lot.
    owners: Vec<Owner>,
    borrowed: VecDeque<Claim>,
    lead: usize,
}

#[derive(Clone, Debug)]
struct Lot {
    unclaimed: Range<usize>,
    /// How many its helper has, as far as is known. If any, it may be waiting for the last word.
    held: usize,
    has_ended: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Owner {
    /// It is asked once the backlog is down to this.
    Due(usize),
    Asked {
        held: usize,
    },
    Ended,
}

impl Claims {
    /// For lots with so many pieces. `held` says of a lot how many its helper had when it last asked, and `may_help` whether
    /// this worker is to ask the owner of the lot with that number.
    pub fn new(lots: &[usize], held: impl Fn(usize) -> usize, may_help: impl Fn(usize) -> bool) -> Self {
        let lead = lots.iter().sum::<usize>().div_ceil(LEAD_DIVISOR);
        let lot = |(lot, &pieces)| Lot { unclaimed: 0..pieces, held: held(lot), has_ended: false };
        Self {
            lots: lots.iter().enumerate().map(lot).collect(),
            owners: (0..lots.len()).map(|lot| if may_help(lot) { Owner::Due(lead) } else { Owner::Ended }).collect(),
            borrowed: VecDeque::new(),
            lead,
        }
    }

    /// How many pieces this worker has yet to run, unless it grants some or is granted more.
    pub fn backlog(&self) -> usize {
        self.borrowed.len() + self.lots.iter().map(|lot| lot.unclaimed.len()).sum::<usize>()
    }

    /// Whether more may be granted. Once none may and the backlog is run, the stage can close.
    pub fn expects_more(&self) -> bool {
        self.owners.iter().any(|owner| *owner != Owner::Ended)
    }

    /// The next piece to run. What no other worker can take goes first.
    pub fn take(&mut self) -> Option<Claim> {
        self.borrowed.pop_front().or_else(|| {
            let lots = self.lots.iter_mut().enumerate().filter(|(_, lot)| !lot.unclaimed.is_empty());
            let (number, lot) =
                lots.max_by_key(|(_, lot)| (lot.has_ended || lot.unclaimed.end > lot.held, lot.unclaimed.len()))?;
            Some(Claim::Own(number, lot.unclaimed.next_back()?))
        })
    }

    /// As an owner: the answer to a helper. It is an equal part of what this worker is behind, as the others may ask too.
    pub fn grant(&mut self, lot: usize, Ask { held, backlog }: Ask) -> Grant {
        let share = self.backlog().saturating_sub(backlog + 1).div_ceil(self.lots.len() + 1);
        let Some(lot) = self.lots.get_mut(lot).filter(|lot| !lot.has_ended) else { return Grant::NO_MORE };
        let (first, most) = (lot.unclaimed.start, lot.unclaimed.end.min(held).max(lot.unclaimed.start));
        lot.unclaimed.start = most.min(first + share);
        (lot.held, lot.has_ended) = (held, share == 0 || lot.unclaimed.start == most);
        // It would have asked again, for less each time.
        let wanted = if share > 0 && first + share >= held { first + share + share / 2 } else { 0 };
        Grant { pieces: first..lot.unclaimed.start, is_last: lot.has_ended, wanted }
    }

    /// As an owner: a lot whose helper is now to get [`Grant::NO_MORE`], which spares it the question.
    pub fn poll_ended_lot(&mut self) -> Option<usize> {
        let number = self.lots.iter().position(|lot| lot.held > 0 && !lot.has_ended && lot.unclaimed.is_empty())?;
        self.lots[number].has_ended = true;
        Some(number)
    }

    /// As a helper: a lot whose owner is now to be asked. `hold` says how many of a lot's first pieces this worker has.
    pub fn poll_ask(&mut self, mut hold: impl FnMut(usize) -> usize) -> Option<(usize, Ask)> {
        let backlog = self.backlog();
        let lot = self.owners.iter().position(|owner| matches!(*owner, Owner::Due(at) if backlog <= at))?;
        let held = hold(lot);
        self.owners[lot] = if held > 0 { Owner::Asked { held } } else { Owner::Ended };
        Some((lot, Ask { held, backlog }))
    }

    /// As a helper: takes an owner's word. Those of one owner must come in order.
    pub fn accept(&mut self, lot: usize, Grant { pieces, is_last, .. }: Grant) -> Result<(), Unasked> {
        match *self.owners.get(lot).ok_or(Unasked)? {
            _ if pieces.is_empty() && is_last => {}
            Owner::Asked { held } if pieces.end <= held => {}
            _ => return Err(Unasked),
        }
        self.borrowed.extend(pieces.map(|position| Claim::Borrowed(lot, position)));
        self.owners[lot] = if is_last { Owner::Ended } else { Owner::Due(self.lead.min(self.backlog() / 2)) };
        Ok(())
    }
}

/// The pieces that some workers have run in a version, less those that they own. Over all workers it is even if each piece
/// has run once, and otherwise only by a chance of about one in 2^60.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balance(u64);

impl Balance {
    /// Counts a piece as owned. Names must look random.
    pub fn own(&mut self, name: u128) {
        self.0 = self.0.wrapping_sub(Self::weight(name));
    }

    /// Counts it as run.
    pub fn run(&mut self, name: u128) {
        self.0 = self.0.wrapping_add(Self::weight(name));
    }

    /// Adds that of other workers or stages.
    pub fn merge(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }

    /// See the type.
    pub fn is_even(self) -> bool {
        self.0 == 0
    }

    fn weight(name: u128) -> u64 {
        (name >> 64) as u64 | 1
    }
}

#[cfg(test)]
mod tests;
