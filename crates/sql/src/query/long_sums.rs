//! Keeps a long sum, such as one of a `CASE` for each of 500 trees, from taking quadratic time in DataFusion.
//!
//! To find the type of `a + b`, DataFusion writes out the name of `a`, and does so again at each level of a sum. The name
//! of an expression is its whole text, unless it has an alias. So every few terms, the sum so far gets one. Balancing the
//! sum would do too, but would change the order in which floating-point numbers are added.

use baton_protocol::Digest;
use datafusion_common::{DFSchema, Result};
use datafusion_expr::{
    Expr,
    planner::{ExprPlanner, PlannerResult, RawBinaryExpr},
};
use datafusion_sql::sqlparser::ast::BinaryOperator;

const TERMS_PER_ALIAS: usize = 4;
/// A sum with a shorter name is left as it is, and so are the messages that quote it.
const LEAST_NAME_BYTES: usize = 2000;

#[derive(Debug)]
pub struct LongSums;

impl ExprPlanner for LongSums {
    fn plan_binary_op(&self, mut sum: RawBinaryExpr, _: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        if matches!(sum.op, BinaryOperator::Plus | BinaryOperator::Minus)
            && terms(&sum.left).is_multiple_of(TERMS_PER_ALIAS)
        {
            let name = sum.left.schema_name().to_string();
            if name.len() >= LEAST_NAME_BYTES {
                // DataFusion tells aggregates apart by their names, so different sums must keep different names.
                sum.left = sum.left.alias(format!("sum_{:032x}", Digest::of(name.as_bytes()).0));
            }
        }
        Ok(PlannerResult::Original(sum))
    }
}

/// Since the last alias, which counts as one.
fn terms(sum: &Expr) -> usize {
    std::iter::successors(Some(sum), |sum| if let Expr::BinaryExpr(sum) = sum { Some(&sum.left) } else { None }).count()
}
