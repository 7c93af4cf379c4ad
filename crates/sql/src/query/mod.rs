//! From SQL text to DataFusion's logical plan: [`parse`], [`survey`], bind the [`names`], [`rewrite`], [`bind`] the types.

mod aggregates;
mod asof;
mod bind;
mod calls;
mod clocks;
mod composites;
mod declarations;
mod epochs;
mod exclusions;
mod forms;
mod frames;
mod functions;
mod group_keys;
mod ignored;
mod lambdas;
mod long_numbers;
mod long_sums;
mod macros;
mod map_keys;
mod meaning;
mod names;
mod overloads;
mod params;
mod parse;
mod parts;
mod precedence;
mod predict;
mod question;
mod relations;
mod reshaping;
mod rewrite;
mod rounding;
mod rows;
mod series;
mod slashes;
mod steady;
mod survey;
mod texts_for_times;
mod time_units;
mod times_of_day;
mod typing;
mod wordings;
mod written_types;

pub use asof::asof_condition;
pub use bind::Binder;
pub use clocks::has_zone;
pub use composites::{Composite, DESCENDING, NULLS_FIRST, between};
pub use declarations::{Declarations, FunctionText};
pub use exclusions::LEAST_STEP;
pub use functions::{FIRST, RuleSetFunction, options, own_function, scalar_function};
pub use lambdas::Lambda;
pub use long_numbers::from_digits;
pub use names::{SetOperation, meant, meant_or_folded, path_of, separate_path, with_fields};
pub use parse::{EXPANDED_BYTES, Query, parse_condition, with_stack_for};
pub use question::Asked;
pub use rounding::is_rounding;
pub use slashes::Slash;
pub use survey::{Mention, Survey};
pub use time_units::ToTimestamp;
pub use typing::zones;
pub use written_types::is_written_in_full;

use datafusion_sql::sqlparser::ast::{self, Ident, ObjectName};

/// A name as DataFusion compares it: in lower case, unless it is quoted.
pub fn folded(ident: &Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_ascii_lowercase() }
}

pub fn folded_path(name: &ObjectName) -> String {
    name.0.iter().map(|part| part.as_ident().map_or_else(|| part.to_string(), folded)).collect::<Vec<_>>().join(".")
}

/// A name that is not to be folded.
pub fn quoted(name: &str) -> Ident {
    Ident::with_quote('"', name)
}

/// An expression without the parentheses around it.
pub fn bare(expr: &ast::Expr) -> &ast::Expr {
    if let ast::Expr::Nested(inner) = expr { bare(inner) } else { expr }
}

/// The call `name(arguments)`.
fn call(name: Ident, arguments: Vec<ast::FunctionArg>) -> ast::Expr {
    let list = ast::FunctionArgumentList { duplicate_treatment: None, args: arguments, clauses: vec![] };
    ast::Expr::Function(ast::Function {
        name: vec![name].into(),
        uses_odbc_syntax: false,
        parameters: ast::FunctionArguments::None,
        args: ast::FunctionArguments::List(list),
        within_group: vec![],
        filter: None,
        null_treatment: None,
        over: None,
    })
}

fn argument(value: ast::Expr) -> ast::FunctionArg {
    ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(value))
}

/// A call's arguments, if each is only an expression.
fn values_of(function: &ast::Function) -> Option<Vec<&ast::Expr>> {
    let ast::FunctionArguments::List(list) = &function.args else { return None };
    let values = list.args.iter().map(|written| match written {
        ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(value)) => Some(value),
        _ => None,
    });
    values.collect()
}

/// The text that a constant is.
fn text_of(expr: &ast::Expr) -> Option<&str> {
    match bare(expr) {
        ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::SingleQuotedString(text), .. }) => Some(text),
        _ => None,
    }
}

fn number(value: usize) -> ast::Expr {
    ast::Expr::value(ast::Value::Number(value.to_string(), false))
}

/// Takes an expression out of the tree, to put something in its place.
fn take(expr: &mut ast::Expr) -> ast::Expr {
    std::mem::replace(expr, ast::Expr::value(ast::Value::Null))
}
