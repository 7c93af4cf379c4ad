//! The columns by which it pays to cluster a prepared table that is not sharded.
//!
//! Where neighbouring rows have the same region or type of claim, a look-up in the state gives a constant, and the terms of
//! a sum are added in registers.

use std::collections::BTreeMap;

use arrow::datatypes::DataType;

use crate::{Columns, Expr, ExprKind, Operator, Pipe, Placement, Plan, Role, Scope, Source, TableId, columns_of};

/// Sorting costs about as much as so many sums, or look-ups, save in one iteration.
const SORTING_COST: u64 = 40;
/// A filter counts as so many uses in the order of the columns, as most batches then skip all that comes after it.
const SUBSET_WEIGHT: u64 = 32;
/// A join with several matches to a key counts as so many, as each match is then a constant and no pair is listed.
const PAIR_USES: usize = 24;

impl Plan {
    /// The columns of `table` by which all its rows are grouped, joined or filtered in each iteration, to add up floats or terms that
    /// move with the state, or to meet several matches each. Other loops skip most rows. Only those columns that turn out to have few values are of use.
    /// Each comes with the number of calls and joins that go by it.
    pub fn categories(&self, table: TableId) -> Vec<(usize, u64)> {
        let described = &self.tables[table];
        if (described.role, described.scope, described.placement) != (Role::Rows, Scope::Once, Placement::Scattered) {
            return Vec::new();
        }
        let (origins, mut found) =
            (Vec::from_iter((0..described.schema.fields().len()).map(Origin::Column)), Found::default());
        for stage in self.stages.iter().filter(|stage| stage.scope == Scope::EachVersion) {
            if matches!(stage.source, Source::Table(source) if source == table) {
                found.search(self, &stage.pipes, &origins);
            }
        }
        let pays = found.is_costly && found.uses.saturating_mul(self.graph.iterations) >= 2 * SORTING_COST;
        found.columns.into_iter().filter(|_| pays).collect()
    }
}

/// Where a value in the loop comes from.
#[derive(Clone, Copy, PartialEq)]
enum Origin {
    /// From this column of the table alone.
    Column(usize),
    /// It moves whenever the state does.
    Moving,
    /// From several columns, or from the state only by way of conditions.
    Other,
}

impl Origin {
    fn of(value: &Expr, origins: &[Self]) -> Self {
        match Vec::from_iter(columns_of([value]))[..] {
            _ if Self::moves(value, origins) => Self::Moving,
            [only] if origins[only] != Self::Moving && !value.depends_on_version() => origins[only],
            _ => Self::Other,
        }
    }

    fn moves(value: &Expr, origins: &[Self]) -> bool {
        match value.kind {
            _ if value.data_type == DataType::Boolean => false,
            ExprKind::Column(at) => origins[at] == Self::Moving,
            ExprKind::Rules(_) => true,
            _ => value.children().into_iter().any(|child| Self::moves(child, origins)),
        }
    }
}

#[derive(Default)]
struct Found {
    /// How many calls and joins go by each, and by any.
    columns: BTreeMap<usize, u64>,
    uses: u64,
    is_costly: bool,
}

impl Found {
    /// `origins` are those of the input's columns.
    fn search(&mut self, plan: &Plan, pipes: &[Pipe], origins: &[Origin]) {
        let origin = |value: &Expr| Origin::of(value, origins);
        for pipe in pipes {
            match &pipe.operator {
                Operator::PartialAggregate(aggregation) => {
                    let sums = aggregation.calls.iter().filter(|call| !call.function.ignores_duplicates());
                    self.is_costly |= sums
                        .flat_map(|call| &call.arguments)
                        .any(|term| Origin::moves(term, origins) || term.data_type.is_floating());
                    self.add(aggregation.keys.iter().map(origin), 1 + aggregation.calls.len(), 1);
                }
                Operator::Join(table, join) if join.kind.gives_right_columns() => {
                    let has_repeats = plan.tables[*table].has_repeats && !join.keys.is_empty();
                    if join.condition.is_some() && !has_repeats {
                        continue;
                    }
                    self.is_costly |= has_repeats;
                    self.add(
                        join.keys.iter().map(|(left, _)| origin(left)),
                        if has_repeats { PAIR_USES } else { 1 },
                        1,
                    );
                    let mut origins = origins.to_vec();
                    origins.resize(pipe.schema.fields().len(), Origin::Moving);
                    self.search(plan, &pipe.readers, &origins);
                }
                // The rows of a fixed subset are then read one after the other.
                Operator::Filter(condition) if !condition.depends_on_version() => {
                    self.add(columns_of([condition]).into_iter().map(|at| origins[at]), 1, SUBSET_WEIGHT);
                    self.search(plan, &pipe.readers, origins);
                }
                Operator::UnlessLast => self.search(plan, &pipe.readers, origins),
                Operator::Project(values) => {
                    self.search(plan, &pipe.readers, &Vec::from_iter(values.iter().map(origin)))
                }
                _ => {}
            }
        }
    }

    fn add(&mut self, key: impl Iterator<Item = Origin>, uses: usize, weight: u64) {
        let key: Option<Columns> = key.map(|of| if let Origin::Column(at) = of { Some(at) } else { None }).collect();
        if let Some(key) = key.filter(|key| !key.is_empty()) {
            key.into_iter().for_each(|column| *self.columns.entry(column).or_default() += weight * uses as u64);
            self.uses += uses as u64;
        }
    }
}
