//! Finds the scores that matter only where they reach a **threshold**.
//!
//! Most workflows score every row by a rule set, compare the score with a cutoff, and look at it again only if the row
//! is flagged. A row that is sure to stay below every cutoff then need not be scored: any low number will do.

mod known;
mod score;
mod tracker;

use self::{known::Known, tracker::Tracker};
use crate::{Operator, Pipe, Plan, Scope, Sieving, Source, StageId};

impl Plan {
    /// For each of [`crate::Stage::operators`]. Only a prepared table is read often enough for it to pay.
    pub fn sievings(&self, id: StageId) -> Vec<Option<Sieving>> {
        let (stage, mut found) = (&self.stages[id], Vec::new());
        match stage.source {
            Source::Table(table) if (stage.scope, self.tables[table].scope) == (Scope::EachVersion, Scope::Once) => {
                let columns: Vec<_> = (0..self.tables[table].schema.fields().len()).map(Known::Fixed).collect();
                let is_join = |pipe: &&Pipe| matches!(pipe.operator, Operator::Join(..));
                let joins = stage.operators().into_iter().filter(is_join).collect();
                Tracker::new(self, joins).search(&stage.pipes, &columns, &mut found);
            }
            _ => found.resize(stage.operators().len(), None),
        }
        found
    }
}
