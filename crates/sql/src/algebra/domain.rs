//! Evaluates any correlated subquery for all outer rows at once.
//!
//! The domain is the set of distinct values of the outer columns that the subquery names. It is joined in wherever the
//! subquery starts to depend on them, and each operator above works within one value of it: an aggregate groups by
//! it, a window partitions by it. The method is from Neumann and Kemper, "Unnesting Arbitrary Queries" (2015).
//!
//! The domain holds each value as its [`exact_key`], so that the subquery sees the outer row's own zero.

use std::sync::{Arc, LazyLock};

use arrow::{
    array::AsArray,
    datatypes::{DataType, Int64Type},
};
use baton_plan::{AggregateCall, AggregateFunction, Expr, ExprKind, JoinKind};
use datafusion_common::exec_err;
use datafusion_expr::{ColumnarValue, Operator, ScalarUDF, Volatility, create_udf};

use super::{
    Column, Op, Rel,
    exact::{exact_key, value_of_key},
    expr::{Substitution, aggregate, attempt, coalesce, integer, only_if, substitute, substituted, test},
    joins::Key,
};

/// The values of the outer columns that one subquery names.
pub struct Domain {
    outer: Rel,
    columns: Vec<Column>,
}

impl Domain {
    pub fn new(outer: &Rel, subquery: &Rel) -> Self {
        let columns = subquery.free.iter().filter_map(|id| outer.column(*id)).cloned().collect();
        Self { outer: outer.clone(), columns }
    }

    /// An outer row's value of the domain.
    pub fn keys(&self) -> Vec<Expr> {
        self.columns.iter().map(|column| exact_key(column.expr())).collect()
    }

    /// The conjuncts that match an outer row with the rows that [`Self::apply`] made for it.
    pub fn matches(&self, copies: &[Column]) -> Vec<Expr> {
        same(self.keys(), copies)
    }

    /// The rows of `rel` for every value of the domain, and the columns that say which value each row is for.
    pub fn apply(&self, rel: &Rel) -> (Rel, Vec<Column>) {
        match rel.op.clone() {
            _ if !rel.depends_on(&self.outer) => {
                let values = self.values();
                (rel.clone().cross_join(values.clone()), values.columns.clone())
            }
            Op::Join { left, right, kind, on, mark, is_subquery } => {
                let join = |left: Rel, right, on| match is_subquery {
                    true => left.subquery_join(right, on),
                    false => left.join(right, kind, on, mark),
                };
                self.apply_to_join(&left, &right, kind, &on, join)
            }
            Op::Union(inputs, columns) => self.apply_to_union(&inputs, columns),
            Op::Single(input, column) => {
                let (totals, value) = only_row(input, &column);
                self.apply(&totals.extend(vec![(column, value)]))
            }
            Op::Aggregate(input, keys, calls) if keys.is_empty() => {
                let (values, (input, copies)) = (self.values(), self.apply(&input));
                let columns = values.columns.clone();
                (self.attach_aggregates(values, exprs(&columns), input, &copies, &calls), columns)
            }
            op => self.apply_above_input(op),
        }
    }

    /// Adds to each row of `left` the aggregates of the rows of `input` that are for its value of the domain.
    pub fn attach_aggregates(
        &self,
        left: Rel,
        left_keys: Vec<Expr>,
        input: Rel,
        copies: &[Column],
        calls: &[(Column, AggregateCall)],
    ) -> Rel {
        let (mut calls, renaming) = (calls.to_vec(), self.renaming(copies));
        calls.iter_mut().flat_map(|(_, call)| &mut call.arguments).for_each(|it| substitute(it, &renaming));
        let pairs: Vec<_> = left_keys.into_iter().zip(exprs(copies)).collect();
        let keys: Vec<_> = pairs.iter().map(|(left, right)| Key { left, right, nulls_match: true }).collect();
        attach_aggregates(left, input, &keys, &calls)
    }

    /// An error counts as NULL here. As a value of the domain it might match any outer row, and would spoil them all. The
    /// outer row that holds it still gets it, through its own [`Self::keys`].
    fn values(&self) -> Rel {
        let keys = self.new_copies().into_iter().zip(self.keys().into_iter().map(attempt)).collect();
        Rel::new(Op::Aggregate(self.outer.clone(), keys, vec![]))
    }

    fn new_copies(&self) -> Vec<Column> {
        let copy =
            |(column, key): (&Column, Expr)| Column { is_of_domain: true, ..Column::new(&column.name, key.data_type) };
        self.columns.iter().zip(self.keys()).map(copy).collect()
    }

    fn renaming(&self, copies: &[Column]) -> Substitution {
        let pairs = self.columns.iter().zip(copies);
        pairs.map(|(column, copy)| (column.id, value_of_key(copy.expr(), &column.data_type))).collect()
    }

    fn apply_above_input(&self, mut op: Op) -> (Rel, Vec<Column>) {
        use Op::*;
        let (Extend(input, _)
        | Filter(input, _)
        | Aggregate(input, ..)
        | Window(input, ..)
        | Unnest(input, _)
        | Top(input, _)) = &mut op
        else {
            unreachable!("a table does not depend on an outer row")
        };
        let mut copies;
        (*input, copies) = self.apply(input);
        let renaming = self.renaming(&copies);
        op.for_each_expr(&mut |expr| substitute(expr, &renaming));
        let partition_by = exprs(&copies);
        let rel = match op {
            Filter(input, conjuncts) => input.filter(conjuncts),
            Aggregate(input, mut keys, calls) => {
                copies = copies.iter().map(Column::twin).collect();
                keys.extend(copies.iter().cloned().zip(partition_by));
                Rel::new(Aggregate(input, keys, calls))
            }
            Window(input, mut window, added) => {
                window.partition_by.extend(partition_by);
                Rel::new(Window(input, window, added))
            }
            Top(input, top) => {
                let (numbered, number) = input.numbered(partition_by, top.order_by, top.written_keys);
                let bound =
                    |operator, rows: usize| test(number.expr(), operator, integer(rows.min(i64::MAX as _) as _));
                let first = (top.skip > 0).then(|| bound(Operator::Gt, top.skip));
                let last = top.limit.map(|limit| bound(Operator::LtEq, top.skip.saturating_add(limit)));
                numbered.filter(last.into_iter().chain(first).collect())
            }
            op => Rel::new(op),
        };
        (rel, copies)
    }

    fn apply_to_join(
        &self,
        left: &Rel,
        right: &Rel,
        kind: JoinKind,
        on: &[Expr],
        join: impl FnOnce(Rel, Rel, Vec<Expr>) -> Rel,
    ) -> (Rel, Vec<Column>) {
        let renamed = |copies: &[Column]| -> Vec<Expr> {
            on.iter().map(|conjunct| substituted(conjunct, &self.renaming(copies))).collect()
        };
        let (left, left_copies) = self.apply(left);
        if !right.depends_on(&self.outer) && !matches!(kind, JoinKind::Right | JoinKind::Full) {
            return (join(left, right.clone(), renamed(&left_copies)), left_copies);
        }
        let (right, right_copies) = self.apply(right);
        let joined = join(left, right, [same(exprs(&left_copies), &right_copies), renamed(&left_copies)].concat());
        match kind {
            JoinKind::Right => (joined, right_copies),
            JoinKind::Full => {
                let either =
                    left_copies.iter().zip(&right_copies).map(|(left, right)| coalesce(left.expr(), right.expr()));
                let copies = self.new_copies();
                (joined.extend(copies.iter().cloned().zip(either).collect()), copies)
            }
            _ => (joined, left_copies),
        }
    }

    fn apply_to_union(&self, inputs: &[(Rel, Vec<Expr>)], mut columns: Vec<Column>) -> (Rel, Vec<Column>) {
        let inputs = inputs.iter().map(|(input, values)| {
            let (input, copies) = self.apply(input);
            let renaming = self.renaming(&copies);
            let values = values.iter().map(|value| substituted(value, &renaming));
            (input, values.chain(copies.iter().map(Column::expr)).collect())
        });
        let copies = self.new_copies();
        columns.extend(copies.iter().cloned());
        (Rel::new(Op::Union(inputs.collect(), columns)), copies)
    }
}

fn exprs(columns: &[Column]) -> Vec<Expr> {
    columns.iter().map(Column::expr).collect()
}

fn same(left: Vec<Expr>, right: &[Column]) -> Vec<Expr> {
    left.into_iter().zip(right).map(|(left, right)| test(left, Operator::IsNotDistinctFrom, right.expr())).collect()
}

/// Adds to each row of `left` the aggregates of the rows of `input` with its keys. A count of no rows is 0.
pub fn attach_aggregates(left: Rel, input: Rel, keys: &[Key], calls: &[(Column, AggregateCall)]) -> Rel {
    let (mut groups, mut on) = (vec![], vec![]);
    for key in keys {
        let column = Column::new("key", key.right.data_type.clone());
        let operator = if key.nulls_match { Operator::IsNotDistinctFrom } else { Operator::Eq };
        on.push(test(key.left.clone(), operator, column.expr()));
        groups.push((column, key.right.clone()));
    }
    let (mut calls, mut counts) = (calls.to_vec(), vec![]);
    for (column, call) in &mut calls {
        let Some(of_no_rows) = call.function.of_no_rows() else { continue };
        let nullable = column.twin();
        counts.push((column.clone(), coalesce(nullable.expr(), integer(of_no_rows))));
        *column = nullable;
    }
    left.subquery_join(Rel::new(Op::Aggregate(input, groups, calls)), on).extend(counts)
}

/// An aggregate of `rel`, and the expression over it that gives `column` of the only row, or fails.
pub fn only_row(rel: Rel, column: &Column) -> (Rel, Expr) {
    let (rows, value) = (Column::new("rows", DataType::Int64), column.twin());
    let calls = vec![
        (rows.clone(), aggregate(AggregateFunction::COUNT, None)),
        (value.clone(), aggregate(AggregateFunction::MIN, Some(column.expr()))),
    ];
    let check = Expr { kind: ExprKind::Function(AT_MOST_ONE.clone(), vec![rows.expr()]), data_type: DataType::Boolean };
    (Rel::new(Op::Aggregate(rel, vec![], calls)), only_if(check, value.expr()))
}

/// True of a count of 0 or 1, and an error for a greater one.
static AT_MOST_ONE: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| {
    let check = |arguments: &[ColumnarValue]| {
        let counts = arguments[0].to_array(1)?;
        if counts.as_primitive::<Int64Type>().iter().any(|count| count > Some(1)) {
            return exec_err!("a scalar subquery gave more than one row");
        }
        Ok(ColumnarValue::Scalar(true.into()))
    };
    Arc::new(create_udf(
        "at_most_one",
        vec![DataType::Int64],
        DataType::Boolean,
        Volatility::Immutable,
        Arc::new(check),
    ))
});
