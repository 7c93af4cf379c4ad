//! The catalog's side of the rule.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    batch::{ClusterId, Header, Position, Tag, Term},
    opening::{Obstacle, Source, choose_copy},
    report::Reports,
    roster::Roster,
};

/// The catalog's entry about itself. The default is an empty catalog's.
///
/// Each change is one compare-and-swap, so any number of workers may try at once. After the catalog has started from its
/// disks, no one may act on the entry before it has been [closed](Self::close). A swap that lands in between does no harm.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Control<N: Ord> {
    /// The newest term that was begun.
    pub term: Term,
    /// Whether writes are taken.
    pub is_open: bool,
    /// The batch that was last confirmed or loaded. The catalog's own copy counts as no newer, whatever else it has: a late
    /// swap after a rollback can cut a batch with a number that has been used.
    pub base: Option<Header<N>>,
    /// The batch that is on its way to the mirrors.
    pub pending: Option<Header<N>>,
    /// The workers that an operator has declared gone, until a roster without them is confirmed.
    pub forgotten: BTreeSet<N>,
}

impl<N: Ord> Default for Control<N> {
    fn default() -> Self {
        Self { term: Term::default(), is_open: false, base: None, pending: None, forgotten: BTreeSet::new() }
    }
}

impl<N: Clone + Ord> Control<N> {
    /// Opens a closed catalog as a new cluster, with whatever it now holds.
    pub fn found(&mut self, cluster: ClusterId, roster: Roster<N>) {
        assert!(!self.is_open && self.term.count > 0, "it has been closed");
        let position = Position { cluster, term: Term::default(), number: 0 };
        (self.base, self.is_open) = (Some(Header { position, roster, outgoing: Vec::new() }), true);
    }

    /// Begins a term, as the catalog has started from its disks or [is outbid](Self::is_outbid).
    pub fn close(&mut self, tag: Tag, reports: &Reports<N>) {
        let term = Term { count: self.highest_term(reports).count + 1, tag };
        // Those that an old disk calls forgotten may have come back since.
        *self = Self { term, base: self.base.take(), ..Self::default() };
    }

    /// Whether a worker has promised a higher term, and so takes no part in this one.
    pub fn is_outbid(&self, reports: &Reports<N>) -> bool {
        self.highest_term(reports) > self.term
    }

    fn highest_term(&self, reports: &Reports<N>) -> Term {
        let own = reports.values().filter(|report| !report.is_foreign_to(self.cluster()));
        own.map(|report| report.promised).fold(self.term, Term::max)
    }

    /// Opens a closed catalog. The contents must become those of the source in the same swap. The operator has said how many
    /// `founders` a new cluster needs.
    pub fn open(&mut self, reports: &Reports<N>, founders: usize) -> Result<Source<N>, Obstacle<N>> {
        assert!(!self.is_open, "a term opens once");
        if self.is_outbid(reports) {
            return Err(Obstacle::Outbid);
        }
        let (source, newest) = choose_copy(self.term, self.base.as_ref(), &self.forgotten, reports, founders)?;
        (self.base, self.is_open) = (Some(newest.clone()), true);
        Ok(source)
    }

    /// Whether a catalog that has just opened on these reports has done without all the machines that some confirmed batch may have been on.
    pub fn may_have_lost_batches(&self, reports: &Reports<N>) -> bool {
        let is_unknown = |mirror: &N| {
            reports.get(mirror).is_none_or(|it| it.promised != self.term || it.cluster() != self.cluster())
        };
        self.base.iter().flat_map(Header::rosters).any(|roster| roster.machines_with(is_unknown) >= roster.copies())
    }

    /// Makes a batch of all writes so far, in place of any that is pending. A closed catalog makes none.
    pub fn cut(&mut self, roster: Roster<N>) -> Option<Header<N>> {
        let (last, base) = (self.last_cut()?, self.base.as_ref()?);
        // No one knows whether a loaded batch was confirmed, and so which of its rosters is in force.
        let in_force = base.rosters().filter(|other| self.confirmed().is_none() || **other == base.roster);
        let outgoing = in_force.filter(|other| **other != roster).cloned().collect();
        let position = Position { term: self.term, number: last.number + 1, ..last };
        self.pending = Some(Header { position, roster, outgoing });
        self.pending.clone()
    }

    /// Whether a batch is due even if nothing has been written. The first of a term lets the catalog answer. The one after a
    /// change of roster tells the mirrors that the next opening need not wait for the old one.
    pub fn needs_batch(&self) -> bool {
        let is_unsettled = |base: &Header<N>| base.position.term != self.term || !base.outgoing.is_empty();
        self.is_open && self.pending.is_none() && self.base.as_ref().is_some_and(is_unsettled)
    }

    /// Whether the pending batch can be confirmed if these mirrors have it.
    pub fn is_enough(&self, has_it: impl Fn(&N) -> bool) -> bool {
        let has_enough = |roster: &Roster<N>| roster.machines_with(&has_it) >= roster.copies();
        let has_all_left = |roster: &Roster<N>| roster.mirrors().all(|it| has_it(it) || self.forgotten.contains(it));
        self.pending.as_ref().is_some_and(|batch| {
            has_enough(&batch.roster) && batch.outgoing.iter().all(|old| has_enough(old) || has_all_left(old))
        })
    }

    /// Confirms the pending batch, if enough mirrors have synced it.
    pub fn confirm(&mut self, reports: &Reports<N>) -> bool {
        let Some(batch) = &self.pending else { return false };
        let has_it = |mirror: &N| reports.get(mirror).is_some_and(|report| report.position() == Some(batch.position));
        let is_confirmed = self.is_enough(has_it);
        if is_confirmed {
            self.forgotten.retain(|worker| !has_it(worker) && batch.roster.machine_of(worker).is_some());
            self.base = self.pending.take();
        }
        is_confirmed
    }

    /// The batch that answers and removals of files go by. One that has only been loaded may be on a single disk.
    pub fn confirmed(&self) -> Option<Position> {
        Some(self.base.as_ref()?.position).filter(|position| position.term == self.term)
    }

    /// The cluster that it belongs to, unless it is empty.
    pub fn cluster(&self) -> Option<ClusterId> {
        Some(self.base.as_ref()?.position.cluster)
    }

    /// The newest batch of an open catalog.
    pub fn last_cut(&self) -> Option<Position> {
        self.pending.as_ref().or(self.base.as_ref()).filter(|_| self.is_open).map(|batch| batch.position)
    }
}
