//! Follows an input's row that is NULL in some columns, as a row of totals without a label is, to see whether a result has it.

use std::collections::{BTreeMap, BTreeSet};

use baton_plan::{AggregateCall, Expr, ExprKind, Graph, Join, JoinKind, NodeId, Relation, WindowFunction};
use datafusion_common::ScalarValue::{self, Null};
use datafusion_expr::Operator;

/// Functions whose names have one of these may make a value of an argument that is NULL.
const TAKING_NULLS: [&str; 7] = ["concat", "least", "greatest", "array", "struct", "map", "typeof"];

/// By column, the values that are known.
type Row = BTreeMap<usize, ScalarValue>;

/// Sets of these `columns` of the `input`. No result counts a row that is NULL in all columns of one set.
pub(super) fn dropping_sets(graph: &Graph, input: usize, columns: impl Iterator<Item = usize>) -> Vec<Vec<usize>> {
    let drops = |blank: &[usize]| !is_counted(graph, input, &nulls(blank.iter().copied()));
    let (alone, together): (Vec<_>, Vec<_>) = columns.partition(|&column| drops(&[column]));
    let mut sets = Vec::from_iter(alone.into_iter().map(|column| vec![column]));
    if together.len() > 1 && drops(&together) {
        let shrunk = |set: Vec<usize>| {
            set.clone().iter().rev().fold(set, |set, column| {
                let rest = Vec::from_iter(set.iter().copied().filter(|other| other != column));
                if drops(&rest) { rest } else { set }
            })
        };
        // A row of totals has its amounts, so one set does without them if it can.
        let mut amounts_last = together.clone();
        amounts_last.sort_by_key(|&at| graph.inputs[input].schema.field(at).data_type().is_numeric());
        sets.extend(BTreeSet::from([together, amounts_last]).into_iter().map(shrunk));
    }
    sets
}

fn is_counted(graph: &Graph, input: usize, blank: &Row) -> bool {
    // By node, what has become of the row, if it gets there. It may come round the loop.
    let (mut rows, mut has_spread) = (vec![None; graph.nodes.len()], true);
    while std::mem::take(&mut has_spread) {
        for (id, node) in graph.nodes.iter().enumerate() {
            let row = match node.relation {
                Relation::Input(at) => (at == input).then(|| blank.clone()),
                _ => common([passed(graph, &node.relation, &rows), rows[id].clone()]),
            };
            has_spread |= row != rows[id];
            rows[id] = row;
        }
    }
    let state = graph.state.iter().flat_map(|table| [table.start, table.next]);
    state.chain(graph.sinks.iter().map(|sink| sink.from)).any(|result| rows[result].is_some())
}

fn passed(graph: &Graph, relation: &Relation, rows: &[Option<Row>]) -> Option<Row> {
    let any = |nodes: Vec<NodeId>| common(nodes.into_iter().map(|node| rows[node].clone()));
    let row = match relation {
        Relation::Join(left, right, join) => return joined(graph, [*left, *right], join, rows),
        Relation::Carried(at) => any(graph.carried[*at].update.into_iter().chain([graph.carried[*at].start]).collect()),
        _ => any(relation.inputs()),
    }?;
    let known = |exprs: &[Expr]| exprs.iter().enumerate().filter_map(|(at, it)| Some((at, value(it, &row)?))).collect();
    let skips = |call: &AggregateCall| {
        let is_zero = |it: &ScalarValue| ScalarValue::new_zero(&it.data_type()).is_ok_and(|zero| zero == *it);
        let mut arguments = call.arguments.iter().filter_map(|it| value(it, &row));
        arguments.any(|it| it.is_null() || (call.function.name() == "sum" && is_zero(&it)))
    };
    match relation {
        Relation::Project(_, exprs) => Some(known(exprs)),
        // To ask the input for just such rows is to name them, which is the way to keep one.
        Relation::Filter(below, Expr { kind: ExprKind::IsNull(tested), .. })
            if is_input(graph, *below) && tested.as_column().is_some_and(|at| row.contains_key(&at)) =>
        {
            None
        }
        Relation::Filter(_, condition) if rejects(condition, &row) => None,
        Relation::Aggregate(_, groups) if !groups.calls.is_empty() && groups.calls.iter().all(skips) => None,
        Relation::Aggregate(_, groups) => Some(known(&groups.keys)),
        // Once it has changed other rows, it is too late to leave it out.
        Relation::Window(_, window) if window.partition_by.iter().all(|key| value(key, &row).is_none()) => {
            let is_skipped =
                window.calls.iter().all(|it| matches!(&it.function, WindowFunction::Aggregate(call) if skips(call)));
            Some(if is_skipped { row } else { Row::new() })
        }
        Relation::Top(_, top) if top.limit.is_some() => Some(Row::new()),
        _ => Some(row),
    }
}

/// Whether it is an input as queries see it.
fn is_input(graph: &Graph, node: NodeId) -> bool {
    match graph.nodes[node].relation {
        Relation::Project(scan, _) => graph.nodes[scan].origin == graph.nodes[node].origin && is_input(graph, scan),
        ref relation => matches!(relation, Relation::Input(_)),
    }
}

fn joined(graph: &Graph, sides: [NodeId; 2], join: &Join, rows: &[Option<Row>]) -> Option<Row> {
    use JoinKind::*;
    let [left, right] = sides.map(|side| graph.nodes[side].schema.fields().len());
    common([0, 1].map(|side| {
        let own = rows[sides[side]].as_ref()?;
        let mut row = Row::from_iter(own.iter().map(|(at, known)| (at + side * left, known.clone())));
        let mut keys = join.keys.iter().filter_map(|(one, other)| value([one, other][side], own));
        let lacks_key = keys.any(|key| key.is_null());
        let is_unmatched = (lacks_key && !join.nulls_match)
            || join.condition.as_ref().is_some_and(|condition| rejects(condition, &row));
        match (side, join.kind) {
            (1, Semi | Anti | Mark) => return (!is_unmatched && !lacks_key).then(Row::new),
            _ if !is_unmatched => {}
            (0, Anti) => {}
            (0, Mark) => row.extend([(left, false.into())]),
            (0, Left | Full) => row.extend(nulls(left..left + right)),
            (1, Right | Full) => row.extend(nulls(0..left)),
            _ => return None,
        }
        Some(row)
    }))
}

/// What holds for all of the `rows` that there are.
fn common(rows: impl IntoIterator<Item = Option<Row>>) -> Option<Row> {
    let both = |one: Row, other: Row| one.into_iter().filter(|(at, known)| other.get(at) == Some(known)).collect();
    rows.into_iter().flatten().reduce(both)
}

fn nulls(columns: impl Iterator<Item = usize>) -> Row {
    columns.map(|at| (at, Null)).collect()
}

fn rejects(condition: &Expr, row: &Row) -> bool {
    truths(condition, row).1 != Truth::True
}

/// In this order `AND` gives the lesser, and `OR` the greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Truth {
    False,
    Null,
    True,
}

/// The least and the most that the `condition` can be.
fn truths(condition: &Expr, row: &Row) -> (Truth, Truth) {
    match &condition.kind {
        ExprKind::Not(inner) => {
            let not = |truth: Truth| [Truth::True, Truth::Null, Truth::False][truth as usize];
            let (least, most) = truths(inner, row);
            (not(most), not(least))
        }
        ExprKind::Binary(operator @ (Operator::And | Operator::Or), one, other) => {
            let pick = if *operator == Operator::And { Truth::min } else { Truth::max };
            let (one, other) = (truths(one, row), truths(other, row));
            (pick(one.0, other.0), pick(one.1, other.1))
        }
        _ => match value(condition, row) {
            None => (Truth::False, Truth::True),
            Some(Null) => (Truth::Null, Truth::Null),
            Some(known) if known == true.into() => (Truth::True, Truth::True),
            Some(_) => (Truth::False, Truth::False),
        },
    }
}

/// `None` if it is not known. A NULL has no type.
fn value(expr: &Expr, row: &Row) -> Option<ScalarValue> {
    let of = |part: &Expr| value(part, row);
    let known = match &expr.kind {
        ExprKind::Column(at) => row.get(at)?.clone(),
        ExprKind::Literal(constant) => constant.clone(),
        ExprKind::IsNull(inner) => of(inner)?.is_null().into(),
        ExprKind::Cast(inner) | ExprKind::TryCast(inner) => match of(inner)? {
            Null => Null,
            other if expr.data_type.is_numeric() => other.cast_to(&expr.data_type).ok()?,
            _ => return None,
        },
        ExprKind::Not(_) | ExprKind::Binary(Operator::And | Operator::Or, ..) => match truths(expr, row) {
            (least, most) if least != most => return None,
            (Truth::Null, _) => Null,
            (truth, _) => (truth == Truth::True).into(),
        },
        ExprKind::InList(inner, list) => match of(inner)? {
            other if other.is_null() || (!list.contains(&other) && list.iter().any(ScalarValue::is_null)) => Null,
            other => list.contains(&other).into(),
        },
        ExprKind::Case(arms, otherwise) => {
            let mut arms = arms.iter().map(|(when, then)| (truths(when, row), then));
            match arms.find(|((_, most), _)| *most == Truth::True) {
                Some(((Truth::True, _), then)) => of(then)?,
                Some(_) => return None,
                None => of(otherwise)?,
            }
        }
        ExprKind::Binary(operator, left, right) => binary(*operator, [of(left), of(right)])?,
        ExprKind::Negate(inner) => of(inner).filter(ScalarValue::is_null)?,
        ExprKind::Function(function, arguments) if !TAKING_NULLS.iter().any(|it| function.name().contains(it)) => {
            let decisive = if function.name() == "nullif" { 1 } else { arguments.len() };
            arguments.iter().take(decisive).filter_map(of).find(ScalarValue::is_null)?
        }
        _ => return None,
    };
    Some(if known.is_null() { Null } else { known })
}

fn binary(operator: Operator, sides: [Option<ScalarValue>; 2]) -> Option<ScalarValue> {
    use Operator::*;
    let truth = match (operator, &sides) {
        (IsDistinctFrom | IsNotDistinctFrom, [one, other]) => {
            (one.as_ref()? == other.as_ref()?) != (operator == IsDistinctFrom)
        }
        _ if sides.contains(&Some(Null)) => return Some(Null),
        (_, [one, other]) => {
            let order = one.as_ref()?.partial_cmp(other.as_ref()?)?;
            match operator {
                Eq => order.is_eq(),
                NotEq => order.is_ne(),
                Lt => order.is_lt(),
                LtEq => order.is_le(),
                Gt => order.is_gt(),
                GtEq => order.is_ge(),
                _ => return None,
            }
        }
    };
    Some(truth.into())
}
