//! Reads the predicates of rule sets while a run goes on.

use std::{collections::BTreeSet, ops::ControlFlow, sync::Arc};

use arrow::datatypes::{DataType, Field, Schema};
use baton_plan::{EvalError, Expr, PredicateParser, ScopeColumn};
use datafusion_common::DFSchema;
use datafusion_sql::sqlparser::{
    ast::{self, Ident, visit_expressions_mut},
    dialect::GenericDialect,
    keywords::Keyword,
    tokenizer::{Token, Tokenizer},
};

use crate::{
    algebra::{Column, expr::cast},
    lower,
    query::{Binder, folded, parse_condition, with_stack_for},
    sql_error::SqlError,
    types::type_name,
};

/// See `is_simple`.
const MAX_SIMPLE_BYTES: usize = 512;
const MAX_SIMPLE_AMBIGUITIES: usize = 4;

/// Reads a predicate exactly as the same words would be read after `WHERE`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Predicates;

impl PredicateParser for Predicates {
    /// Whether `text` is sure to be compiled in little time and memory: it is short, and only computes with columns and
    /// constants, by operators and a few functions. This lists what is known to be harmless, so whatever it overlooks is
    /// merely not simple.
    fn is_simple(&self, text: &str, scope: &[ScopeColumn]) -> bool {
        use Keyword::{AND, BETWEEN, FALSE, ILIKE, IN, IS, LIKE, NOT, NULL, NoKeyword, OR, TRUE};
        if text.len() > MAX_SIMPLE_BYTES {
            return false;
        }
        let Ok(tokens) = Tokenizer::new(&GenericDialect, text).tokenize() else { return false };
        // At each of these tokens the parser may try two readings of the rest, or an operand may be copied.
        let (mut ambiguities, mut follows_name) = (0, false);
        let mut tokens = tokens.iter().filter(|token| !matches!(token, Token::Whitespace(_))).peekable();
        while let Some(token) = tokens.next() {
            let mut is_name = false;
            match token {
                Token::Word(word) if is_simple_function(&word.value) && tokens.peek() == Some(&&Token::LParen) => {}
                Token::Word(word) => match word.keyword {
                    AND | OR | IS | IN | LIKE | ILIKE | NULL | TRUE | FALSE => {}
                    NOT | BETWEEN => ambiguities += 1,
                    NoKeyword => is_name = true,
                    _ if scope.iter().any(|column| column.name.eq_ignore_ascii_case(&word.value)) => {
                        (is_name, ambiguities) = (true, ambiguities + 1);
                    }
                    _ => return false,
                },
                Token::LParen if !follows_name => ambiguities += 1,
                Token::Number(..) | Token::SingleQuotedString(_) | Token::RParen | Token::Comma | Token::Period => {}
                Token::Eq | Token::Neq | Token::Lt | Token::LtEq | Token::Gt | Token::GtEq => {}
                Token::Plus | Token::Minus | Token::Mul | Token::Div | Token::Mod => {}
                _ => return false,
            }
            follows_name = is_name;
        }
        ambiguities <= MAX_SIMPLE_AMBIGUITIES
    }

    fn parse(&self, text: &str, scope: &Arc<[ScopeColumn]>) -> Result<Expr, EvalError> {
        with_stack_for(text.len(), || predicate(text, scope)).map_err(|sql_error| {
            let shown: String = text.chars().take(200).collect();
            EvalError::Invalid(format!("bad predicate `{shown}`: {} ({})", sql_error.cause, sql_error.hint))
        })
    }
}

/// Of constants, these give a result that is hardly larger than their arguments, in one pass.
fn is_simple_function(name: &str) -> bool {
    let names =
        "lower upper length char_length character_length strpos contains starts_with ends_with left right substr";
    names.split(' ').any(|known| known.eq_ignore_ascii_case(name))
}

fn predicate(text: &str, scope: &[ScopeColumn]) -> Result<Expr, SqlError> {
    let (mut syntax, survey) = parse_condition(text).map_err(|mut sql_errors| sql_errors.swap_remove(0))?;
    if survey.has_query || !survey.rule_sets.is_empty() || !survey.variables.is_empty() {
        let cause = "a predicate cannot hold a subquery, a rule set, `$iteration` or `$last`";
        return Err(SqlError::new(cause, "compute that in a step, and name its column"));
    }
    // DataFusion sees only the columns that are named, so a wide `FROM` costs nothing.
    let name_of = |position: usize| match &scope[position] {
        ScopeColumn { table: Some(table), name, .. } => format!("{table}.{name}"),
        ScopeColumn { name, .. } => name.clone(),
    };
    let mut named = BTreeSet::new();
    let resolved = visit_expressions_mut(&mut syntax, |expr| {
        let position = match expr {
            ast::Expr::Identifier(name) => resolve(std::slice::from_ref(name), scope),
            ast::Expr::CompoundIdentifier(path) => resolve(path, scope),
            _ => return ControlFlow::Continue(()),
        };
        let position = position.map_or_else(ControlFlow::Break, ControlFlow::Continue)?;
        named.insert(position);
        *expr = ast::Expr::Identifier(Ident::with_quote('"', name_of(position)));
        ControlFlow::Continue(())
    });
    resolved.break_value().map_or(Ok(()), Err)?;
    let column = |&id: &usize| Column {
        id,
        name: name_of(id).into(),
        data_type: scope[id].data_type.clone(),
        is_of_domain: false,
    };
    let columns: Vec<_> = named.iter().map(column).collect();
    let fields: Vec<_> =
        columns.iter().map(|column| Field::new(&*column.name, column.data_type.clone(), true)).collect();
    let schema = Arc::new(DFSchema::try_from(Schema::new(fields))?);
    let condition = lower::expression(&Binder::default().expression(syntax, &schema)?, schema, columns)?;
    condition.check_size()?;
    match &condition.data_type {
        DataType::Boolean | DataType::Null => Ok(cast(condition, &DataType::Boolean)),
        other => {
            Err(SqlError::new(format!("it is a {}, not a condition", type_name(other)), "compare it with something"))
        }
    }
}

fn resolve(path: &[Ident], scope: &[ScopeColumn]) -> Result<usize, SqlError> {
    let mut parts: Vec<_> = path.iter().map(folded).collect();
    let written = parts.join(".");
    let name = parts.pop().unwrap_or_default();
    let table = (!parts.is_empty()).then(|| parts.join("."));
    // A `USING` column is in the scope once for each side, and once without a table.
    if let Some(exact) = scope.iter().position(|column| column.name == name && column.table == table) {
        return Ok(exact);
    }
    let mut candidates = (0..scope.len()).filter(|&at| table.is_none() && scope[at].name == name);
    match (candidates.next(), candidates.next()) {
        (Some(only), None) => Ok(only),
        (Some(_), Some(_)) => {
            Err(SqlError::new(format!("`{name}` could mean more than one column"), "put its table's name before it"))
        }
        (None, _) => Err(SqlError::unknown_column(&written, &name, scope.iter().map(|column| column.name.as_str()))),
    }
}
