//! Refuses the syntax that the parser accepts and DataFusion's planner would silently ignore.
//!
//! The parser reads the union of many dialects. Each structure is taken apart here without `..`, so a clause that a new
//! release of the parser adds does not compile until someone has decided whether it is accepted. A field that is bound
//! to `_` is one that the planner either follows or refuses.

use std::ops::ControlFlow;

use datafusion_sql::sqlparser::{
    ast::{self, Spanned, Visit, Visitor},
    dialect::GenericDialect,
    keywords::Keyword,
    tokenizer::{Span, Token, TokenWithSpan, Tokenizer},
};

use super::{folded_path, functions::REGISTRY};
use crate::sql_error::SqlError;

/// The bits in the significand of a `FLOAT`. The planner takes every `FLOAT(n)` for one.
const FLOAT_BITS: u64 = 24;

type Checked = ControlFlow<SqlError>;

/// The tree must have passed the [`Survey`](super::Survey), which bounds its depth.
pub fn refuse_ignored_syntax(syntax: &impl Visit) -> Result<(), Vec<SqlError>> {
    syntax.visit(&mut Checker).break_value().map_or(Ok(()), |error| Err(vec![error]))
}

/// Refuses the text that is read as something else than it seems to be. `tokens` are those of `sql`.
pub fn refuse_misleading_tokens(sql: &str, tokens: &[TokenWithSpan]) -> Result<(), SqlError> {
    // `1k` would be the number 1 with the name `k`.
    for pair in tokens.windows(2) {
        if let (Token::Number(digits, _), Token::Word(word)) = (&pair[0].token, &pair[1].token)
            && word.keyword == Keyword::NoKeyword
            && word.quote_style.is_none()
        {
            let hint = "write only digits, or put a space before a name";
            return Err(SqlError::new(format!("`{digits}{word}` is not a number"), hint).at(pair[0].span));
        }
    }
    // As in MySQL, the tokenizer takes the inside of such a comment for SQL.
    if sql.contains("/*!") {
        let counts = |token: &&Token| !matches!(token, Token::Whitespace(_));
        let count = |sql: &str| Tokenizer::new(&GenericDialect, sql).tokenize().iter().flatten().filter(counts).count();
        if count(&sql.replace("/*!", "/* ")) != count(sql) {
            return Err(SqlError::unsupported("a comment that begins with `/*!`"));
        }
    }
    refuse_trim_with_side_and_comma(tokens)
}

/// The parser drops the side from `trim(LEADING text, characters)`.
fn refuse_trim_with_side_and_comma(tokens: &[TokenWithSpan]) -> Result<(), SqlError> {
    // For each open bracket, whether it follows `trim` and begins with a side.
    let mut has_side = vec![];
    let mut last_two = [&Token::EOF; 2];
    for TokenWithSpan { token, span } in tokens.iter().filter(|it| !matches!(it.token, Token::Whitespace(_))) {
        match (last_two, token) {
            (_, Token::LParen | Token::LBracket | Token::LBrace) => has_side.push(false),
            (_, Token::RParen | Token::RBracket | Token::RBrace) => _ = has_side.pop(),
            ([Token::Word(name), Token::LParen], Token::Word(side))
                if name.keyword == Keyword::TRIM && matches!(side.keyword, Keyword::LEADING | Keyword::TRAILING) =>
            {
                has_side.pop();
                has_side.push(true);
            }
            (_, Token::Comma) if has_side.last() == Some(&true) => {
                let cause = "`trim` with LEADING or TRAILING and a comma is not supported";
                return Err(SqlError::new(cause, "use `ltrim` or `rtrim`").at(*span));
            }
            _ => {}
        }
        last_two = [last_two[1], token];
    }
    Ok(())
}

/// Refuses the first of `clauses` that is there. A span takes time in proportion to its tree, so it is found only then.
fn refuse<const N: usize>(clauses: [(bool, &str); N], span: impl FnOnce() -> Span) -> Checked {
    match clauses.into_iter().find(|(is_there, _)| *is_there) {
        Some((_, clause)) => ControlFlow::Break(SqlError::unsupported(clause).at(span())),
        None => ControlFlow::Continue(()),
    }
}

struct Checker;

impl Visitor for Checker {
    type Break = SqlError;

    fn pre_visit_query(&mut self, query: &ast::Query) -> Checked {
        use ast::LimitClause::{LimitOffset, OffsetCommaLimit};
        let ast::Query {
            with,
            body: _,
            order_by: _,
            limit_clause,
            fetch,
            locks,
            for_clause,
            settings,
            format_clause,
            pipe_operators,
        } = query;
        for cte in with.iter().flat_map(|with| &with.cte_tables) {
            let ast::Cte { alias, query: _, from, materialized: _, closing_paren_token: _ } = cte;
            refuse([(from.is_some(), "FROM after a WITH query")], || alias.name.span)?;
            check_alias(alias)?;
        }
        let (has_limit, has_limit_by) = match limit_clause {
            Some(LimitOffset { limit, offset: _, limit_by }) => (limit.is_some(), !limit_by.is_empty()),
            Some(OffsetCommaLimit { offset: _, limit: _ }) => (true, false),
            None => (false, false),
        };
        let clauses = [
            (has_limit_by, "LIMIT ... BY"),
            (has_limit && fetch.is_some(), "LIMIT together with FETCH"),
            (fetch.as_ref().is_some_and(|it| it.with_ties || it.percent), "FETCH with PERCENT or WITH TIES"),
            (!locks.is_empty() || for_clause.is_some(), "a FOR clause"),
            (settings.is_some(), "SETTINGS"),
            (format_clause.is_some(), "FORMAT"),
            // The planner follows pipes, but `super::names` does not bind the names in their clauses.
            (!pipe_operators.is_empty(), "the pipe operator `|>`"),
        ];
        refuse(clauses, || query.span())
    }

    fn pre_visit_select(&mut self, select: &ast::Select) -> Checked {
        let ast::Select {
            select_token,
            optimizer_hints: _,
            distinct: _,
            select_modifiers,
            top,
            top_before_distinct: _,
            projection,
            exclude,
            into,
            from,
            lateral_views,
            prewhere,
            selection: _,
            connect_by,
            group_by: ast::GroupByExpr::Expressions(_, modifiers) | ast::GroupByExpr::All(modifiers),
            cluster_by,
            distribute_by,
            sort_by,
            having: _,
            named_window: _,
            qualify: _,
            window_before_qualify: _,
            value_table_mode,
            flavor: _,
        } = select;
        let clauses = [
            (select_modifiers.is_some() || value_table_mode.is_some(), "this modifier of SELECT"),
            (top.is_some(), "SELECT TOP"),
            (exclude.is_some(), "EXCLUDE without `*`"),
            (into.is_some(), "SELECT INTO"),
            (!lateral_views.is_empty(), "LATERAL VIEW"),
            (prewhere.is_some(), "PREWHERE"),
            (!connect_by.is_empty(), "CONNECT BY"),
            (!modifiers.is_empty(), "GROUP BY ... WITH"),
            (!cluster_by.is_empty(), "CLUSTER BY"),
            (!distribute_by.is_empty(), "DISTRIBUTE BY"),
            (!sort_by.is_empty(), "SORT BY"),
        ];
        refuse(clauses, || select_token.0.span)?;
        projection.iter().try_for_each(check_item)?;
        from.iter().flat_map(|tables| &tables.joins).try_for_each(check_join)
    }

    fn pre_visit_table_factor(&mut self, table: &ast::TableFactor) -> Checked {
        use ast::TableFactor::*;
        let alias = match table {
            // Samples have become subqueries, and the survey has refused table functions.
            Table {
                name,
                alias,
                args,
                with_hints,
                version,
                with_ordinality,
                partitions,
                json_path,
                sample: _,
                index_hints,
            } => {
                let clauses = [
                    (args.as_ref().is_some_and(|args| args.settings.is_some()), "SETTINGS"),
                    (!with_hints.is_empty() || !index_hints.is_empty(), "a table hint"),
                    (version.is_some(), "a version of a table"),
                    (*with_ordinality, "WITH ORDINALITY"),
                    (!partitions.is_empty(), "PARTITION after a table"),
                    (json_path.is_some(), "a path into a table"),
                ];
                refuse(clauses, || name.span())?;
                alias
            }
            NestedJoin { table_with_joins, alias } => {
                table_with_joins.joins.iter().try_for_each(check_join)?;
                alias
            }
            Derived { lateral: _, subquery: _, alias, sample: _ }
            | UNNEST { alias, array_exprs: _, with_offset: _, with_offset_alias: _, with_ordinality: _ } => alias,
            _ => return refuse([(true, "this kind of table")], || table.span()),
        };
        alias.iter().try_for_each(check_alias)
    }

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> Checked {
        use ast::{ExactNumberInfo::Precision, Expr::*};
        match expr {
            Function(function) => check_call(function),
            Cast { kind: _, expr: _, data_type: ast::DataType::Float(Precision(bits)), format: _ } => {
                refuse([(*bits > FLOAT_BITS, "FLOAT(n) as a name for DOUBLE")], || expr.span())
            }
            Trim { trim_where: _, trim_what: _, expr: _, trim_characters: Some(characters) } => {
                refuse([(characters.len() > 1, "a third argument of `trim`")], || expr.span())
            }
            // PostgreSQL and DuckDB cut the fraction off, which its writer has hardly meant.
            Interval(ast::Interval { value, leading_field: Some(unit), .. })
                if !unit.to_string().contains("SECOND")
                    && let Ok(amount) = value.to_string().replace('\'', "").trim().parse::<f64>()
                    && amount.fract() != 0.0 =>
            {
                let hint = "put the unit between the quotes, as in INTERVAL '1.5 hours'";
                ControlFlow::Break(
                    SqlError::new(format!("the number before {unit} must be whole"), hint).at(expr.span()),
                )
            }
            Collate { .. } => {
                let hint = "compare `lower(text)` or `strip_accents(text)`";
                ControlFlow::Break(SqlError::new("COLLATE is not supported", hint).at(expr.span()))
            }
            // The planner would take the number for a constant.
            Rollup(sets) | Cube(sets) | GroupingSets(sets) => {
                let is_number =
                    |key: &ast::Expr| matches!(key, Value(it) if matches!(it.value, ast::Value::Number(..)));
                refuse([(sets.iter().flatten().any(is_number), "a position in a grouping set")], || expr.span())
            }
            _ => ControlFlow::Continue(()),
        }
    }
}

fn check_alias(alias: &ast::TableAlias) -> Checked {
    let ast::TableAlias { explicit: _, name, columns, at } = alias;
    let has_types = columns.iter().any(|ast::TableAliasColumnDef { name: _, data_type }| data_type.is_some());
    refuse([(has_types, "a type in a table's alias"), (at.is_some(), "AT in a table's alias")], || name.span)
}

fn check_item(item: &ast::SelectItem) -> Checked {
    use ast::SelectItem::{QualifiedWildcard, Wildcard};
    // After a name that is also a keyword, `ISNULL` is left as it is, and would select that column.
    if let ast::SelectItem::ExprWithAlias { expr: _, alias } = item
        && alias.quote_style.is_none()
        && ["isnull", "notnull"].contains(&&*super::folded(alias))
    {
        let hint = "write IS NULL or IS NOT NULL, or put the name between double quotes";
        return ControlFlow::Break(SqlError::new(format!("`{alias}` may be a name or a test"), hint).at(alias.span));
    }
    let (Wildcard(options) | QualifiedWildcard(_, options)) = item else { return ControlFlow::Continue(()) };
    let ast::WildcardAdditionalOptions {
        wildcard_token,
        opt_ilike,
        opt_exclude: _,
        opt_except: _,
        opt_replace: _,
        opt_rename: _,
        opt_alias,
    } = options;
    refuse([(opt_ilike.is_some(), "`* ILIKE`"), (opt_alias.is_some(), "a name for `*`")], || wildcard_token.0.span)
}

/// Without a condition the planner makes a cross join. It would do so for `t POSITIONAL JOIN u` too, in which the
/// parser takes the unknown word for an alias.
fn check_join(join: &ast::Join) -> Checked {
    use ast::{JoinConstraint::None, JoinOperator::*};
    let ast::Join { relation, global: _, join_operator } = join;
    match join_operator {
        Join(None) | Inner(None) => {
            let error = SqlError::new("this JOIN has no condition", "add ON or USING, or write CROSS JOIN");
            ControlFlow::Break(error.at(relation.span()))
        }
        _ => ControlFlow::Continue(()),
    }
}

fn check_call(function: &ast::Function) -> Checked {
    let ast::Function { name, uses_odbc_syntax: _, parameters, args, within_group, filter, null_treatment, over } =
        function;
    let has_modifier_inside = match args {
        ast::FunctionArguments::List(ast::FunctionArgumentList { duplicate_treatment, args: _, clauses }) => {
            duplicate_treatment.is_some() || !clauses.is_empty()
        }
        ast::FunctionArguments::None | ast::FunctionArguments::Subquery(_) => false,
    };
    let has_modifier = has_modifier_inside || !within_group.is_empty() || filter.is_some() || null_treatment.is_some();
    let folded = folded_path(name);
    let is_scalar = !super::macros::is_called(function)
        && !REGISTRY.aggregates.contains_key(&folded)
        && !REGISTRY.windows.contains_key(&folded);
    let clauses = [
        (*parameters != ast::FunctionArguments::None, "a call with two lists of arguments"),
        (matches!(args, ast::FunctionArguments::Subquery(_)), "a bare query as an argument"),
        (is_scalar && (has_modifier || over.is_some()), "a clause of an aggregate in a call of another function"),
    ];
    refuse(clauses, || name.span())
}
