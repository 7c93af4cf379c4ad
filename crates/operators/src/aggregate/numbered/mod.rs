//! `GROUP BY` over fixed keys. A lane numbers the groups of its fixed rows in one version. In the later ones it looks at
//! no key, and adds each row to the state that has its number.
//!
//! All fixed rows are numbered, also those that a filter has dropped, so a filter that changes only selects other
//! numbers. The result has the same fixed keys in every version, less the groups that no row has reached. Rows that
//! have no numbers go to a plain aggregate, which then takes over the numbered groups at the end.

mod learning;
mod numbering;
mod running;
mod spec;
mod totals;

use std::sync::{Arc, atomic::Ordering::Relaxed};

use baton_columns::{Batch, Iteration, Lineage};

use self::{
    learning::{Learned, Learning},
    totals::{Rows, Totals},
};
pub(crate) use self::{
    running::{Change, RunningTotals},
    spec::NumberedSpec,
};
use super::Aggregate;
use crate::{
    Result,
    keys::Codes,
    lane::{Downstream, Operation},
    layers::Layers,
};

/// The plain aggregate finds so few groups as quickly, and needs no memory for that.
const FEW_GROUPS: usize = 256;
/// One batch without numbers makes the keys of the result change, so its rows count as so many that have numbers.
const MISS_WEIGHT: isize = 64;

/// The aggregate of one lane. It is plain unless the lane's first batch is worth numbering.
pub(crate) struct FixedAggregate {
    spec: Arc<NumberedSpec>,
    chosen: Option<Box<dyn Operation>>,
}

impl FixedAggregate {
    pub fn new(spec: Arc<NumberedSpec>) -> Self {
        Self { spec, chosen: None }
    }

    fn numbered(&self, first: &Batch, next: &Downstream) -> Option<Numbered> {
        let (spec, entries) = (self.spec.clone(), next.entries()?);
        let lineage =
            spec.key.lineage(first).filter(|lineage| lineage.is_dense() && Layers::of(first.columns()).is_none())?;
        let has_few = || Codes::of(lineage.bases(), lineage.base_rows()).is_some_and(|codes| codes.count <= FEW_GROUPS);
        if !spec.plain.phase.takes_states() && !spec.plain.is_streaming && has_few() {
            return None;
        }
        let mode = match entries.get::<Learned>(entries.lane as u128) {
            Some(learned) if !learned.is_outdated() => {
                if !learned.numberings.contains_key(&lineage.digest()) {
                    learned.misses.fetch_add(1, Relaxed);
                    return None;
                }
                Mode::Using(learned, None)
            }
            old => Mode::Learning(Learning::new(spec.clone(), entries, old.as_deref())),
        };
        Some(Numbered { spec, mode, others: None, is_punctuated: true, balance: 0 })
    }
}

impl Operation for FixedAggregate {
    fn bind(&self, iteration: &Iteration) -> Result<()> {
        self.spec.plain.values.bind(iteration)
    }

    fn push(&mut self, batch: Batch, next: &mut Downstream) -> Result<()> {
        let chosen = self.chosen.take().unwrap_or_else(|| match self.numbered(&batch, next) {
            Some(numbered) => Box::new(numbered),
            None => super::start(self.spec.plain.clone()),
        });
        self.chosen.insert(chosen).push(batch, next)
    }

    /// Settled groups come before any row, and a lane that has them gets other rows in each version.
    fn merge(&mut self, partials: Batch, next: &mut Downstream) -> Result<()> {
        self.chosen.get_or_insert_with(|| super::start(self.spec.plain.clone())).merge(partials, next)
    }

    fn push_partials(&mut self, partials: Batch, next: &mut Downstream) -> Result<()> {
        self.chosen.get_or_insert_with(|| super::start(self.spec.plain.clone())).push_partials(partials, next)
    }

    fn held_bytes(&self) -> usize {
        self.chosen.as_ref().map_or(0, |chosen| chosen.held_bytes())
    }

    fn punctuate(&mut self, next: &mut Downstream) -> Result<bool> {
        self.chosen.as_mut().map_or(Ok(false), |chosen| chosen.punctuate(next))
    }

    fn finish(&mut self, next: &mut Downstream) -> Result<()> {
        self.chosen.as_mut().map_or(Ok(()), |chosen| chosen.finish(next))
    }
}

struct Numbered {
    spec: Arc<NumberedSpec>,
    mode: Mode,
    /// Takes the rows that have no numbers.
    others: Option<Aggregate>,
    /// Whether no row has come since the latest punctuation.
    is_punctuated: bool,
    /// The rows that had numbers, less those that could have had.
    balance: isize,
}

enum Mode {
    Learning(Learning),
    Using(Arc<Learned>, Option<Totals>),
}

impl Numbered {
    /// Takes a batch with this lineage, if it has numbers or can get them.
    fn take(&mut self, batch: &Batch, key: Lineage, next: &mut Downstream) -> Result<bool> {
        let (learned, totals) = match &mut self.mode {
            Mode::Learning(learning) => return learning.hold(batch, key, next.iteration),
            Mode::Using(learned, totals) => (learned.clone(), totals),
        };
        let digest = key.digest();
        if !totals.as_ref().is_some_and(|totals| totals.knows(digest)) {
            let may_begin = totals.is_none() || self.is_punctuated;
            let Some(numbering) = learned.numberings.get(&digest).filter(|_| may_begin) else { return Ok(false) };
            if totals.is_some() {
                self.flush(next)?;
            }
            self.mode = Mode::Using(learned.clone(), Some(Totals::new(self.spec.clone(), numbering.clone(), next)?));
        }
        let Mode::Using(_, Some(totals)) = &mut self.mode else { unreachable!("there are totals now") };
        totals.add(Rows::of(&self.spec, batch, key, next.iteration)?, next.iteration).map(|()| true)
    }

    /// Gives all groups so far.
    fn flush(&mut self, next: &mut Downstream) -> Result<()> {
        let totals = match &mut self.mode {
            Mode::Using(_, totals) => totals.take(),
            Mode::Learning(learning) => learning.number(next)?,
        };
        let (mut others, is_partial) = (self.others.take(), self.spec.plain.phase.gives_states());
        let wants_states = is_partial || others.is_some();
        for groups in totals.map_or(Ok(Vec::new()), |totals| totals.finish(wants_states, next.iteration))? {
            match others.as_mut().filter(|_| !is_partial) {
                Some(_) if groups.rows() == 0 => {}
                Some(others) => others.merge(groups, next)?,
                None => next.emit(groups)?,
            }
        }
        others.map_or(Ok(()), |mut others| others.finish(next))
    }
}

impl Operation for Numbered {
    fn push(&mut self, batch: Batch, next: &mut Downstream) -> Result<()> {
        let key = self.spec.key.lineage(&batch);
        let is_dense = key.as_ref().is_some_and(Lineage::is_dense);
        let is_taken = key.map_or(Ok(false), |key| self.take(&batch, key, next))?;
        self.is_punctuated = false;
        if is_taken {
            self.balance += batch.rows() as isize;
            return Ok(());
        }
        self.balance -= if is_dense { MISS_WEIGHT * batch.rows() as isize } else { 0 };
        self.others.get_or_insert_with(|| Aggregate::new(self.spec.plain.clone())).push(batch, next)
    }

    fn merge(&mut self, partials: Batch, next: &mut Downstream) -> Result<()> {
        self.others.get_or_insert_with(|| Aggregate::new(self.spec.plain.clone())).merge(partials, next)
    }

    fn push_partials(&mut self, partials: Batch, next: &mut Downstream) -> Result<()> {
        self.is_punctuated = false;
        self.others.get_or_insert_with(|| Aggregate::new(self.spec.plain.clone())).push_partials(partials, next)
    }

    /// The numbers, and the rows that wait for theirs, have memory reserved for them.
    fn held_bytes(&self) -> usize {
        let totals = if let Mode::Using(_, Some(totals)) = &self.mode { totals.held_bytes() } else { 0 };
        totals + self.others.as_ref().map_or(0, Aggregate::held_bytes)
    }

    fn punctuate(&mut self, next: &mut Downstream) -> Result<bool> {
        self.is_punctuated = self.spec.plain.is_streaming;
        let is_due = match &self.mode {
            Mode::Learning(learning) => learning.is_worth_numbering(),
            Mode::Using(_, totals) => totals.as_ref().is_none_or(Totals::is_complete),
        };
        if self.is_punctuated && is_due { self.flush(next).map(|()| true) } else { Ok(false) }
    }

    fn finish(&mut self, next: &mut Downstream) -> Result<()> {
        self.flush(next)?;
        match &mut self.mode {
            Mode::Learning(learning) => learning.publish(),
            Mode::Using(learned, _) if self.balance < 0 => _ = learned.misses.fetch_add(1, Relaxed),
            Mode::Using(learned, _) => learned.misses.store(0, Relaxed),
        }
        Ok(())
    }
}
