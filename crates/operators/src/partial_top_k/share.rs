//! A partial top-k that keeps only a lane's share of the first rows, and marks where it may have left some out.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use arrow::{buffer::NullBuffer, datatypes::DataType};
use baton_columns::{Batch, Column, Iteration};

use super::{PartialTopK, PartialTopKSpec};
use crate::{
    Result,
    lane::{Downstream, Operation},
    rowwise::Filter,
};

/// Whether a [reserve](baton_plan::Pipe::ends_reserve) of the plan has had rows on this worker. It may have had more than
/// its share of some group's first rows, and probably will again.
#[derive(Clone, Default)]
pub(crate) struct Misses(Arc<AtomicBool>);

impl Misses {
    /// The filter that ends a reserve.
    pub fn watch(&self, filter: Filter) -> impl Operation + use<> {
        Watched(filter, self.clone())
    }
}

struct Watched(Filter, Misses);

impl Operation for Watched {
    fn push(&mut self, batch: Batch, next: &mut Downstream) -> Result<()> {
        self.1.0.store(true, Relaxed);
        self.0.push(batch, next)
    }
}

pub(crate) struct ShareTopK {
    plain: PartialTopK,
    /// Whether it keeps fewer rows than matter.
    cuts: bool,
}

impl ShareTopK {
    pub fn new(share: &Arc<PartialTopKSpec>, all: &Arc<PartialTopKSpec>, misses: &Misses) -> Self {
        let cuts = !misses.0.load(Relaxed);
        Self { plain: PartialTopK::new(if cuts { share } else { all }.clone()), cuts }
    }
}

impl Operation for ShareTopK {
    fn bind(&self, iteration: &Iteration) -> Result<()> {
        self.plain.bind(iteration)
    }

    fn push(&mut self, batch: Batch, next: &mut Downstream) -> Result<()> {
        self.plain.rely_on(next.lasting());
        self.plain.add(batch, next.iteration)?;
        if self.plain.is_full() { self.finish(next) } else { Ok(()) }
    }

    fn held_bytes(&self) -> usize {
        self.plain.held_bytes()
    }

    fn finish(&mut self, next: &mut Downstream) -> Result<()> {
        self.plain.drop_overtaken();
        let is_last = (self.cuts && self.plain.rows() > 0).then(|| self.plain.prune(next.iteration)).transpose()?;
        let mut offset = 0;
        for rows in if self.cuts { self.plain.take_all() } else { self.plain.take(next.iteration)? } {
            let is_cut = match is_last.as_ref().map(|all| all.slice(offset, rows.rows())) {
                Some(own) => Column::from_bools(own.clone(), Some(NullBuffer::new(own))),
                None => Column::null(&DataType::Boolean, rows.rows()),
            };
            offset += rows.rows();
            next.emit(Batch::new([rows.columns(), &[is_cut]].concat(), rows.rows()))?;
        }
        Ok(())
    }
}
