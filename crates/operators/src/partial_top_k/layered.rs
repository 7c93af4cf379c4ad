//! A streaming partial top-k. It is the plain one, unless rows come in [layers](crate::layers).

use std::sync::Arc;

use baton_columns::{Batch, Iteration};

use super::{PartialTopK, PartialTopKSpec};
use crate::{
    Result,
    lane::{Downstream, Operation},
    layers::{Layers, unless_wide},
};

pub(crate) struct LayeredTopK {
    plain: PartialTopK,
    /// Layers, which have all rows of their groups if a punctuation comes next.
    first: Option<Batch>,
    has_met_layers: bool,
}

impl LayeredTopK {
    pub fn new(spec: Arc<PartialTopKSpec>) -> Self {
        Self { plain: PartialTopK::new(spec), first: None, has_met_layers: false }
    }

    /// The candidates among `rows`, if their layers are those of the key.
    fn candidates(&self, rows: &Batch, iteration: &Iteration) -> Result<Option<Batch>> {
        let spec = &self.plain.spec;
        let values = spec.values.evaluate_unless_wide(rows, iteration)?;
        let (key, order) = values.split_at(spec.key_types.len());
        Ok(Layers::by_key(key, rows.rows()).and_then(|layers| match spec.limit(iteration) {
            1 => Some(layers.filter(rows, &layers.firsts(order, &spec.directions))),
            // The window ranks all layers more quickly than any could be dropped.
            _ => (layers.count <= Layers::MOST_RANKED).then(|| rows.clone()),
        }))
    }
}

impl Operation for LayeredTopK {
    fn bind(&self, iteration: &Iteration) -> Result<()> {
        self.plain.bind(iteration)
    }

    fn push(&mut self, batch: Batch, next: &mut Downstream) -> Result<()> {
        if self.first.is_none() && self.plain.pieces.is_empty() && Layers::of(batch.columns()).is_some() {
            (self.first, self.has_met_layers) = (Some(batch), true);
            return Ok(());
        }
        self.first.take().into_iter().chain([batch]).try_for_each(|batch| self.plain.push(batch, next))
    }

    fn held_bytes(&self) -> usize {
        self.plain.held_bytes()
    }

    fn punctuate(&mut self, next: &mut Downstream) -> Result<bool> {
        let holds_nothing = self.first.is_none() && self.plain.pieces.is_empty();
        if self.has_met_layers || holds_nothing { self.finish(next).map(|()| true) } else { Ok(false) }
    }

    fn finish(&mut self, next: &mut Downstream) -> Result<()> {
        if let Some(first) = self.first.take() {
            match unless_wide(self.candidates(&first, next.iteration))? {
                Some(candidates) => return next.emit(candidates),
                None => self.plain.push(first, next)?,
            }
        }
        if self.plain.pieces.is_empty() { Ok(()) } else { self.plain.finish(next) }
    }
}
