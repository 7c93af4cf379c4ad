//! A text between quotes takes the type of the values beside it, as in `coalesce(closed, '9999-12-31')`.
//!
//! DataFusion's planner would take it for a `VARCHAR`, and refuse the query before its types are chosen. So the planner
//! is shown a call that has no type.

use arrow::datatypes::DataType;
use datafusion_expr::binary::type_union_coercion;
use datafusion_sql::sqlparser::ast;

use super::operand::Operand;
use crate::query::{argument, bare, call, folded_path, quoted, take};

/// The name of that call.
pub const UNTYPED: &str = "untyped text";

/// Hides the constant texts among the results of a `CASE` or a `coalesce`, if another result can give them a type.
pub fn hide_texts(expr: &mut ast::Expr) {
    use ast::{FunctionArg::Unnamed, FunctionArgExpr::Expr};
    let results: Vec<_> = match expr {
        ast::Expr::Case { conditions, else_result, .. } => {
            conditions.iter_mut().map(|arm| &mut arm.result).chain(else_result.as_deref_mut()).collect()
        }
        ast::Expr::Function(ast::Function { name, args: ast::FunctionArguments::List(list), .. })
            if matches!(&*folded_path(name), "coalesce" | "nvl" | "ifnull") =>
        {
            list.args.iter_mut().filter_map(|it| if let Unnamed(Expr(it)) = it { Some(it) } else { None }).collect()
        }
        _ => return,
    };
    fn constant(expr: &ast::Expr) -> Option<&ast::Value> {
        if let ast::Expr::Value(it) = bare(expr) { Some(&it.value) } else { None }
    }
    let (texts, others): (Vec<_>, Vec<_>) =
        results.into_iter().partition(|it| matches!(constant(it), Some(ast::Value::SingleQuotedString(_))));
    if others.iter().any(|it| constant(it) != Some(&ast::Value::Null)) {
        texts.into_iter().for_each(|text| *text = call(quoted(UNTYPED), vec![argument(take(text))]));
    }
}

/// Casts the constant texts among booleans, dates or times to those.
pub(super) fn read_texts(values: &mut [&mut Operand]) {
    let mut types = values.iter().map(|value| &value.data_type);
    let Some(beside) = types.find(|it| it.is_temporal() || **it == DataType::Boolean).cloned() else { return };
    let others = values.iter().filter(|value| value.text().is_none()).map(|value| &value.data_type);
    let wanted = others.chain([&DataType::Utf8]).fold(beside, |a, b| type_union_coercion(&a, b).unwrap_or(a));
    values.iter_mut().filter(|value| value.text().is_some()).for_each(|text| text.cast(wanted.clone()));
}
