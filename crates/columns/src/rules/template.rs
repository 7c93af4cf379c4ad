//! A predicate apart from its numbers, such as the 500 in `channel = 'phone' AND amount > 500`.
//!
//! Rules mostly change in their numbers alone. Two versions of a rule set that differ in nothing else have one
//! [`RuleShape`], and each is a point among the rule sets of that shape.

use std::sync::Arc;

use arrow::datatypes::DataType;
use baton_expr::{Expr, ExprKind};
use datafusion_common::ScalarValue;

use crate::column::{constant_int, int_scalar};

/// A float holds every integer up to here, and its neighbours too.
pub const LARGEST_EXACT_INT: i64 = 1 << 52;

/// A predicate with a zero in place of each of its numbers.
#[derive(Debug, PartialEq)]
pub(crate) struct Template(Expr);

/// A rule set apart from its weights and the numbers in its predicates.
#[derive(Debug, PartialEq)]
pub struct RuleShape {
    pub(crate) ids: Vec<i64>,
    pub(crate) templates: Vec<Arc<Template>>,
    /// Whether the weights are floats.
    pub(crate) is_float: bool,
}

impl RuleShape {
    /// How many rules it has.
    pub fn rules(&self) -> usize {
        self.ids.len()
    }

    /// For each of its numbers, the position of the same number among those of an `earlier` shape. A rule is the same
    /// if its id and its template are.
    pub fn positions_in(&self, earlier: &Self) -> Vec<Option<usize>> {
        let mut end = earlier.rules();
        let starts = Vec::from_iter(earlier.templates.iter().map(|template| {
            end += template.numbers();
            end - template.numbers()
        }));
        let (mut weights, mut others) = (Vec::new(), Vec::new());
        for (id, template) in self.ids.iter().zip(&self.templates) {
            let rule = earlier.ids.binary_search(id).ok().filter(|&rule| earlier.templates[rule] == *template);
            weights.push(rule);
            others.extend((0..template.numbers()).map(|number| rule.map(|rule| starts[rule] + number)));
        }
        [weights, others].concat()
    }
}

impl Template {
    /// With the numbers, in order.
    pub fn of(predicate: &Expr) -> (Arc<Self>, Vec<f64>) {
        let (mut template, mut numbers) = (predicate.clone(), Vec::new());
        template.visit_mut(&mut |part| {
            if let Some(number) = number(part) {
                numbers.push(number);
                *part = Expr::literal(int_scalar(&part.data_type, 0).unwrap_or(0f64.into()));
            }
        });
        (Arc::new(Self(template)), numbers)
    }

    /// How many numbers it has.
    fn numbers(&self) -> usize {
        let mut count = 0;
        self.0.visit(&mut |part| count += usize::from(number(part).is_some()));
        count
    }

    pub fn expression(&self) -> &Expr {
        &self.0
    }

    /// The predicate over columns that have moved, with what `fill` gives in place of each number, in order.
    pub fn filled(
        &self,
        position: impl Fn(usize) -> usize,
        fill: &mut impl FnMut(&DataType) -> Option<Expr>,
    ) -> Option<Expr> {
        let (mut predicate, mut is_whole) = (self.0.renumbered(position), true);
        predicate.visit_mut(&mut |part| match number(part).map(|_| fill(&part.data_type)) {
            Some(Some(filling)) => *part = filling,
            Some(None) => is_whole = false,
            None => {}
        });
        is_whole.then_some(predicate)
    }
}

fn number(part: &Expr) -> Option<f64> {
    match &part.kind {
        ExprKind::Literal(value) if value.data_type() != part.data_type => None,
        ExprKind::Literal(ScalarValue::Float64(float)) => float.filter(|float| float.is_finite()),
        ExprKind::Literal(value) => {
            constant_int(value).filter(|int| int.unsigned_abs() <= LARGEST_EXACT_INT as u64).map(|int| int as f64)
        }
        _ => None,
    }
}
