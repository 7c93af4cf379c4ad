//! Has each error quote the row in which it arises.
//!
//! Only columns that the run needs there anyway are quoted. Any other may not be pinned, or may be damaged.

use arrow::datatypes::DataType;
use baton_plan::{Expr, ExprKind, Graph, columns_of};

use crate::analysis::Needs;

/// A message quotes so many of the columns that the failing expression reads, and so many of the first others.
const MOST_COLUMNS: usize = 6;

pub(super) fn quote_rows(mut graph: Graph) -> Graph {
    let needs = Needs::of(&graph);
    for id in 0..graph.nodes.len() {
        let (mut row, mut offset) = (Vec::new(), 0);
        for input in graph.nodes[id].relation.inputs() {
            for &position in &needs.outputs[input] {
                let field = graph.nodes[input].schema.field(position);
                if !is_bookkeeping(field.name(), field.data_type()) && !field.data_type().is_nested() {
                    row.push((field.name().clone(), Expr::column(offset + position, field.data_type().clone())));
                }
            }
            offset += graph.width(input);
        }
        graph.nodes[id].relation.exprs_mut().into_iter().for_each(|expr| quote(expr, &row));
    }
    graph
}

/// Whether it is one of the columns that the tracking of errors adds.
fn is_bookkeeping(name: &str, data_type: &DataType) -> bool {
    (name.ends_with("_error") && *data_type == DataType::Utf8) || matches!(name, "is_present" | "has_match")
}

fn quote(expr: &mut Expr, row: &[(String, Expr)]) {
    match &expr.kind {
        ExprKind::ErrorOf(..) => {
            let read = columns_of([&*expr]);
            let some = |are_read: bool| {
                let read = &read;
                let is_read = move |column: &Expr| column.as_column().is_some_and(|at| read.contains(&at));
                row.iter().filter(move |(_, column)| is_read(column) == are_read).take(MOST_COLUMNS)
            };
            let (names, values): (Vec<_>, Vec<_>) = some(false).chain(some(true)).cloned().unzip();
            if !names.is_empty() {
                expr.kind = ExprKind::InRow([vec![expr.clone()], values].concat(), names.into());
            }
        }
        // No one reads a message below these.
        ExprKind::IsNull(_) | ExprKind::Try(_) => {}
        _ => expr.children_mut().into_iter().for_each(|child| quote(child, row)),
    }
}
