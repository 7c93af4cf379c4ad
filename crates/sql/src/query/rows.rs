//! Lets a row such as `(a + 1, b)` begin with any expression.
//!
//! DataFusion takes a row only if it begins with a name or a constant, and `IN (SELECT ...)` takes no other form of one.
//! So each row gets a placeholder in front, which is dropped as the row is planned. The query's own are variables by then.

use datafusion_common::Result;
use datafusion_expr::{
    Expr,
    planner::{ExprPlanner, PlannerResult},
};
use datafusion_sql::sqlparser::ast;

pub fn pad_row(fields: &mut Vec<ast::Expr>) {
    fields.insert(0, ast::Expr::value(ast::Value::Placeholder("$1".into())));
}

#[derive(Debug)]
pub struct PaddedRows;

impl ExprPlanner for PaddedRows {
    fn plan_struct_literal(&self, mut fields: Vec<Expr>, _: bool) -> Result<PlannerResult<Vec<Expr>>> {
        if let Some(Expr::Placeholder(_)) = fields.first() {
            fields.remove(0);
        }
        Ok(PlannerResult::Original(fields))
    }
}
