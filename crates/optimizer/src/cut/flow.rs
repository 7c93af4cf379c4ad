//! A node's rows at some place in the draft, and the ways to take them elsewhere.

use baton_plan::{Columns, Expr, Operator, Placement, Role, Route, Source, TableId, Target, schema_of};

use super::draft::{Draft, Owner, TapId};
use crate::layout::Move;

/// The rows of a node. To drop or reorder its columns takes no operator: only `columns` changes.
#[derive(Clone)]
pub(super) struct Flow {
    /// Where they can be read.
    pub tap: TapId,
    /// For each column of the node, its position in the tap's rows; `None` if it is not needed.
    pub columns: Vec<Option<usize>>,
}

/// The rows of a node, in a table.
pub(super) struct Stored {
    pub table: TableId,
    /// As [`Flow::columns`].
    pub columns: Vec<Option<usize>>,
}

impl Flow {
    /// Rows that have exactly the node's `width` columns.
    pub fn whole(tap: TapId, width: usize) -> Self {
        Self { tap, columns: (0..width).map(Some).collect() }
    }

    /// Rows that have just these of the node's `width` columns, in this order.
    pub fn having(tap: TapId, width: usize, present: impl IntoIterator<Item = usize>) -> Self {
        let mut columns = vec![None; width];
        present.into_iter().enumerate().for_each(|(position, column)| columns[column] = Some(position));
        Self { tap, columns }
    }

    /// The same columns, further on.
    pub fn at(&self, tap: TapId) -> Self {
        Self { tap, columns: self.columns.clone() }
    }

    /// The rows of a node that picks these columns.
    pub fn picking(&self, picked: &[usize]) -> Self {
        Self { tap: self.tap, columns: picked.iter().map(|column| self.columns[*column]).collect() }
    }

    /// Where a column of the node is.
    pub fn position(&self, column: usize) -> usize {
        self.columns[column].expect("a column that is read is needed")
    }

    /// An expression over the node's columns, as one over the tap's.
    pub fn bind(&self, expr: &Expr) -> Expr {
        expr.renumbered(|column| self.position(column))
    }
}

impl Draft {
    /// The name of the value of an expression over a tap's rows.
    pub fn name(&self, tap: TapId, expr: &Expr) -> String {
        expr.as_column().map_or("key".into(), |column| self.taps[tap].schema.field(column).name().clone())
    }

    /// The expression for a column of a flow.
    pub fn column(&self, flow: &Flow, column: usize) -> Expr {
        let position = flow.position(column);
        Expr::column(position, self.taps[flow.tap].schema.field(position).data_type().clone())
    }

    /// Rows with exactly the values of `exprs`.
    pub fn select(&mut self, tap: TapId, exprs: Vec<Expr>, owner: &Owner) -> TapId {
        if exprs.iter().map(Expr::as_column).eq((0..self.taps[tap].schema.fields().len()).map(Some)) {
            return tap;
        }
        let schema = schema_of(exprs.iter().map(|expr| (self.name(tap, expr), expr.data_type.clone())));
        self.attach(tap, Operator::Project(exprs), schema, owner)
    }

    /// The rows with exactly the `kept` columns, in order.
    pub fn narrow(&mut self, flow: &Flow, kept: &Columns, owner: &Owner) -> Flow {
        let exprs = kept.iter().map(|column| self.column(flow, *column)).collect();
        Flow::having(self.select(flow.tap, exprs, owner), flow.columns.len(), kept.iter().copied())
    }

    /// Readies the `kept` columns to be sent, with any keys that are not among them. Gives their route, and how they
    /// will then be placed.
    fn pack(&mut self, flow: &Flow, kept: &Columns, how: &Move, owner: &Owner) -> (Flow, Route, Placement) {
        let here = self.stage(flow.tap).placement;
        let mut exprs: Vec<Expr> = kept.iter().map(|column| self.column(flow, *column)).collect();
        let (route, placement) = match how {
            Move::Stay => (Route::Local, here),
            Move::Coordinator if here == Placement::Coordinator => (Route::Local, here),
            Move::Coordinator => (Route::Coordinator, Placement::Coordinator),
            Move::Broadcast => (Route::Broadcast, Placement::Replicated),
            Move::Hash(keys) => {
                let position = |key: &Expr| {
                    let key = flow.bind(key);
                    exprs.iter().position(|expr| *expr == key).unwrap_or_else(|| {
                        exprs.push(key);
                        exprs.len() - 1
                    })
                };
                (Route::Hash(keys.iter().map(position).collect()), Placement::Sharded)
            }
        };
        let tap = self.select(flow.tap, exprs, owner);
        (Flow::having(self.guarded(tap, owner), flow.columns.len(), kept.iter().copied()), route, placement)
    }

    /// The `kept` columns in a new stage, as they arrive.
    pub fn stream(&mut self, flow: &Flow, kept: &Columns, how: &Move, owner: &Owner) -> Flow {
        let (packed, route, placement) = self.pack(flow, kept, how, owner);
        packed.at(self.stream_tap(packed.tap, route, placement, owner))
    }

    /// The rows of a tap in a new stage, as they arrive.
    pub fn stream_tap(&mut self, tap: TapId, route: Route, placement: Placement, owner: &Owner) -> TapId {
        let source = self.add_stage(self.stage(tap).scope, placement, Source::Edges, self.taps[tap].schema.clone());
        self.send(tap, route, Target::Stage(self.taps[source].stage), owner);
        source
    }

    /// The `kept` columns in a table. Rows that are already in one that will do are not copied.
    pub fn store(&mut self, flow: &Flow, kept: &Columns, how: &Move, owner: &Owner) -> Stored {
        if let (Some(table), Move::Stay) = (self.table_at(flow.tap), how) {
            return Stored { table, columns: flow.columns.clone() };
        }
        let (packed, route, placement) = self.pack(flow, kept, how, owner);
        self.fill(packed, route, placement, owner)
    }

    /// The `kept` columns in a table on every worker, which get them from one worker of their machine.
    pub fn store_by_machine(&mut self, flow: &Flow, kept: &Columns, owner: &Owner) -> Stored {
        let (packed, _, placement) = self.pack(flow, kept, &Move::Broadcast, owner);
        let on_machine = self.targets(packed.tap, &Route::Machines).find_map(|target| match target {
            Target::Stage(stage) => Some(self.stages[stage].source_tap),
            Target::Table(_) => None,
        });
        let on_machine =
            on_machine.unwrap_or_else(|| self.stream_tap(packed.tap, Route::Machines, Placement::Scattered, owner));
        self.fill(packed.at(on_machine), Route::Neighbours, placement, owner)
    }

    fn fill(&mut self, packed: Flow, route: Route, placement: Placement, owner: &Owner) -> Stored {
        let filled = self.targets(packed.tap, &route).find_map(|target| match target {
            Target::Table(table) if self.tables[table].role == Role::Rows => Some(table),
            _ => None,
        });
        let table = filled.unwrap_or_else(|| {
            let (scope, schema) = (self.stage(packed.tap).scope, self.taps[packed.tap].schema.clone());
            let table = self.add_table(Role::Rows, scope, placement, schema);
            self.send(packed.tap, route, Target::Table(table), owner);
            table
        });
        Stored { table, columns: packed.columns }
    }

    /// Sends all columns of a flow to a table that the run takes.
    pub fn deliver(&mut self, flow: &Flow, how: &Move, table: TableId, owner: &Owner) {
        let (packed, route, _) = self.pack(flow, &(0..flow.columns.len()).collect(), how, owner);
        self.send(packed.tap, route, Target::Table(table), owner);
    }
}
