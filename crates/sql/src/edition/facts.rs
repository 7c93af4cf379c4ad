//! What a whole workflow or rule computes with. It decides which type a constant has got, where the text does not say.

use arrow::datatypes::DataType::*;
use baton_plan::{Expr, ExprKind, Graph, Relation};
use datafusion_expr::Operator;

use super::typed::{is_comparison, was_integer};
use crate::{
    algebra::expr::constant_of,
    types::{has_local_zone, has_places, is_quotient, with_leaves},
};

#[derive(Clone, Copy, Default)]
pub struct Facts {
    /// Whether any value is a decimal or a `FLOAT`, beside which a constant gets another type.
    pub retypes_constants: bool,
    /// Whether a constant is a decimal fraction or a `FLOAT`, other than as a side of a comparison.
    pub has_retyped_constant: bool,
    /// Whether a decimal is made of integers and such constants alone.
    pub computes_with_constants: bool,
    pub multiplies_decimals: bool,
    /// Among the decimals that were no integers.
    pub fewest_places: Option<i8>,
    pub has_nullif_of_float: bool,
    pub has_float_constant: bool,
    /// Whether a `FLOAT` becomes a `DOUBLE`.
    pub widens_float: bool,
    /// Whether a decimal with the places of a quotient does.
    pub widens_quotient: bool,
    /// Whether any decimal becomes a float.
    pub floats_decimal: bool,
    /// Whether a timestamp has another zone than UTC.
    pub has_local_zone: bool,
    /// Whether the text at hand is a function's body, in which a name may stand for a constant.
    pub is_in_function: bool,
}

impl Facts {
    pub fn of_graph(graph: &Graph) -> Self {
        let mut facts = Self::default();
        for node in &graph.nodes {
            node.relation.exprs().into_iter().for_each(|expr| facts.add(expr, false));
            if let Relation::Values(rows) = &node.relation {
                rows.iter().flatten().for_each(|value| facts.add(&Expr::literal(value.clone()), false));
            }
            if let Relation::Values(_) | Relation::Union(_) = node.relation {
                node.schema.fields().iter().for_each(|it| facts.add(&Expr::column(0, it.data_type().clone()), false));
            }
        }
        facts
    }

    pub fn of_expr(expr: &Expr) -> Self {
        let mut facts = Self::default();
        facts.add(expr, false);
        facts
    }

    fn add(&mut self, expr: &Expr, is_compared: bool) {
        let own = &expr.data_type;
        self.retypes_constants |= own.is_decimal() || *own == Float32;
        self.has_local_zone |= with_leaves(own, |it| if has_local_zone(it) { Null } else { it.clone() }) != *own;
        if let (&Decimal128(_, places) | &Decimal256(_, places), false) = (own, is_whole(expr)) {
            self.fewest_places = Some(self.fewest_places.map_or(places, |known| known.min(places)));
        }
        match &expr.kind {
            ExprKind::InList(value, _) => self.has_float_constant |= value.data_type == Float32,
            ExprKind::Literal(_) => {
                self.has_float_constant |= *own == Float32;
                self.has_retyped_constant |= !is_compared && !is_whole(expr) && (has_places(own) || *own == Float32);
            }
            ExprKind::Cast(value) if own.is_floating() => {
                self.widens_float |= value.data_type == Float32;
                self.widens_quotient |= is_quotient(&value.data_type);
                self.floats_decimal |= value.data_type.is_decimal();
            }
            ExprKind::Binary(Operator::Multiply, ..) => self.multiplies_decimals |= own.is_decimal(),
            ExprKind::Function(it, _) => self.has_nullif_of_float |= it.name() == "nullif" && *own == Float32,
            _ => {}
        }
        self.computes_with_constants |=
            has_places(own) && constant_of(expr).is_none() && !is_whole(expr) && is_of_constants(expr);
        let compares = matches!(expr.kind, ExprKind::Binary(operator, ..) if is_comparison(operator));
        expr.children().into_iter().for_each(|operand| self.add(operand, compares));
    }
}

/// Whether it is NULL or an integer, in whatever type.
fn is_whole(expr: &Expr) -> bool {
    match &expr.kind {
        ExprKind::Literal(known) => known.is_null() || was_integer(known),
        ExprKind::Cast(value) => value.data_type.is_integer(),
        _ => false,
    }
}

fn is_of_constants(decimal: &Expr) -> bool {
    let terms = Vec::from_iter(decimal.children().into_iter().filter(|it| it.data_type.is_decimal()));
    constant_of(decimal).is_some() || is_whole(decimal) || !terms.is_empty() && terms.into_iter().all(is_of_constants)
}
