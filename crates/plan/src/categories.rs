//! The columns by which it pays to cluster a prepared table that is not sharded.
//!
//! Where neighbouring rows have the same region or type of claim, a look-up in the state gives a constant, and the terms of
//! a sum are added in registers.

use crate::{Columns, Expr, Operator, Pipe, Placement, Plan, Role, Scope, Source, TableId, columns_of};

/// Sorting costs about as much as so many sums, or look-ups, save in one iteration.
const SORTING_COST: u64 = 40;

impl Plan {
    /// The columns of `table` by which all its rows are grouped, joined or filtered in each iteration, to add up floats.
    /// Other loops skip most rows. Only those columns that turn out to have few values are of use.
    pub fn categories(&self, table: TableId) -> Vec<usize> {
        let described = &self.tables[table];
        if (described.role, described.scope, described.placement) != (Role::Rows, Scope::Once, Placement::Scattered) {
            return Vec::new();
        }
        let (origins, mut found) = (Vec::from_iter((0..described.schema.fields().len()).map(Some)), Found::default());
        for stage in self.stages.iter().filter(|stage| stage.scope == Scope::EachVersion) {
            if matches!(stage.source, Source::Table(source) if source == table) {
                found.search(&stage.pipes, &origins);
            }
        }
        let pays = found.has_float_sums && found.uses.saturating_mul(self.graph.iterations) >= 2 * SORTING_COST;
        found.columns.into_iter().filter(|_| pays).collect()
    }
}

#[derive(Default)]
struct Found {
    columns: Columns,
    /// How many calls and joins go by those.
    uses: u64,
    has_float_sums: bool,
}

impl Found {
    /// `origins` has the table's column behind each column of the input.
    fn search(&mut self, pipes: &[Pipe], origins: &[Option<usize>]) {
        let origin = |value: &Expr| *origins.get(value.as_column()?)?;
        for pipe in pipes {
            match &pipe.operator {
                Operator::PartialAggregate(aggregation) => {
                    let sums = aggregation.calls.iter().filter(|call| !call.function.ignores_duplicates());
                    self.has_float_sums |=
                        sums.flat_map(|call| &call.arguments).any(|term| term.data_type.is_floating());
                    self.add(aggregation.keys.iter().map(origin).collect(), 1 + aggregation.calls.len());
                }
                Operator::Join(_, join) if join.condition.is_none() && join.kind.gives_right_columns() => {
                    self.add(join.keys.iter().map(|(left, _)| origin(left)).collect(), 1);
                    self.search(&pipe.readers, origins);
                }
                // The rows of a fixed subset are then read one after the other.
                Operator::Filter(condition) if !condition.depends_on_version() => {
                    self.add(columns_of([condition]).into_iter().map(|at| *origins.get(at)?).collect(), 1)
                }
                Operator::UnlessLast => self.search(&pipe.readers, origins),
                Operator::Project(values) => self.search(&pipe.readers, &Vec::from_iter(values.iter().map(origin))),
                _ => {}
            }
        }
    }

    fn add(&mut self, key: Option<Vec<usize>>, uses: usize) {
        if let Some(key) = key.filter(|key| !key.is_empty()) {
            self.columns.extend(key);
            self.uses += uses as u64;
        }
    }
}
