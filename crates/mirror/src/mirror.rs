//! A worker's side of the rule. Every worker has one, though only those on the roster need a copy.

use crate::{
    batch::{Header, Position, Tag, Term},
    control::Control,
    report::Report,
};

/// One process of a worker. Whenever its [report](Self::report) has changed, that is synced to disk and then published.
///
/// It hears only the catalog that the worker was configured with, and never one that a peer has named.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Mirror<N: Ord> {
    report: Report<N>,
    catch_up: CatchUp,
    /// It is never on disk, where a clone would find it.
    tag: Option<Tag>,
}

/// A process cannot know whether its disk is old, or what an earlier one has published. That may still get the pending batch
/// confirmed, so only a later batch makes up for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum CatchUp {
    Started,
    Awaiting { term: Term, after: Position },
    Done,
}

/// Why a batch is not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    /// The disk belongs to another cluster.
    OtherCluster,
    /// A higher term has been promised, or the copy is at least as new.
    Outdated,
}

impl<N: Clone + Ord> Mirror<N> {
    /// With what the disk has. A damaged one counts as empty.
    pub fn start(report: Report<N>) -> Self {
        Self { report, catch_up: CatchUp::Started, tag: None }
    }

    /// Takes in the catalog's entry, which must have been read since this process started.
    pub fn handle_control(&mut self, control: &Control<N>) -> Result<(), Rejection> {
        self.tag = None;
        if self.report.is_foreign_to(control.cluster()) {
            return Err(Rejection::OtherCluster);
        }
        if control.term < self.report.promised {
            return Err(Rejection::Outdated);
        }
        self.report.promised = control.term;
        let Some(last_cut) = control.last_cut() else { return Ok(()) };
        self.tag = Some(control.term.tag);
        match self.catch_up {
            CatchUp::Done => {}
            CatchUp::Awaiting { term, after } if term == control.term => {
                if control.confirmed() > Some(after) {
                    (self.report.noted, self.catch_up) = (control.confirmed(), CatchUp::Done);
                }
            }
            _ => self.catch_up = CatchUp::Awaiting { term: control.term, after: last_cut },
        }
        Ok(())
    }

    /// Takes a batch. The caller has all contents up to it, and syncs them with the report.
    pub fn handle_batch(&mut self, batch: &Header<N>) -> Result<(), Rejection> {
        if self.report.is_foreign_to(Some(batch.position.cluster)) {
            return Err(Rejection::OtherCluster);
        }
        if batch.position.term < self.report.promised || Some(batch.position) <= self.report.position() {
            return Err(Rejection::Outdated);
        }
        (self.report.promised, self.report.copy) = (batch.position.term, Some(batch.clone()));
        Ok(())
    }

    /// What is to be on its disk.
    pub fn report(&self) -> &Report<N> {
        &self.report
    }

    /// Whether its disk is as good as one that never failed. Until then it asks for batches, and takes no work.
    pub fn has_caught_up(&self) -> bool {
        self.catch_up == CatchUp::Done
    }

    /// What its calls to other workers carry. Without one it makes none.
    pub fn tag(&self) -> Option<Tag> {
        self.tag
    }

    /// Whether it takes a call that carries `tag`.
    pub fn admits(&self, tag: Tag) -> bool {
        self.tag == Some(tag)
    }
}
