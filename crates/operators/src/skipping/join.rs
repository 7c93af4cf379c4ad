//! Takes bounds through a join. A row's key must not vary, but the columns that it finds may, and so may the condition.

use std::sync::Arc;

use arrow::buffer::NullBuffer;
use baton_columns::{Batch, Bounds, Column, Kernels, Mask, Selection, simd};
use baton_plan::JoinKind;

use super::{
    proof::{Proof, Reach},
    spec::{Lookup, Step},
    table::Ends,
};
use crate::{
    Result,
    join::{Found, Index},
    part::IndexName,
};

/// The readers are visited once for each match that a row has. A row with more is in doubt.
const MOST_MATCHES: usize = 32;

/// The first match of each row, or the second, and so on.
struct Match {
    /// The rows that have so many.
    rows: Mask,
    right: Batch,
}

impl<'a> Proof<'a> {
    pub fn join(&mut self, step: &'a Step, lookup: &Lookup, left: &[Bounds], reach: &Reach) {
        let key = self.evaluate(step, &lookup.left_key, left, reach);
        key.iter().for_each(|part| self.give_up(step, &reach.maybe.and(&part.varying_rows())));
        let key = Vec::from_iter(key.iter().map(|part| part.values().clone()));
        let Some((matches, too_many)) = self.matches(lookup, &key) else {
            return self.give_up(step, &reach.maybe);
        };
        self.give_up(step, &reach.maybe.and(&too_many));

        let gives_pairs = matches!(lookup.kind, JoinKind::Inner | JoinKind::Left);
        let mut matched = Reach { maybe: Mask::None, surely: Mask::None };
        for found in &matches {
            let pairs = [left, &self.right_columns(lookup, Some(&found.right))].concat();
            let mut paired = Reach { maybe: found.rows.clone(), surely: found.rows.clone() };
            if let Some(condition) = &lookup.condition {
                paired = paired.passing(&self.evaluate(step, condition, &pairs, &reach.among(&found.rows))[0]);
            }
            matched = Reach { maybe: matched.maybe.or(&paired.maybe), surely: matched.surely.or(&paired.surely) };
            if gives_pairs {
                self.emit(step, &pairs, &both(reach, &paired));
            }
        }
        let alone = both(reach, &Reach { maybe: matched.surely.complement(), surely: matched.maybe.complement() });
        match lookup.kind {
            JoinKind::Inner => {}
            JoinKind::Left => self.emit(step, &[left, &self.right_columns(lookup, None)].concat(), &alone),
            JoinKind::Semi => self.emit(step, left, &both(reach, &matched)),
            JoinKind::Anti => self.emit(step, left, &alone),
            JoinKind::Mark => {
                let end = |rows: &Mask| Column::from_bools(rows.bits(self.rows), None);
                let mark = Bounds::between(end(&matched.surely), end(&matched.maybe), Mask::None);
                self.emit(step, &[left, &[mark]].concat(), reach);
            }
            JoinKind::Right | JoinKind::Full => unreachable!("these settle no rows"),
        }
    }

    /// With the rows that have too many. `None` if the box leaves the table out, or if a key fails.
    fn matches(&self, lookup: &Lookup, key: &[Column]) -> Option<(Vec<Match>, Mask)> {
        let (rows, iteration) = (self.rows, &*self.premises.iteration);
        let prepared;
        let (index, found) = if lookup.is_prepared {
            prepared = self.prepared_index(lookup).ok()?;
            let own_key = |rows: &Batch| lookup.right_key.evaluate(rows, iteration);
            (&*prepared, prepared.find(key, rows, lookup.nulls_match, Kernels::Fast, own_key))
        } else {
            let table = self.premises.state.table(lookup.position)?;
            let own_key = |_: &Batch| Ok(table.shape.keys.rows.columns().to_vec());
            (&table.index, table.index.find(key, rows, lookup.nulls_match, Kernels::Fast, own_key))
        };
        let ids = match found.ok()? {
            Found::One(positions, right) => {
                return Some((vec![Match { rows: Mask::All, right: right.take(&positions) }], Mask::None));
            }
            Found::Ids(ids) => ids,
        };
        let having = |count: usize| Mask::new(simd::bits(&ids, |id| index.keys.rows_of(id).len() > count));
        let too_many = if index.keys.is_unique() { Mask::None } else { having(MOST_MATCHES) };
        let nth = |nth: usize| {
            let has_it = Some(having(nth).without(&too_many)).filter(|rows| !rows.is_empty())?;
            let positions = simd::map(&ids, |id| index.keys.rows_of(id).start + nth as u32);
            let right = match key.is_empty() {
                true => Batch::new(index.rows.columns().iter().map(|it| it.repeat(nth, rows)).collect(), rows),
                false => index.rows.take(&Selection::with_nulls(positions, Some(NullBuffer::new(has_it.bits(rows))))),
            };
            Some(Match { rows: has_it, right })
        };
        let most = if index.keys.is_unique() { 1 } else { MOST_MATCHES };
        Some(((0..most).map_while(nth).collect(), too_many.clone()))
    }

    /// The one that the lanes use too.
    fn prepared_index(&self, lookup: &Lookup) -> Result<Arc<Index>> {
        let key = |rows: &Batch| lookup.right_key.evaluate_under_lock(rows, &self.premises.iteration);
        let name = IndexName { key: lookup.right_exprs.clone(), kernels: Kernels::Fast };
        self.premises.lookups[lookup.position].index(name, |rows| Index::build(rows, &key(rows)?, Kernels::Fast))
    }

    /// The table's columns, given rows of its index. They are NULL without such rows, and where no step reads them.
    fn right_columns(&self, lookup: &Lookup, found: Option<&Batch>) -> Vec<Bounds> {
        let null = |field: &arrow::datatypes::FieldRef| Bounds::exact(Column::null(field.data_type(), self.rows));
        let mut columns = Vec::from_iter(lookup.schema.fields().iter().map(null));
        let Some(found) = found else { return columns };
        let table = self.premises.state.table(lookup.position);
        for (at, &position) in lookup.read.iter().enumerate() {
            let column = |at: usize| found.column(at).clone();
            columns[position] = match *table.map_or(&Ends::Exact(position), |table| &table.columns[at]) {
                Ends::Exact(at) => Bounds::exact(column(at)),
                Ends::Between(low, high, unknown) => {
                    let unknown = unknown.map_or(Mask::None, |at| Mask::new(found.column(at).true_rows()));
                    Bounds::between(column(low), column(high), unknown)
                }
            };
        }
        columns
    }
}

fn both(first: &Reach, second: &Reach) -> Reach {
    Reach { maybe: first.maybe.and(&second.maybe), surely: first.surely.and(&second.surely) }
}
