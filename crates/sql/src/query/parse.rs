//! Parsing, within bounds that keep every later pass off the end of its stack.

use std::ops::ControlFlow;

use datafusion_sql::sqlparser::{
    ast::{self, VisitMut},
    dialect::GenericDialect,
    parser::{Parser, ParserError},
    tokenizer::{Token, TokenWithSpan, Tokenizer},
};

use super::{
    Declarations, Survey,
    declarations::{Names, enclosed},
    exclusions::split_frames,
    folded,
    forms::restate_forms,
    ignored::{refuse_ignored_syntax, refuse_misleading_tokens},
    macros,
    params::bind_params,
    path_of,
    precedence::StandardPrecedence,
    reshaping::reshape,
    rewrite::rewrite,
    separate_path,
    slashes::announce_divisors,
    survey::MAX_DEPTH,
    wordings::{join_digits, reword},
};
use crate::sql_error::{Place, SqlError};

const MAX_SQL_BYTES: usize = 1 << 20;
/// Of parentheses and subqueries. Chains such as `a + b + c` are bounded by the [`Survey`].
const MAX_NESTING: usize = 100;
/// Of parentheses, brackets and braces together. It leaves room for calls and lists inside the deepest parentheses.
const MAX_OPEN: usize = 2 * MAX_NESTING + 4;
/// The parser counts a level for each operator that waits for its right side, and two for a subquery.
const MAX_RECURSION: usize = MAX_DEPTH + 2 * MAX_NESTING + 4;

/// A query whose syntax has been checked.
#[derive(Clone, Debug)]
pub struct Query {
    pub syntax: Box<ast::Query>,
    pub survey: Survey,
}

impl Query {
    pub fn parse(sql: &str, declared: &Declarations) -> Result<Self, Vec<SqlError>> {
        let mut syntax = parse(sql, "a query is one SELECT", Parser::parse_query)?;
        let survey = complete(&mut syntax, declared)?;
        Ok(Self { syntax, survey })
    }

    /// A query on its own, and what is asked of it.
    pub fn parse_question(sql: &str, declared: &Declarations) -> Result<(Self, super::Asked), Vec<SqlError>> {
        let hint = "a query is one SELECT, DESCRIBE or SUMMARIZE";
        let (mut syntax, asked) = parse(sql, hint, super::question::parse_question)?;
        let survey = complete(&mut syntax, declared)?;
        Ok((Self { syntax, survey }, asked))
    }
}

/// A rule's predicate, fit for DataFusion's planner.
pub fn parse_condition(sql: &str, declared: &Declarations) -> Result<(ast::Expr, Survey), Vec<SqlError>> {
    let mut syntax = parse(sql, "a predicate is one condition, as after WHERE", Parser::parse_expr)?;
    let survey = complete(&mut syntax, declared)?;
    rewrite(&mut syntax);
    Ok((syntax, survey))
}

/// The expression of one of the workflow's functions.
pub(super) fn parse_body(sql: &str, declared: &Declarations) -> Result<(ast::Expr, Survey), Vec<SqlError>> {
    let mut syntax = parse(sql, "a function is one expression, without SELECT", Parser::parse_expr)?;
    Survey::bound(&syntax)?;
    restate_forms(&mut syntax)?;
    let survey = Survey::of(&syntax, declared)?;
    refuse_ignored_syntax(&syntax)?;
    restore_names(&mut syntax);
    Ok((syntax, survey))
}

/// One of Baton's own texts.
pub(super) fn parse_template(sql: &str) -> ast::Expr {
    parse(sql, "", Parser::parse_expr).expect("it is an expression")
}

/// A type that a query has inside a text.
pub(super) fn parse_type(sql: &str) -> Option<ast::DataType> {
    parse(sql, "", Parser::parse_data_type).ok()
}

/// The same as a template, with these values in place of its names.
pub(super) fn fill(sql: &str, values: &[(&str, &ast::Expr)]) -> ast::Expr {
    enclosed(filled(parse_template(sql), values))
}

pub(super) fn fill_query(sql: &str, values: &[(&str, &ast::Expr)]) -> Box<ast::Query> {
    filled(parse(sql, "", Parser::parse_query).expect("it is a query"), values)
}

fn filled<T: VisitMut>(mut syntax: T, values: &[(&str, &ast::Expr)]) -> T {
    _ = syntax.visit(&mut Names(|path: &[ast::Ident]| {
        Ok(values.iter().find(|(name, _)| *name == folded(&path[0])).map(|(_, value)| enclosed((*value).clone())))
    }));
    syntax
}

/// Puts in the functions and the parameters, and checks the result.
fn complete(syntax: &mut (impl ast::Visit + ast::VisitMut), declared: &Declarations) -> Result<Survey, Vec<SqlError>> {
    Survey::bound(syntax)?;
    restate_forms(syntax)?;
    let mut survey = Survey::of(syntax, declared)?;
    if declared.expand(syntax)? | macros::expand(syntax)? | reshape(syntax)? {
        survey = Survey::of_expanded(syntax, declared)?;
    }
    bind_params(syntax, &declared.params)?;
    split_frames(syntax)?;
    refuse_ignored_syntax(syntax)?;
    restore_names(syntax);
    Ok(survey)
}

/// The parser takes `user` and a few other words for calls without parentheses. The survey has refused those that are
/// functions, such as `current_date`. The rest are names, and must be bound like any other.
fn restore_names(syntax: &mut impl ast::VisitMut) {
    _ = ast::visit_expressions_mut(syntax, |expr| {
        match expr {
            ast::Expr::Function(ast::Function { name, args: ast::FunctionArguments::None, .. })
                if let [ast::ObjectNamePart::Identifier(name)] = &name.0[..] =>
            {
                *expr = ast::Expr::Identifier(name.clone());
            }
            // So `user.id` was no dotted name.
            ast::Expr::CompoundFieldAccess { root, access_chain }
                if path_of(root).is_some()
                    && access_chain
                        .iter()
                        .all(|step| matches!(step, ast::AccessExpr::Dot(ast::Expr::Identifier(_)))) =>
            {
                separate_path(expr);
            }
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
}

/// With functions, a short text can make as deep a tree as one of this length.
pub const EXPANDED_BYTES: usize = 32 << 10;

/// Runs `work` with room for the deepest tree that so many bytes of SQL can make. Unused stack costs no memory.
pub fn with_stack_for<T>(sql_bytes: usize, work: impl FnOnce() -> T) -> T {
    // In `+++x` each byte is a level, and one that takes more than most.
    let bytes = (512 << 10) + (sql_bytes.min(32 << 10) * (8 << 10)).max(sql_bytes.min(MAX_RECURSION) * (16 << 10));
    stacker::maybe_grow(bytes, bytes, work)
}

fn parse<T>(
    sql: &str,
    hint: &str,
    rule: impl FnOnce(&mut Parser<'static>) -> Result<T, ParserError>,
) -> Result<T, Vec<SqlError>> {
    if sql.len() > MAX_SQL_BYTES {
        return Err(vec![SqlError::too_large()]);
    }
    let syntax = |error| vec![syntax_sql_error(error, hint)];
    let mut tokens =
        Tokenizer::new(&GenericDialect, sql).tokenize_with_location().map_err(|error| syntax(error.into()))?;
    join_digits(&mut tokens);
    if most_open(&tokens) > MAX_OPEN || most_brackets_in_a_row(&tokens) > MAX_NESTING {
        return Err(vec![SqlError::too_large()]);
    }
    let tokens = refuse_misleading_tokens(sql, &tokens).and_then(|()| reword(tokens)).map_err(|error| vec![error])?;
    let mut tokens = announce_divisors(tokens);
    super::asof::announce_asof(&mut tokens);
    let mut parser =
        Parser::new(&StandardPrecedence).with_recursion_limit(MAX_RECURSION).with_tokens_with_locations(tokens);
    let parsed = rule(&mut parser).map_err(syntax)?;
    while parser.consume_token(&Token::SemiColon) {}
    match parser.peek_token() {
        next if next.token == Token::EOF => Ok(parsed),
        next => parser.expected("the end", next).map_err(syntax),
    }
}

fn most_open(tokens: &[TokenWithSpan]) -> usize {
    let (mut open, mut most) = (0usize, 0);
    for token in tokens {
        match token.token {
            Token::LParen | Token::LBracket | Token::LBrace => open += 1,
            Token::RParen | Token::RBracket | Token::RBrace => open = open.saturating_sub(1),
            _ => {}
        }
        most = most.max(open);
    }
    most
}

/// `x[1][1]...` and `INT[][]...` nest without the parser's counting it.
fn most_brackets_in_a_row(tokens: &[TokenWithSpan]) -> usize {
    let (mut rows, mut most, mut last_closed) = (vec![], 0, 0);
    for token in tokens.iter().filter(|token| !matches!(token.token, Token::Whitespace(_))) {
        if token.token == Token::LBracket {
            rows.push(last_closed + 1);
        }
        last_closed = if token.token == Token::RBracket { rows.pop().unwrap_or(0) } else { 0 };
        most = most.max(last_closed);
    }
    most
}

fn syntax_sql_error(error: ParserError, hint: &str) -> SqlError {
    let (ParserError::ParserError(message) | ParserError::TokenizerError(message)) = error else {
        return SqlError::too_large();
    };
    // The parser gives its position only as text.
    let located = message.rsplit_once(" at Line: ").and_then(|(cause, position)| {
        let (line, column) = position.split_once(", Column: ")?;
        Some((cause, Place::At(line.parse().ok()?, column.parse().ok()?)))
    });
    let (cause, place) = located.unwrap_or((&message, Place::End));
    let unknown = cause.strip_prefix("No infix parser for token").map(|token| token.split('"').nth(1).unwrap_or(token));
    let cause = unknown.map_or(cause.into(), |word| format!("there is no operator {}", word.trim()));
    let cause =
        cause.replace("Expected: ", "expected ").replace("found: EOF", "found the end").replace("found: ", "found ");
    let hint = format!("look for a misspelt keyword, or a missing comma, quote or parenthesis; {hint}");
    SqlError { place, ..SqlError::new(format!("bad SQL: {cause}"), hint) }
}
