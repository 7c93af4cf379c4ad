//! Turns subqueries into joins.
//!
//! Where the correlation is only in the subquery's `WHERE`, it is lifted out and becomes the join's condition.
//! Every other subquery goes through a [`Domain`], which costs two more operators and always works.

use arrow::datatypes::DataType;
use baton_plan::{AggregateFunction, Expr, JoinKind, never_null};
use datafusion_expr::Operator;

use super::{
    Column, Op, Rel,
    domain::{Domain, attach_aggregates, only_row},
    expr::{
        Substitution, aggregate, all, boolean, case, chain, integer, is_null, null, only_if, size, substituted, test,
    },
    joins::Key,
};

/// Computed values are copied into each other as they are lifted, which must not grow without bound.
const MAX_LIFTED_SIZE: usize = 1000;

impl Rel {
    /// A join with a right side that may name this side's columns, unless the join is right or full.
    pub fn lateral_join(self, right: Rel, kind: JoinKind, on: Vec<Expr>, mark: Option<Column>) -> Rel {
        if !right.depends_on(&self) {
            return self.join(right, kind, on, mark);
        }
        if kind == JoinKind::Inner
            && let Some(grafted) = graft(&self, &right)
        {
            return grafted.filter(on);
        }
        if matches!(kind, JoinKind::Semi | JoinKind::Anti | JoinKind::Mark)
            && let Some(Lifted { rel, mut conjuncts, values }) = lift(&right, &self)
        {
            conjuncts.extend(on.iter().map(|conjunct| substituted(conjunct, &values)));
            return self.join(rel, kind, conjuncts, mark);
        }
        let domain = Domain::new(&self, &right);
        let (right, copies) = domain.apply(&right);
        self.join(right, kind, [domain.matches(&copies), on].concat(), mark)
    }

    /// `EXISTS`, of the subquery's rows for which `on` is true.
    pub fn exists(self, subquery: Rel, on: Vec<Expr>) -> (Rel, Expr) {
        let mark = Column::new("exists", DataType::Boolean);
        (self.lateral_join(subquery, JoinKind::Mark, on, Some(mark.clone())), mark.expr())
    }

    /// The value of `column` in the subquery's only row.
    pub fn scalar(self, subquery: Rel, column: &Column) -> (Rel, Expr) {
        if !subquery.depends_on(&self) {
            let row = if has_one_row(&subquery) { subquery } else { Rel::new(Op::Single(subquery, column.clone())) };
            return (self.cross_join(row), column.expr());
        }
        let (totals, value) = peel(&subquery, column.expr(), vec![]).unwrap_or_else(|| only_row(subquery, column));
        (self.with_totals(totals), value)
    }

    /// `value <operator> ANY (subquery)`: NULL if no comparison is true but one is unknown.
    pub fn any(self, value: Expr, operator: Operator, subquery: Rel, item: Expr) -> (Rel, Expr) {
        let extremes = match operator {
            Operator::Eq => vec![],
            Operator::Lt | Operator::LtEq => vec![AggregateFunction::MAX],
            Operator::Gt | Operator::GtEq => vec![AggregateFunction::MIN],
            _ => vec![AggregateFunction::MIN, AggregateFunction::MAX],
        };
        let of_items = [AggregateFunction::COUNT]
            .into_iter()
            .chain(extremes)
            .map(|function| aggregate(function, Some(item.clone())));
        let calls = [aggregate(AggregateFunction::COUNT, None)].into_iter().chain(of_items);
        let calls = calls.map(|call| (Column::new("any", call.data_type.clone()), call)).collect();
        let totals = Rel::new(Op::Aggregate(subquery.clone(), vec![], calls));
        let [rows, known] = [0, 1].map(|at| totals.columns[at].expr());
        let (outer, found) = if operator == Operator::Eq {
            self.exists(subquery, vec![test(value.clone(), operator, item)])
        } else {
            let tests = totals.columns[2..].iter().map(|extreme| test(value.clone(), operator, extreme.expr()));
            (self, chain(Operator::Or, tests.collect()))
        };
        let meets_null = test(is_null(value), Operator::Or, test(known, Operator::Lt, rows.clone()));
        let unknown = all(vec![test(rows, Operator::Gt, integer(0)), meets_null]);
        (outer.with_totals(totals), three_valued(found, unknown))
    }

    /// `(a, b) IN (subquery)`, given the equality of each pair.
    pub fn any_row(self, subquery: Rel, equalities: Vec<Expr>) -> (Rel, Expr) {
        let (outer, found) = self.exists(subquery.clone(), equalities.clone());
        let (outer, unknown) = outer.exists(subquery, vec![is_null(all(equalities))]);
        (outer, three_valued(found, unknown))
    }

    /// Adds to each row the columns of an aggregate without keys.
    fn with_totals(self, totals: Rel) -> Rel {
        let Op::Aggregate(input, _, calls) = &totals.op else { unreachable!("totals are an aggregate") };
        if !totals.depends_on(&self) {
            return self.cross_join(totals);
        }
        if let Some(lifted) = lift(input, &self) {
            let mut calls = calls.clone();
            let mut arguments = calls.iter_mut().flat_map(|(_, call)| &mut call.arguments);
            let is_uncorrelated = arguments.all(|argument| {
                *argument = substituted(argument, &lifted.values);
                !self.feeds(argument)
            });
            let keys: Option<Vec<_>> = lifted.conjuncts.iter().map(|it| Key::of(it, &self, &lifted.rel)).collect();
            if let Some(keys) = keys.filter(|_| is_uncorrelated) {
                return attach_aggregates(self, lifted.rel.clone(), &keys, &calls);
            }
        }
        let domain = Domain::new(&self, &totals);
        let (input, copies) = domain.apply(input);
        domain.attach_aggregates(self, domain.keys(), input, &copies, calls)
    }
}

fn three_valued(found: Expr, unknown: Expr) -> Expr {
    case(vec![(found, boolean(true)), (unknown, null(&DataType::Boolean))], boolean(false))
}

fn has_one_row(rel: &Rel) -> bool {
    match &rel.op {
        Op::Extend(input, _) => has_one_row(input),
        Op::Aggregate(_, keys, _) => keys.is_empty(),
        Op::Values(rows, _) => rows.len() == 1,
        _ => false,
    }
}

/// If `rel` computes one row from an aggregate without keys: that aggregate, and `value` in terms of it. That is NULL
/// unless the row meets the conditions in `rel`, and those in `later`.
fn peel(rel: &Rel, value: Expr, later: Vec<Expr>) -> Option<(Rel, Expr)> {
    match &rel.op {
        Op::Extend(input, computed) => {
            let values = computed.iter().map(|(column, value)| (column.id, value.clone())).collect();
            peel(input, substituted(&value, &values), later.iter().map(|it| substituted(it, &values)).collect())
        }
        Op::Filter(input, conjuncts) => peel(input, value, [conjuncts.clone(), later].concat()),
        Op::Aggregate(_, keys, _) if keys.is_empty() => {
            Some((rel.clone(), if later.is_empty() { value } else { only_if(never_null(&all(later)), value) }))
        }
        _ => None,
    }
}

/// `rel` with `outer` as its `FROM`, if it has none and works row by row, as `unnest(t.list)` does.
fn graft(outer: &Rel, rel: &Rel) -> Option<Rel> {
    let mut op = rel.op.clone();
    match &mut op {
        Op::Values(rows, columns) if rows.len() == 1 && columns.is_empty() => return Some(outer.clone()),
        Op::Extend(input, _) | Op::Filter(input, _) | Op::Unnest(input, _) => *input = graft(outer, input)?,
        _ => return None,
    }
    Some(Rel::new(op))
}

/// A subquery, split into a part that does not depend on the outer row and what remains to be done with both.
struct Lifted {
    rel: Rel,
    conjuncts: Vec<Expr>,
    /// The subquery's columns that `rel` no longer computes.
    values: Substitution,
}

fn lift(rel: &Rel, outer: &Rel) -> Option<Lifted> {
    if !rel.depends_on(outer) {
        return Some(Lifted { rel: rel.clone(), conjuncts: vec![], values: Substitution::new() });
    }
    let mut lifted = match &rel.op {
        Op::Extend(input, _) | Op::Filter(input, _) | Op::Join { left: input, .. } => lift(input, outer)?,
        _ => return None,
    };
    match &rel.op {
        Op::Extend(_, computed) => {
            for (column, value) in computed {
                let value = substituted(value, &lifted.values);
                if size(&value) > MAX_LIFTED_SIZE {
                    return None;
                }
                lifted.values.insert(column.id, value);
            }
        }
        Op::Filter(_, conjuncts) => {
            let mut staying = vec![];
            for conjunct in conjuncts.iter().map(|conjunct| substituted(conjunct, &lifted.values)) {
                let rises = outer.feeds(&conjunct) || !lifted.conjuncts.is_empty() && conjunct.can_fail();
                if rises { &mut lifted.conjuncts } else { &mut staying }.push(conjunct);
            }
            lifted.rel = lifted.rel.filter(staying);
        }
        Op::Join { right, kind, on, mark, is_subquery, .. } => {
            let on: Vec<_> = on.iter().map(|conjunct| substituted(conjunct, &lifted.values)).collect();
            let is_stuck = on.iter().any(|conjunct| outer.feeds(conjunct) || conjunct.can_fail());
            if is_stuck || right.depends_on(outer) || matches!(kind, JoinKind::Right | JoinKind::Full) {
                return None;
            }
            lifted.rel = match is_subquery {
                true => lifted.rel.subquery_join(right.clone(), on),
                false => lifted.rel.join(right.clone(), *kind, on, mark.clone()),
            };
        }
        _ => return None,
    }
    Some(lifted)
}
