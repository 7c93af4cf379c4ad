//! What the loop's operators need not do again in each version, and the order of the prepared rows that helps them.

use crate::{Expr, Operator, Pipe, Placement, Plan, Role, Route, Scope, Source, StageId, TableId, Target, columns_of};

/// What the optimizer has found out about one operator's keys. None of it changes the operator's result.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reuse {
    /// Its keys come from fixed columns, which have the same values in every version, though filters may pass different
    /// rows of them. An aggregate then numbers its groups once, a join finds its matches once, and a sender routes its
    /// rows once and sends the fixed columns once. Each checks at run time that the values are really the same.
    pub has_fixed_keys: bool,
    /// The calls of such an aggregate whose arguments are fixed too, so that only a filter can change their results.
    pub fixed_calls: Vec<usize>,
    /// One key of this aggregate, window or top-k is the column by which the stage's source is sorted. So it can finish its
    /// groups whenever the lane knows that no value of that column so far will come again. Unlike the other fields this
    /// is not checked at run time, and must be true.
    pub is_streaming: bool,
    /// For a join whose pairs a streaming operator groups by columns of the left side alone: those columns, the sorted one
    /// first. Where they tell the left rows apart, the join may give its pairs in an order that makes each group quick to find.
    pub row_key: Vec<usize>,
    /// The rows of this aggregate with fixed keys follow from a prepared table and its matches in other tables, and from nothing
    /// else of the version. So it can keep its totals, and run only the rows whose matches change. This must be true too.
    pub is_incremental: bool,
}

impl Plan {
    /// The columns by which to sort each shard of `table`, or none. They are the first key that the loop groups or
    /// joins it by. Each comes with whether it descends.
    pub fn sort_key(&self, table: TableId) -> Vec<(usize, bool)> {
        let described = &self.tables[table];
        if (described.role, described.scope, described.placement) != (Role::Rows, Scope::Once, Placement::Sharded) {
            return Vec::new();
        }
        let origins: Vec<Option<usize>> = (0..described.schema.fields().len()).map(Some).collect();
        let in_loop = self.stages.iter().filter(|stage| stage.scope == Scope::EachVersion);
        let mut readers = in_loop.filter(|stage| matches!(stage.source, Source::Table(source) if source == table));
        let mut key = readers.find_map(|stage| self.first_key(&stage.pipes, &origins)).unwrap_or_default();
        // Every key that is used shard by shard has the hashed columns, so the other readers gain from those too.
        let edge = self.edges.iter().find(|edge| edge.to == Target::Table(table));
        if let Some(Route::Hash(hashed)) = edge.map(|edge| &edge.route) {
            key.sort_by_key(|(column, _)| !hashed.contains(column));
        }
        key
    }

    /// The first column of the sort key of a stage's source, if each lane reads its own shards from start to end.
    pub fn sorted_column(&self, stage: StageId) -> Option<usize> {
        let stage = &self.stages[stage];
        match (&stage.source, stage.scope, stage.placement) {
            (Source::Table(table), Scope::EachVersion, Placement::Sharded) => {
                self.sort_key(*table).first().map(|(column, _)| *column)
            }
            _ => None,
        }
    }

    /// The table's columns in the first key that is used shard by shard. `origins` has the one behind each input column.
    fn first_key(&self, pipes: &[Pipe], origins: &[Option<usize>]) -> Option<Vec<(usize, bool)>> {
        let origin = |value: &Expr| *origins.get(value.as_column()?)?;
        let ascending = |column: usize| (column, false);
        let key = |values: Vec<&Expr>| {
            Some(values.into_iter().filter_map(origin).map(ascending).collect::<Vec<_>>()).filter(|key| !key.is_empty())
        };
        // A key that is computed from one column, such as the week of a day, often ascends with it.
        let computed_from = |value: &Expr| {
            let columns: Vec<usize> = columns_of([value]).into_iter().filter_map(|at| *origins.get(at)?).collect();
            if let ([only], None) = (&columns[..], value.as_column()) { Some(*only) } else { None }
        };
        pipes.iter().find_map(|pipe| match &pipe.operator {
            Operator::Aggregate(aggregation) => key(aggregation.keys.iter().collect()).map(|plain| {
                plain.into_iter().chain(aggregation.keys.iter().filter_map(computed_from).map(ascending)).collect()
            }),
            Operator::Window(window) => key(window.partition_by.iter().collect()).map(|partition| {
                let order = window.order_by.iter().map_while(|key| Some((origin(&key.value)?, key.descending)));
                partition.into_iter().chain(order).collect()
            }),
            Operator::Join(table, join) if self.tables[*table].placement == Placement::Sharded => {
                // A join finds the matches of prepared rows once, and a window would sort them in each version.
                let is_windowed = pipe.readers.iter().any(|reader| matches!(reader.operator, Operator::Window(_)));
                let of_window = is_windowed.then(|| self.first_key(&pipe.readers, origins)).flatten();
                of_window.or_else(|| key(join.keys.iter().map(|(left, _)| left).collect()))
            }
            Operator::Join(..)
            | Operator::Filter(_)
            | Operator::PartialTopK { share: None, .. }
            | Operator::UnlessLast => self.first_key(&pipe.readers, origins),
            Operator::Project(values) => self.first_key(&pipe.readers, &values.iter().map(origin).collect::<Vec<_>>()),
            _ => None,
        })
    }
}
