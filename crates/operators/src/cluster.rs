//! Sorts a prepared shard by the key that the loop groups or joins it by.
//!
//! This costs about as much as one iteration would. After it, every look-up of that key is next to the one before, and
//! a batch has a narrow range of keys. It changes only the speed: no operator relies on the order.

use arrow::datatypes::DataType;
use baton_columns::{BATCH_ROWS, Batch, Column, Kernels, Selection, Values};
use baton_plan::{Expr, ExprKind, Operator, Pipe, Placement, Plan, Role, Scope, Source, TableId};

use crate::{
    Result,
    keys::SharedDictionary,
    order::{Buckets, Direction, Order},
};

/// Bounds the memory that sorting takes.
const MOST_ROWS: usize = 4 << 20;

/// The columns by which to sort each shard of `table`, or none.
pub(crate) fn key_of(plan: &Plan, table: TableId) -> Vec<usize> {
    let described = &plan.tables[table];
    if (described.role, described.scope, described.placement) != (Role::Rows, Scope::Once, Placement::Sharded) {
        return Vec::new();
    }
    let origins: Vec<Option<usize>> = (0..described.schema.fields().len()).map(Some).collect();
    let in_loop = plan.stages.iter().filter(|stage| stage.scope == Scope::EachVersion);
    let mut readers = in_loop.filter(|stage| matches!(stage.source, Source::Table(source) if source == table));
    readers.find_map(|stage| first_key(plan, &stage.pipes, &origins)).unwrap_or_default()
}

/// The table's columns in the first key that is used shard by shard. `origins` has the one behind each input column.
fn first_key(plan: &Plan, pipes: &[Pipe], origins: &[Option<usize>]) -> Option<Vec<usize>> {
    let origin = |value: &Expr| if let ExprKind::Column(at) = value.kind { *origins.get(at)? } else { None };
    let key = |values: Vec<&Expr>| {
        Some(values.into_iter().filter_map(origin).collect::<Vec<_>>()).filter(|key| !key.is_empty())
    };
    pipes.iter().find_map(|pipe| match &pipe.operator {
        Operator::Aggregate(aggregation) => key(aggregation.keys.iter().collect()),
        Operator::Window(window) => key(window.partition_by.iter().collect()).map(|partition| {
            let ascending = window.order_by.iter().map_while(|key| origin(&key.value).filter(|_| !key.descending));
            partition.into_iter().chain(ascending).collect()
        }),
        Operator::Join(table, join) if plan.tables[*table].placement == Placement::Sharded => {
            key(join.keys.iter().map(|(left, _)| left).collect())
        }
        Operator::Join(..) | Operator::Filter(_) | Operator::PartialTopK { .. } | Operator::UnlessLast => {
            first_key(plan, &pipe.readers, origins)
        }
        Operator::Project(values) => first_key(plan, &pipe.readers, &values.iter().map(origin).collect::<Vec<_>>()),
        _ => None,
    })
}

/// The rows of `batches` in compact batches, sorted by `key` within each stretch of up to [`MOST_ROWS`].
pub(crate) fn cluster(batches: &[Batch], key: &[usize], kernels: Kernels) -> Result<Vec<Batch>> {
    let (mut clustered, mut rest) = (Vec::new(), batches);
    while !rest.is_empty() {
        let rows_before = rest.iter().scan(0, |rows, batch| Some(std::mem::replace(rows, *rows + batch.rows())));
        let count = rows_before.take_while(|&rows| rows < MOST_ROWS).count();
        let all = Batch::concat(rest.split_off(..count).expect("these were just counted"));
        let columns: Vec<Column> = all.columns().iter().map(with_one_dictionary).collect();
        let mut order = Order::new(&Buckets::single(all.rows()), usize::MAX, kernels);
        order.refine(key.iter().map(|&at| (columns[at].clone(), Direction::ASCENDING)))?;
        for rows in order.into_rows().chunks(BATCH_ROWS) {
            let selection = Selection::new(rows.to_vec());
            // A key has few values in each batch now, and is best left with a dictionary of just those.
            let column = |(at, column): (usize, &Column)| match column.data_type() {
                DataType::Utf8 if key.first() != Some(&at) => column.take(&selection).materialise(),
                _ => column.take(&selection).compact(),
            };
            clustered.push(Batch::new(columns.iter().enumerate().map(column).collect(), rows.len()));
        }
    }
    Ok(clustered)
}

fn with_one_dictionary(column: &Column) -> Column {
    let is_text = column.as_constant().is_none() && matches!(column.values(), Values::Text(_));
    is_text.then(|| SharedDictionary::new(BATCH_ROWS).encode(column)).flatten().unwrap_or_else(|| column.clone())
}
