//! What only a query on its own may say: `DESCRIBE`, `SUMMARIZE`, and paths for tables.

use std::ops::ControlFlow;

use datafusion_sql::sqlparser::{
    ast::{self, Spanned, VisitMut, VisitorMut},
    dialect::GenericDialect,
    keywords::Keyword,
    parser::{Parser, ParserError},
    tokenizer::{Location, Token},
};

use super::{folded, folded_path, text_of};

/// DuckDB's functions that read a path. Without options, they mean the path.
const READERS: [&str; 6] = ["read_parquet", "parquet_scan", "read_csv", "read_csv_auto", "delta_scan", "iceberg_scan"];

/// What is asked of a query.
pub enum Asked {
    Rows,
    Columns,
    /// Statistics of each column. What they are of begins at `start` in the text, and ends before a `;` or with the text.
    Summary {
        start: Location,
        semicolon: Option<Location>,
        is_table: bool,
    },
}

pub(super) fn parse_question(parser: &mut Parser) -> Result<(Box<ast::Query>, Asked), ParserError> {
    let summarizes =
        matches!(parser.peek_token().token, Token::Word(it) if it.to_string().eq_ignore_ascii_case("summarize"));
    if summarizes {
        parser.advance_token();
    }
    let describes = summarizes || parser.parse_one_of_keywords(&[Keyword::DESCRIBE, Keyword::DESC]).is_some();
    let start = parser.peek_token().span.start;
    let is_query = match parser.peek_token().token {
        Token::Word(word) => matches!(word.keyword, Keyword::SELECT | Keyword::WITH | Keyword::VALUES | Keyword::FROM),
        token => token == Token::LParen,
    };
    let mut query = if is_query || !describes { parser.parse_query()? } else { all_of(parser.parse_table_factor()?)? };
    let mut seen = TableNames::default();
    _ = query.visit(&mut seen);
    _ = query.visit(&mut TableNames { is_naming: true, ..seen });
    let semicolon = Some(parser.peek_token()).filter(|it| it.token == Token::SemiColon).map(|it| it.span.start);
    let asked = match (summarizes, describes) {
        (true, _) => Asked::Summary { start, semicolon, is_table: !is_query },
        (_, true) => Asked::Columns,
        _ => Asked::Rows,
    };
    Ok((query, asked))
}

fn all_of(table: ast::TableFactor) -> Result<Box<ast::Query>, ParserError> {
    let mut query = Parser::new(&GenericDialect).try_with_sql("SELECT * FROM t")?.parse_query()?;
    if let ast::SetExpr::Select(select) = &mut *query.body {
        select.from[0].relation = table;
    }
    Ok(query)
}

/// Whether a table's name is written as a path is.
pub(super) fn is_path(name: &ast::ObjectName) -> bool {
    matches!(&name.0[..], [ast::ObjectNamePart::Identifier(ast::Ident { value, quote_style: Some(quote), .. })]
        if *quote == '\'' || value.contains(['/', '.']))
}

/// Lets a path without an alias go by its last name, as `'2024/claims.parquet'` does by `claims`, unless another table does.
#[derive(Default)]
struct TableNames {
    /// What each table would go by, and its own name.
    names: Vec<(String, String)>,
    is_naming: bool,
}

impl VisitorMut for TableNames {
    type Break = ();

    fn pre_visit_table_factor(&mut self, table: &mut ast::TableFactor) -> ControlFlow<()> {
        if let ast::TableFactor::Table { name, args, .. } = table
            && READERS.contains(&&*folded_path(name))
            && let Some([ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(only))]) =
                args.as_ref().map(|it| &it.args[..])
            && let Some(path) = text_of(only)
        {
            (*name, *args) = (vec![ast::Ident::with_quote_and_span('\'', only.span(), path)].into(), None);
        }
        match table {
            ast::TableFactor::Table { name, alias: alias @ None, .. } => {
                let own = folded_path(name);
                let short = if is_path(name) { short_name(&own).to_ascii_lowercase() } else { own.clone() };
                if !self.is_naming {
                    self.names.push((short, own));
                } else if short != own && self.names.iter().all(|it| it.0 != short || it.1 == own) {
                    *alias = Some(super::names::alias(&short));
                }
            }
            ast::TableFactor::Table { alias: Some(alias), .. }
            | ast::TableFactor::Derived { alias: Some(alias), .. }
                if !self.is_naming =>
            {
                self.names.push((folded(&alias.name), String::new()));
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

fn short_name(path: &str) -> &str {
    let mut stems = path.rsplit('/').filter_map(|name| name.split('.').next());
    stems.find(|stem| !stem.is_empty() && !stem.contains(['*', '?', '[', '{', '='])).unwrap_or(path)
}
