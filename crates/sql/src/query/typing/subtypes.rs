//! Follows each value's [`Subtype`] through expressions, columns and subqueries.

use std::sync::Arc;

use baton_types::Subtype;
use datafusion_common::{
    Column, DFSchema, DFSchemaRef, Result,
    tree_node::{Transformed, TreeNode, TreeNodeRecursion},
};
use datafusion_expr::{
    Distinct, Expr, ExprSchemable, LogicalPlan, Operator, ScalarUDF, utils::grouping_set_to_exprlist,
};
use datafusion_functions::math::floor;

use super::{
    expression::typed,
    operand::{Origin, item_type},
    padding,
};
use crate::query::{FIRST, RuleSetFunction, is_rounding, rounding::Rounding};

/// These aggregates and window functions give the type of their first argument, or a list of it.
const CALLS: &str = "sum min max arg_min arg_max quantile_disc array_agg first_value last_value nth_value lag lead";
/// These give items of their first argument.
const OF_LISTS: &str = "element min max slice sort reverse distinct compact remove append concat";

/// An operator's columns, and the subtype of each.
#[derive(Clone)]
pub struct Columns(pub DFSchemaRef, pub Vec<Subtype>);

/// What the expressions of one operator can name.
pub struct Context<'a> {
    /// The columns of all `inputs`.
    pub schema: &'a DFSchema,
    pub inputs: &'a [Columns],
    /// Those of its own `FROM` and of the queries around it, outermost first.
    pub tables: &'a [Columns],
    pub subqueries: &'a [(Arc<LogicalPlan>, Vec<Subtype>)],
}

impl Context<'_> {
    /// Writes out what the subtypes mean for `expr`, so that nothing later needs to know them.
    pub fn spell_out(&self, mut expr: Expr) -> Result<Expr> {
        let mut subtypes = self.inputs.iter().chain(self.tables).map(|it| &it.1);
        let is_plain = |subtypes: &Vec<_>| !subtypes.iter().any(|it| matches!(it, Subtype::Rounded | Subtype::Char(_)));
        if !(subtypes.all(is_plain) && self.subqueries.iter().all(|it| is_plain(&it.1))) {
            expr = padding::in_expression(expr, self)?.transform_up(|part| Ok(self.tell_rules(part)))?.data;
        }
        let divides = |part: &Expr| matches!(part, Expr::BinaryExpr(it) if it.op == Operator::Divide);
        if !expr.exists(|part| Ok(divides(part)))? || !expr.exists(|part| Ok(self.hands_on_rounded(part)))? {
            return Ok(expr);
        }
        let round = |part: Expr| match divides(&part) && !part.get_type(self.schema).is_ok_and(|it| it.is_floating()) {
            true => Ok(Transformed::new(self.round_again(part)?, true, TreeNodeRecursion::Jump)),
            false => Ok(Transformed::no(part)),
        };
        Ok(expr.transform_down(round)?.data)
    }

    /// Those of the operator's own columns, if it is no scan.
    pub fn of_operator(&self, operator: &LogicalPlan) -> Result<Vec<Subtype>> {
        let of_all = |exprs: &[Expr]| Vec::from_iter(exprs.iter().map(|expr| self.of(expr)));
        let width = operator.schema().fields().len();
        Ok(match operator {
            LogicalPlan::Projection(it) => of_all(&it.expr),
            LogicalPlan::Distinct(Distinct::On(it)) => of_all(&it.select_expr),
            LogicalPlan::Window(it) => [self.inputs[0].1.clone(), of_all(&it.window_expr)].concat(),
            LogicalPlan::Aggregate(it) => {
                let keys = grouping_set_to_exprlist(&it.group_expr)?;
                let mut keys = Vec::from_iter(keys.into_iter().map(|key| self.of(key)));
                // Grouping sets have one more column.
                keys.resize(width - it.aggr_expr.len(), Subtype::Plain);
                [keys, of_all(&it.aggr_expr)].concat()
            }
            LogicalPlan::Values(it) => {
                (0..width).map(|column| common(it.values.iter().map(|row| self.of(&row[column])))).collect()
            }
            LogicalPlan::Union(_) => {
                (0..width).map(|column| common(self.inputs.iter().map(|side| side.1[column]))).collect()
            }
            LogicalPlan::Unnest(it) => it.dependency_indices.iter().map(|&at| self.inputs[0].1[at]).collect(),
            LogicalPlan::Join(it) => it.schema.columns().iter().map(|column| find(self.inputs, column)).collect(),
            _ => self.inputs.first().map(|input| input.1.clone()).unwrap_or_default(),
        })
    }

    fn of(&self, expr: &Expr) -> Subtype {
        if self.is_rounded(expr) { Subtype::Rounded } else { padding::subtype_of(expr, self) }
    }

    /// That of a column or a scalar subquery.
    pub fn of_leaf(&self, expr: &Expr) -> Subtype {
        match expr {
            Expr::Column(column) => find(self.inputs, column),
            Expr::OuterReferenceColumn(_, column) => find(self.tables, column),
            Expr::ScalarSubquery(query) => self.of_subquery(&query.subquery).first().copied().unwrap_or_default(),
            _ => Subtype::Plain,
        }
    }

    pub fn of_subquery(&self, query: &Arc<LogicalPlan>) -> Vec<Subtype> {
        let found = self.subqueries.iter().find(|(known, _)| Arc::ptr_eq(known, query));
        found.into_iter().flat_map(|(_, subtypes)| subtypes).copied().map(settled).collect()
    }

    fn is_rounded(&self, expr: &Expr) -> bool {
        let is_cause = |part: &Expr| {
            Ok(matches!(part, Expr::ScalarFunction(it) if is_rounding(it.name()))
                || self.of_leaf(part) == Subtype::Rounded)
        };
        let origin = || typed(self.round_again(expr.clone())?, self.schema).map(|it| it.origin);
        match kept_argument(expr) {
            Some((_, value)) => self.is_rounded(value),
            None if self.hands_on_rounded(expr) => true,
            None => matches!(expr.exists(is_cause), Ok(true)) && matches!(origin(), Ok(Origin::Rounding)),
        }
    }

    /// Whether it is a column, a subquery, a list or an item that has rounded integers.
    fn hands_on_rounded(&self, expr: &Expr) -> bool {
        match expr {
            Expr::ScalarFunction(call) if call.name() == "make_array" => call.args.iter().any(|it| self.is_rounded(it)),
            Expr::ScalarFunction(call)
                if OF_LISTS.split(' ').any(|it| call.name().strip_prefix("array_") == Some(it)) =>
            {
                call.args.first().is_some_and(|list| self.is_rounded(list))
            }
            _ => self.of_leaf(expr) == Subtype::Rounded,
        }
    }

    /// Rounds each such integer again, which changes no value.
    fn round_again(&self, expr: Expr) -> Result<Expr> {
        let is_integer = |part: &Expr| part.get_type(self.schema).is_ok_and(|it| it.is_integer());
        let round = |part: Expr| match self.hands_on_rounded(&part) && is_integer(&part) {
            true => Ok(Transformed::yes(ScalarUDF::from(Rounding::new(floor())).call(vec![part]))),
            false => Ok(Transformed::no(part)),
        };
        Ok(expr.transform_up(round)?.data)
    }

    /// The predicates are not known yet, so a call of a rule set is told the subtypes of the columns that they can name.
    fn tell_rules(&self, mut part: Expr) -> Transformed<Expr> {
        let Expr::ScalarFunction(call) = &mut part else { return Transformed::no(part) };
        let Some(mut rules) = call.func.inner().downcast_ref::<RuleSetFunction>().cloned() else {
            return Transformed::no(part);
        };
        rules.scope.iter_mut().for_each(|column| column.subtype = find(self.tables, &column.source));
        call.func = Arc::new(rules.into());
        Transformed::yes(part)
    }
}

impl Columns {
    /// A column that has got another type, as in a `UNION` with floats, loses its subtype.
    pub fn new(schema: &DFSchemaRef, subtypes: &[Subtype]) -> Self {
        let fitting =
            schema.fields().iter().enumerate().map(|(at, field)| match (subtypes.get(at), field.data_type()) {
                (Some(Subtype::Rounded), own) if !item_type(own).is_integer() => Subtype::Plain,
                (Some(Subtype::Varchar | Subtype::Char(_)), own) if !item_type(own).is_string() => Subtype::Plain,
                (subtype, _) => subtype.copied().unwrap_or_default(),
            });
        Self(schema.clone(), fitting.collect())
    }
}

/// That of a `CASE` or a `UNION`. Among texts, PostgreSQL takes the first that has a type.
pub fn common(subtypes: impl IntoIterator<Item = Subtype>) -> Subtype {
    let both = |first, second| match (first, second) {
        _ if first == second => first,
        (_, Subtype::Rounded) => second,
        (Subtype::Char(_), _) | (Subtype::Untyped, Subtype::Char(_)) => Subtype::Char(None),
        (Subtype::Untyped, _) => second,
        _ => first,
    };
    settled(subtypes.into_iter().reduce(both).unwrap_or_default())
}

/// The name of one of the [`CALLS`], and the value whose type it gives. An alias or a mark has an empty name.
pub fn kept_argument(expr: &Expr) -> Option<(&str, &Expr)> {
    let (name, arguments) = match expr {
        Expr::Alias(it) => return Some(("", &it.expr)),
        Expr::ScalarFunction(it) if it.name() == FIRST => return Some(("", it.args.first()?)),
        Expr::AggregateFunction(it) => (it.func.name(), &it.params.args),
        Expr::WindowFunction(it) => (it.fun.name(), &it.params.args),
        _ => return None,
    };
    CALLS.split(' ').find(|known| *known == name).zip(arguments.first())
}

fn find(tables: &[Columns], column: &Column) -> Subtype {
    if tables.iter().flat_map(|it| &it.1).all(|it| *it == Subtype::Plain) {
        return Subtype::Plain;
    }
    let found = tables.iter().rev().find_map(|it| Some(it.1[it.0.maybe_index_of_column(column)?]));
    settled(found.unwrap_or_default())
}

/// A constant that nothing has given a type is a `text`.
fn settled(subtype: Subtype) -> Subtype {
    if subtype == Subtype::Untyped { Subtype::Plain } else { subtype }
}
