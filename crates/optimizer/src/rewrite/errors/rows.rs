//! Rows that may hold errors, and the expressions that take a value and its error apart.
//!
//! Here an **error** is an expression of type text that cannot fail. It gives a message, or NULL if all is well.

use arrow::datatypes::DataType;
use baton_plan::{Expr, ExprKind, NodeId, Relation, both, inline, never_null};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

use crate::rewrite::builder::{Builder, binary, either, is_null, not};

/// What takes the place of one node of the original graph.
#[derive(Clone)]
pub(super) struct Rows {
    pub node: NodeId,
    /// Each column of the original node, as an expression over `node` that fails where the column holds an error.
    pub columns: Vec<Expr>,
    /// The error of a **failed row**: one that may or may not belong here, as the condition for it was an error.
    pub failure: Option<Expr>,
}

impl Rows {
    /// Whether no row can have failed or hold an error.
    pub fn is_clean(&self) -> bool {
        self.failure.is_none() && !self.columns.iter().any(Expr::can_fail)
    }

    /// An expression over the original node's columns, as one over this node's.
    pub fn bind(&self, expr: &Expr) -> Expr {
        inline(expr, &self.columns)
    }
}

impl Builder<'_> {
    /// Computes the owner's rows, which are those of all `parts`. The new node has the values first, each in its
    /// original position and NULL in place of an error, and then the errors.
    pub(super) fn store(&mut self, parts: Vec<Rows>) -> Rows {
        let width = parts[0].columns.len();
        let is_fallible = |column: &usize| parts.iter().any(|part| part.columns[*column].can_fail());
        let fallible: Vec<usize> = (0..width).filter(is_fallible).collect();
        let has_failure = parts.iter().any(|part| part.failure.is_some());

        let mut fields = baton_plan::fields_of(&self.owner.schema);
        let names: Vec<String> = fallible.iter().map(|column| format!("{}_error", fields[*column].0)).collect();
        let names = names.into_iter().chain(has_failure.then(|| "row_error".into()));
        fields.extend(names.map(|name| (name, DataType::Utf8)));
        let mut nodes = Vec::new();
        for part in parts {
            let errors = fallible.iter().map(|column| self.error_of(&part.columns[*column]));
            let errors = errors.chain(has_failure.then_some(part.failure));
            let errors = errors.map(|error| error.unwrap_or_else(|| null(&DataType::Utf8)));
            let exprs = part.columns.iter().map(attempt).chain(errors).collect();
            nodes.push(self.add(Relation::Project(part.node, exprs), fields.clone()));
        }
        let node = if nodes.len() == 1 { nodes[0] } else { self.add(Relation::Union(nodes), fields) };

        let mut columns = self.graph.columns(node);
        let mut errors = columns.split_off(width).into_iter();
        for (column, error) in fallible.into_iter().zip(&mut errors) {
            columns[column] = raise(columns[column].clone(), error);
        }
        Rows { node, columns, failure: errors.next() }
    }

    /// The error of a value, unless it can have none.
    pub(super) fn error_of(&self, value: &Expr) -> Option<Expr> {
        match &value.kind {
            ExprKind::Raise(_, error) => Some((**error).clone()),
            _ if !value.can_fail() => None,
            _ => {
                let kind = ExprKind::ErrorOf(value.clone().into(), self.owner.origin.clone());
                Some(Expr { kind, data_type: DataType::Utf8 })
            }
        }
    }

    /// The first error of any of these values.
    pub(super) fn any_error<'e>(&self, values: impl IntoIterator<Item = &'e Expr>) -> Option<Expr> {
        first_error(values.into_iter().map(|value| self.error_of(value)))
    }

    /// A value that also fails where there is this error.
    pub(super) fn or_error(&self, value: Expr, error: Option<Expr>) -> Expr {
        let Some(error) = error else { return value };
        let known = only_if(is_null(&error), attempt(&value));
        raise(known, first_error([self.error_of(&value), Some(error)]).expect("there is one"))
    }

    /// An error of the owner's, for the rows of which `condition` is true.
    pub(super) fn error_if(&self, condition: Expr, cause: &str) -> Expr {
        only_if(condition, Expr::literal(format!("{}: {cause}", self.owner.origin).into()))
    }

    /// Takes a condition apart: whether it is true or an error, and for such a row its error.
    pub(super) fn test(&self, condition: &Expr) -> (Expr, Option<Expr>) {
        let (mut may_hold, mut errors) = (Vec::new(), Vec::new());
        for part in condition.conjuncts() {
            if part.can_fail() {
                let part = never_null(part);
                may_hold.push(binary(Operator::IsDistinctFrom, &attempt(&part), &Expr::literal(false.into())));
                errors.push(self.error_of(&part));
            } else {
                may_hold.push(part.clone());
            }
        }
        (may_hold.into_iter().reduce(both).expect("a condition has a part"), first_error(errors))
    }
}

/// The value, or NULL in place of an error.
pub(super) fn attempt(value: &Expr) -> Expr {
    match &value.kind {
        ExprKind::Raise(known, _) => (**known).clone(),
        _ if !value.can_fail() => value.clone(),
        _ => Expr { kind: ExprKind::Try(value.clone().into()), data_type: value.data_type.clone() },
    }
}

/// `value` cannot fail. [`attempt`] counts on its being NULL wherever there is an error.
pub(super) fn raise(value: Expr, error: Expr) -> Expr {
    Expr { data_type: value.data_type.clone(), kind: ExprKind::Raise(value.into(), error.into()) }
}

/// The first of these errors that a row has.
pub(super) fn first_error(errors: impl IntoIterator<Item = Option<Expr>>) -> Option<Expr> {
    let mut distinct: Vec<Expr> = Vec::new();
    for error in errors.into_iter().flatten() {
        if !distinct.contains(&error) {
            distinct.push(error);
        }
    }
    let last = distinct.pop()?;
    if distinct.is_empty() {
        return Some(last);
    }
    let arms = distinct.into_iter().map(|error| (is_set(&error), error)).collect();
    Some(Expr { kind: ExprKind::Case(arms, last.into()), data_type: DataType::Utf8 })
}

pub(super) fn is_set(value: &Expr) -> Expr {
    not(&is_null(value))
}

pub(super) fn only_if(condition: Expr, value: Expr) -> Expr {
    let otherwise = null(&value.data_type);
    either(condition, value, otherwise)
}

pub(crate) fn null(data_type: &DataType) -> Expr {
    Expr { kind: ExprKind::Literal(null_value(data_type)), data_type: data_type.clone() }
}

pub(super) fn null_value(data_type: &DataType) -> ScalarValue {
    ScalarValue::try_new_null(data_type).unwrap_or(ScalarValue::Null)
}
